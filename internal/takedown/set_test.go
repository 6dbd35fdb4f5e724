package takedown

import (
	"math/rand/v2"
	"testing"
)

func TestMergeKeepsTakedownsThatFollowUndosOrWereConcurrent(t *testing.T) {
	m := createModeration()
	undo := Statement{Cancels: make([]Hash, 1000)}.Sign(m.network.ID, m.moderator)
	for name, statements := range map[string][]Signed{
		"undo first": {undo, m.signTakedown(0, MaxRangeCount), m.signTakedown(1, 1000)},
		"concurrent": {m.signTakedown(0, 100_000), m.signTakedown(1, 100_000)},
	} {
		if merged, err := m.mergeEach(statements...); len(merged.statements) != len(statements) {
			t.Errorf("%s: kept %d of %d statements: %v", name, len(merged.statements), len(statements), err)
		}
	}
}

func TestFullSetHasRoomToUndoEachTakedown(t *testing.T) {
	m := createModeration()
	undos := Statement{Cancels: make([]Hash, MaxRangeCount)}.Sign(m.network.ID, m.moderator)
	if _, err := m.publishEach(m.signTakedown(0, MaxRangeCount), undos); err != nil {
		t.Error(err)
	}
}

func TestMergeBeyondItsBoundIsIndependentOfOrder(t *testing.T) {
	m, random := createModeration(), rand.New(rand.NewPCG(1, 1))
	var statements []Signed
	for index, rangeCount := range []int{1, 2, 1000, 50_000, 90_000, 90_000, 90_000, 90_000} {
		statements = append(statements, m.signTakedown(index, rangeCount))
	}
	expected, _ := m.mergeEach(statements...)
	for range 3 {
		random.Shuffle(len(statements), func(i, j int) { statements[i], statements[j] = statements[j], statements[i] })
		if actual, _ := m.mergeEach(statements...); actual.digest != expected.digest || actual.size > MaxSetSize {
			t.Fatalf("digest %x with %d bytes, expected %x", actual.digest, actual.size, expected.digest)
		}
	}
}

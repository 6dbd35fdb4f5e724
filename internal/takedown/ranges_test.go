package takedown

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestRangesMatchABitmap(t *testing.T) {
	const unit, unitsPerBlock, unitCount = chunk.BlockSize / 4, 4, 30
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var isBlocked [2][unitCount]bool
		var added []Range
		for range random.IntN(8) {
			keyIndex, start := random.IntN(2), random.IntN(unitCount)
			end := min(start+1+random.IntN(9), unitCount)
			added = append(added, NewRange(chunk.Key{byte(keyIndex)}, start*unit, end*unit))
			copy(isBlocked[keyIndex][start:], slices.Repeat([]bool{true}, end-start))
		}
		ranges, start := NewRanges(added), random.IntN(unitCount)/unitsPerBlock*unitsPerBlock
		end := min(start+unitsPerBlock*random.IntN(5), unitCount)
		selected := isBlocked[0][start:end]
		coversBlock := slices.ContainsFunc(slices.Collect(slices.Chunk(selected, unitsPerBlock)), func(block []bool) bool { return !slices.Contains(block, false) })
		if ranges.Overlaps(chunk.Key{}, start*unit, end*unit) != slices.Contains(selected, true) || ranges.CoversBlock(chunk.Key{}, start*unit, end*unit) != coversBlock {
			t.Fatalf("wrong result for units %d to %d of %v", start, end, isBlocked[0])
		}
	}
}

type moderation struct {
	network   *identity.Network
	root      identity.KeyPair
	moderator *identity.Publisher
}

func createModeration() (m moderation) {
	m.network, m.root = identity.CreateNetwork(true)
	m.moderator, _ = identity.IssueModerator(m.network, m.root, "moderator")
	return m
}

func (m moderation) signTakedown(firstIndex, rangeCount int) Signed {
	statement := Statement{Nonce: identity.GenerateNonce()}
	for index := firstIndex; index < firstIndex+rangeCount; index++ {
		statement.Ranges = append(statement.Ranges, Range{Start: uint32(2 * index), End: uint32(2*index + 1)})
	}
	return statement.Sign(m.network.ID, m.moderator)
}

func (m moderation) mergeEach(statements ...Signed) (merged *set, lastErr error) {
	merged = newSet(nil, new(identity.RevocationSet))
	for _, signed := range statements {
		merged, lastErr = merged.merge([]Signed{signed}, identity.NewCertificateVerifier(m.network))
	}
	return merged, lastErr
}

func TestStatementsMergeInAnyOrder(t *testing.T) {
	m, random := createModeration(), rand.New(rand.NewPCG(3, 4))
	canceled := m.signTakedown(0, 5)
	statements := []Signed{canceled, canceled, m.signTakedown(3, 4), Statement{Cancels: []Hash{canceled.getID()}}.Sign(m.network.ID, m.moderator)}
	expected, _ := m.mergeEach(statements...)
	for range 20 {
		random.Shuffle(len(statements), func(i, j int) { statements[i], statements[j] = statements[j], statements[i] })
		if merged, err := m.mergeEach(statements...); err != nil || merged.blocked.CountBytes() != 4 || merged.digest != expected.digest {
			t.Fatalf("blocked %v: %v", merged.blocked, err)
		}
	}
}

func TestOnlyThisNetworksModeratorsCanSign(t *testing.T) {
	m := createModeration()
	publisher, _ := identity.IssuePublisher(m.network, m.root, "moderator")
	valid := m.signTakedown(0, 1)
	key := identity.DeriveStatementKey(statementPurpose, valid.Payload)
	for name, moderation := range map[string]identity.Moderation{
		"publisher":          publisher.Moderate(m.network.ID, key),
		"copied certificate": append(identity.Moderation(publisher.Authorize(m.network.ID, key)), valid.Moderation[len(valid.Moderation)-64:]...),
		"other network":      createModeration().moderator.Moderate(m.network.ID, key),
		"other statement":    m.signTakedown(1, 1).Moderation,
	} {
		if merged, err := m.mergeEach(Signed{Payload: valid.Payload, Moderation: moderation}); !errors.Is(err, identity.ErrUnauthorized) || merged.size > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// publishEach applies the moderator's limit before each merge, as Service.Publish does.
func (m moderation) publishEach(statements ...Signed) (merged *set, err error) {
	merged, _ = m.mergeEach()
	for _, signed := range statements {
		if err = merged.checkSpace([]Signed{signed}); err == nil {
			merged, err = merged.merge([]Signed{signed}, identity.NewCertificateVerifier(m.network))
		}
	}
	return merged, err
}

func TestFullSetAcceptsOnlyUndos(t *testing.T) {
	m := createModeration()
	largest := m.signTakedown(0, MaxRangeCount)
	if merged, err := m.publishEach(largest, m.signTakedown(0, 2000)); !errors.Is(err, ErrTooLarge) || len(merged.blocked) != MaxRangeCount {
		t.Errorf("%d ranges: %v", len(merged.blocked), err)
	}
	if merged, err := m.publishEach(largest, Statement{Cancels: []Hash{largest.getID()}}.Sign(m.network.ID, m.moderator)); err != nil || len(merged.blocked) > 0 {
		t.Errorf("%d ranges after the undo: %v", len(merged.blocked), err)
	}
}

func FuzzDecodeBundle(f *testing.F) {
	m := createModeration()
	f.Add(bundle{Known: []Hash{{1}}, Statements: []Signed{m.signTakedown(0, 2)}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(Ranges).UnmarshalBinary(data)
		decoded, _ := decodeBundle(data)
		if merged, _ := m.mergeEach(decoded.Statements...); merged.blocked.CountBytes() > 2 {
			t.Errorf("accepted %v", merged.blocked)
		}
	})
}

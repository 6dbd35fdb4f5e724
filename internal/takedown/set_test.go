package takedown

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

type signer struct {
	network   *identity.Network
	moderator *identity.Publisher
}

func newSigner(t *testing.T) signer {
	network, root := identity.CreateNetwork(false)
	moderator, err := identity.IssueModerator(network, root, "moderator")
	if err != nil {
		t.Fatal(err)
	}
	return signer{network: network, moderator: moderator}
}

func (s signer) signTakedown(rangeCount int) Signed {
	statement := Statement{Nonce: identity.GenerateNonce()}
	for index := range rangeCount {
		statement.Ranges = append(statement.Ranges, NewRange(chunk.Sum(fmt.Append(nil, index)), 0, 1))
	}
	return statement.Sign(s.network.ID, s.moderator)
}

func (s signer) mergeEach(statements []Signed) *set {
	merged := newSet(nil, new(identity.RevocationSet))
	for _, signed := range statements {
		merged, _ = merged.merge([]Signed{signed}, identity.NewCertificateVerifier(s.network))
	}
	return merged
}

func TestMergeKeepsTakedownsThatFollowUndosOrWereConcurrent(t *testing.T) {
	s := newSigner(t)
	undo := Statement{Cancels: make([]Hash, 1000)}.Sign(s.network.ID, s.moderator)
	for name, statements := range map[string][]Signed{
		"undo first": {undo, s.signTakedown(MaxRangeCount), s.signTakedown(1000)},
		"concurrent": {s.signTakedown(100_000), s.signTakedown(100_000)},
	} {
		if count := len(s.mergeEach(statements).statements); count != len(statements) {
			t.Errorf("%s: kept %d of %d statements", name, count, len(statements))
		}
	}
}

func TestMergeBeyondItsBoundIsIndependentOfOrder(t *testing.T) {
	s, random := newSigner(t), rand.New(rand.NewPCG(1, 1))
	var statements []Signed
	for _, rangeCount := range []int{1, 2, 1000, 50_000, 90_000, 90_000, 90_000, 90_000} {
		statements = append(statements, s.signTakedown(rangeCount))
	}
	expected := s.mergeEach(statements)
	for range 3 {
		random.Shuffle(len(statements), func(i, j int) { statements[i], statements[j] = statements[j], statements[i] })
		if actual := s.mergeEach(statements); actual.digest != expected.digest || actual.size > 8<<20 {
			t.Fatalf("digest %x with %d bytes, expected %x", actual.digest, actual.size, expected.digest)
		}
	}
}

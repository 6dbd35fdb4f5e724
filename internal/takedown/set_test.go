package takedown

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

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
	merged = newSet(MaxWholeSize, new(identity.RevocationSet))
	certificates := identity.NewCertificateVerifier(m.network)
	for _, signed := range statements {
		lastErr = merged.merge([]Signed{signed}, certificates)
	}
	return merged, lastErr
}

// revoke applies the revocation of m.moderator to s.
func (m moderation) revoke(t *testing.T, s *set) {
	revoking := *m.network
	if err := revoking.Revoke(m.root, m.moderator.Public()); err != nil {
		t.Fatal(err)
	}
	s.applyRevocations(identity.NewAuthorizer(&revoking).GetRevocationSet)
}

// addModerator returns another moderator of the same network.
func (m moderation) addModerator() moderation {
	m.moderator, _ = identity.IssueModerator(m.network, m.root, "other")
	return m
}

func TestStatementsMergeInAnyOrder(t *testing.T) {
	m, random := createModeration(), rand.New(rand.NewPCG(3, 4))
	canceled := m.signTakedown(0, 5)
	statements := []Signed{canceled, canceled, m.signTakedown(3, 4), Statement{Cancels: []Hash{canceled.getID()}}.Sign(m.network.ID, m.moderator)}
	expected, _ := m.mergeEach(statements...)
	for range 20 {
		random.Shuffle(len(statements), func(i, j int) { statements[i], statements[j] = statements[j], statements[i] })
		if merged, err := m.mergeEach(statements...); err != nil || merged.listBlocked().CountBytes() != 4 || merged.getSummary().digest != expected.getSummary().digest {
			t.Fatalf("blocked %v: %v", merged.listBlocked(), err)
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
		if merged, err := m.mergeEach(Signed{Payload: valid.Payload, Moderation: moderation}); !errors.Is(err, identity.ErrUnauthorized) || merged.getSummary().size > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFullSetAcceptsOnlyUndos(t *testing.T) {
	m := createModeration()
	undo := Statement{Cancels: []Hash{{1}}}.Sign(m.network.ID, m.moderator)
	smallest := m.signTakedown(0, 1)
	if MaxTakedownsSize/smallest.getSize()*undo.getSize() > MaxSetSize-MaxTakedownsSize {
		t.Errorf("a full set of takedowns of %d bytes has no room for undos of %d", smallest.getSize(), undo.getSize())
	}
	for name, test := range map[string]struct {
		signed   Signed
		setSize  int
		expected error
	}{
		"largest takedown":   {m.signTakedown(0, MaxRangeCount), MaxTakedownsSize - maxSmallSize, nil},
		"oversized takedown": {m.signTakedown(0, MaxRangeCount+2000), 0, ErrTooLarge},
		"takedown":           {smallest, MaxTakedownsSize, ErrTooLarge},
		"undo":               {undo, MaxTakedownsSize, nil},
		"last undo":          {undo, MaxSetSize, ErrTooLarge},
	} {
		if err := checkSpace([]Signed{test.signed}, test.setSize, MaxTakedownsSize); !errors.Is(err, test.expected) {
			t.Errorf("%s: %v, expected %v", name, err, test.expected)
		}
	}
}

func TestSetStaysWithinItsLimitUntilARevocationFreesIt(t *testing.T) {
	m := createModeration()
	other := m.addModerator().signTakedown(0, 100_000)
	merged, err := m.mergeEach(m.signTakedown(0, MaxRangeCount), m.signTakedown(1, MaxRangeCount), other)
	if size := merged.getSummary().size; !errors.Is(err, ErrTooLarge) || size > MaxWholeSize {
		t.Fatalf("%d bytes with error %v, expected ErrTooLarge", size, err)
	}
	m.revoke(t, merged)
	if err := merged.merge([]Signed{other}, identity.NewCertificateVerifier(m.network)); err != nil || len(merged.listBlocked()) != 100_000 {
		t.Errorf("%d ranges with error %v, expected those of the other moderator", len(merged.listBlocked()), err)
	}
}

// A reader that gets only the selected statements of a chunk concludes the same as the whole set.
func TestSelectionsMatchTheWholeSet(t *testing.T) {
	const chunkCount = 40
	revoked, random := createModeration(), rand.New(rand.NewPCG(5, 6))
	kept := revoked.addModerator()
	var statements []Signed
	for index := range 400 {
		statement, signer := Statement{Nonce: identity.Nonce{byte(index), byte(index >> 8)}}, []moderation{revoked, kept}[random.IntN(2)]
		if start := random.IntN(1000); index > 0 && random.IntN(3) == 0 {
			statement.Cancels = []Hash{statements[random.IntN(index)].getID()}
		} else {
			statement.Ranges = NewRanges([]Range{NewRange(chunk.Key{byte(random.IntN(chunkCount))}, start, start+9), NewRange(chunk.Key{byte(random.IntN(chunkCount))}, 0, 1)})
		}
		statements = append(statements, statement.Sign(signer.network.ID, signer.moderator))
	}
	whole, _ := revoked.mergeEach(statements...)
	revoked.revoke(t, whole)
	expected, _ := kept.mergeEach(slices.DeleteFunc(statements, func(s Signed) bool { return s.Moderation.GetModerator() != kept.moderator.Public() })...)
	if !slices.Equal(whole.listIDs(selector{}), expected.listIDs(selector{})) || whole.getSummary().digest != expected.getSummary().digest {
		t.Fatal("the set differs from one that never had the revoked statements")
	}
	for index := range byte(chunkCount) {
		hash, selected := hashChunkKey(chunk.Key{index}), page{sizeLimit: pageSize}
		for r := range whole.selectRecords(selector{Chunks: []uint64{hash.getPrefix()}}, nil) {
			selected.addRecord(r)
		}
		received, err := selected.readStatements(&storage{set: whole})
		partial, _ := kept.mergeEach(received...)
		if ranges := expected.listBlocked().selectChunk(hash); err != nil || !slices.Equal(partial.findBlocked(hash), ranges) || !slices.Equal(whole.findBlocked(hash), ranges) {
			t.Errorf("chunk %d: %v from a selection and %v from the set, with error %v, expected %v", index, partial.findBlocked(hash), whole.findBlocked(hash), err, ranges)
		}
	}
	requireConsistentRange(t, whole, selector{}, whole.getSummary().digest)
}

// requireConsistentRange compares the digests and the pages of a range, and of those below it, with its IDs.
func requireConsistentRange(t *testing.T, s *set, selected selector, expectedDigest uint64) {
	ids, digest := s.listIDs(selected), uint64(0)
	for _, id := range ids {
		digest += id.getPrefix()
	}
	idCount, digests := s.summarizeRange(selected)
	if digest != expectedDigest || idCount != len(ids) || !slices.IsSortedFunc(ids, compareHashes) {
		t.Fatalf("range %+v has %d IDs with the digest %x, expected %d in order with %x", selected, len(ids), digest, idCount, expectedDigest)
	}
	if len(ids) == 0 {
		return
	}
	if laterCount := len(slices.Collect(s.selectRecords(selected, &ids[len(ids)/2]))); laterCount != len(ids)-len(ids)/2-1 {
		t.Fatalf("range %+v has %d IDs after the middle one of %d", selected, laterCount, len(ids))
	}
	for index := 0; index < branchCount && selected.Depth < maxDepth; index++ {
		requireConsistentRange(t, s, selected.getBranch(index), digests[index])
	}
}

func FuzzDecodeBundle(f *testing.F) {
	m := createModeration()
	f.Add(bundle{Known: []Hash{{1}}, Statements: []Signed{m.signTakedown(0, 2)}}.encode())
	f.Add(bundle{Selector: selector{Depth: maxDepth, Chunks: []uint64{0}}, After: &Hash{1}}.encode())
	stored, _ := m.mergeEach(m.signTakedown(0, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(Ranges).UnmarshalBinary(data)
		decoded, err := decodeBundle(data)
		if err != nil {
			return
		}
		idCount, _ := stored.summarizeRange(decoded.Selector)
		if selected := slices.Collect(stored.selectRecords(decoded.Selector, decoded.After)); max(len(selected), idCount) > 1 {
			t.Errorf("%d records and %d IDs of a set of 1", len(selected), idCount)
		}
		if merged, _ := m.mergeEach(decoded.Statements...); merged.listBlocked().CountBytes() > 2 {
			t.Errorf("accepted %v", merged.listBlocked())
		}
	})
}

package catalog

import (
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// shardBits are the leading bits of a key that select its voters.
const shardBits = 4

// MarkPair is two keys whose marks together state one fact. A single mark has 44 bits, so among 60
// million chunks it would be present by chance for one name in 300,000.
type MarkPair [2]chunk.Key

func (p MarkPair) appendTo(keys []chunk.Key) []chunk.Key { return append(keys, p[:]...) }

// deriveMarks returns keys in the shard of the entry's chunk, so that one write stores all their marks.
func (e Entry) deriveMarks(purpose string, fact []byte) (pair MarkPair) {
	const lowBits = 0xff >> shardBits
	for index := range pair {
		pair[index] = identity.DeriveStatementKey(purpose, append([]byte{byte(index)}, fact...))
		pair[index][0] = e.getAddress()[0]&^lowBits | pair[index][0]&lowBits
	}
	return pair
}

func (e Entry) deriveEditionMarks(purpose string, edition uint64) MarkPair {
	return e.deriveMarks(purpose, append(binary.BigEndian.AppendUint64(nil, edition), FoldName(e.Publisher, e.Name)...))
}

// getEditionMarks state that a saved entry has e's name, and the given edition or a later one.
func (e Entry) getEditionMarks(edition uint64) MarkPair {
	return e.deriveEditionMarks("catalog-edition/1", edition)
}

// getReservationMarks state that a writer may have sent an entry with e's name and the given edition.
func (e Entry) getReservationMarks(edition uint64) MarkPair {
	return e.deriveEditionMarks("catalog-reservation/1", edition)
}

// getSkipMarks state that the writer of a later edition found no edition marks of the given one, and supplied them.
func (e Entry) getSkipMarks(edition uint64) MarkPair {
	return e.deriveEditionMarks("catalog-skip/1", edition)
}

// getPublicationMarks state that an entry with exactly the given edition may have been acknowledged.
func (e Entry) getPublicationMarks(edition uint64) MarkPair {
	return e.deriveEditionMarks("catalog-publication/1", edition)
}

// getRepublicationMarks state that a writer found no entry with the given edition, and published the current one again.
func (e Entry) getRepublicationMarks(edition uint64) MarkPair {
	return e.deriveEditionMarks("catalog-republication/1", edition)
}

// getSelectionMarks state that the writer of the given edition has selected e's encoding: see selection.go.
func (e Entry) getSelectionMarks(edition uint64) MarkPair {
	return e.deriveEditionMarks("catalog-selection/1", edition)
}

// getProposalMarks state that the reservations of e's encoding may be of a writer that then selected another.
func (e Entry) getProposalMarks() MarkPair {
	return e.deriveMarks("catalog-proposal/1", []byte(FoldName(e.Publisher, e.Name)))
}

// getSupersessionMarks state that the chunk of key is not the latest entry of e's name.
func (e Entry) getSupersessionMarks(key chunk.Key) MarkPair {
	return e.deriveMarks("catalog-supersession/1", append(key[:], FoldName(e.Publisher, e.Name)...))
}

// getAttemptMarks state that the chunk of key gets completion marks before its publication is acknowledged.
func (e Entry) getAttemptMarks(key chunk.Key) MarkPair {
	return e.deriveMarks("catalog-attempt/1", key[:])
}

func (e Entry) getCompletionMarks(key chunk.Key) MarkPair {
	return e.deriveMarks("catalog-completion/1", key[:])
}

// getAcceptanceMarks state that e was written before its key was revoked, since voters refuse a revoked key.
func (e Entry) getAcceptanceMarks() MarkPair {
	return e.deriveMarks("catalog-acceptance/1", append(e.encodePayload(), e.PublicKey...))
}

func (e Entry) listMarks() []chunk.Key {
	if e.Name == "" {
		return nil
	}
	edition, acceptance := e.getEditionMarks(e.Edition), e.getAcceptanceMarks()
	return slices.Concat(edition[:], acceptance[:])
}

// FindMarks returns false, without an error, only if no write of pair had completed when it was called.
func (s *Service) FindMarks(ctx context.Context, pair MarkPair) (isMarked bool, err error) {
	keys := slices.Compact(pair[:])
	isFound := make([]bool, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	for index, key := range keys {
		group.Go(func() (err error) {
			isFound[index], err = s.Voters.FindDerivedMark(ctx, key)
			return err
		})
	}
	err = group.Wait()
	return !slices.Contains(isFound, false), err
}

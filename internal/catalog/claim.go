package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// No mark tells a reader that an edition has a second entry, so a writer claims its edition before it sends one.
// Each edition has claimSlotCount marks. The writer writes the claimSize that its entry selects, and then reads
// the others. Of two writers, the one whose write completes last finds a mark of the other, unless both entries
// select the same subset, which has a probability of 1 in 30 million.
const claimSlotCount, claimSize = 28, 12

var errEditionConflict = fmt.Errorf("%w: other writers are publishing the same name", download.ErrTimeout)

// listClaimMarks splits the claim marks of e's edition by the key of its chunk. They are not pairs, since a
// false positive only skips a number. The common encodings of a name share them, so their shard can differ from e's.
func (e Entry) listClaimMarks(key chunk.Key) (own, others []chunk.Key) {
	publisher, name := NormalizePublisher(e.Publisher), foldLetters(e.Name)
	// A writer that does not read the reservations of e's encoding would conflict with each of its editions.
	if slices.ContainsFunc(listEncodings(publisher, name), func(common Entry) bool { return common.getAddress() == e.getAddress() }) {
		e.Publisher, e.Name = publisher, name
	}
	marks := make([]chunk.Key, claimSlotCount)
	for slot := range marks {
		fact := append(binary.BigEndian.AppendUint64([]byte{byte(slot)}, e.Edition), FoldName(e.Publisher, e.Name)...)
		marks[slot] = e.deriveMarks("catalog-claim/1", fact)[0]
	}
	rand.New(rand.NewChaCha8(key)).Shuffle(len(marks), func(i, j int) { marks[i], marks[j] = marks[j], marks[i] })
	return marks[:claimSize], marks[claimSize:]
}

// checkClaim returns errEditionConflict unless a read quorum denies each of otherMarks.
func (c Client) checkClaim(ctx context.Context, otherMarks []chunk.Key) error {
	isMarked, err := mapConcurrently(ctx, otherMarks, func(ctx context.Context, mark chunk.Key) (bool, error) {
		return retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (bool, error) { return c.findMarks(ctx, MarkPair{mark, mark}) })
	})
	if err == nil && slices.Contains(isMarked, true) {
		return errEditionConflict
	}
	return err
}

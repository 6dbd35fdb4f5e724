package catalog

import (
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/identity"
)

// An update that skips numbers hides any entry that is written with one of them after it has read its base. So it
// first raises the name's fence to the highest skipped number, and then reads its base. Every writer writes its
// entry, and then reads the fence. Either the update finds the entry, or the writer finds the fence and checks the
// lineage of the latest edition. The name's own highest number cannot serve as the fence, since plain publications
// raise it too, and a publication that another has replaced must stay replaced.
//
// The fence is the highest reservation of a derived name that has no entry, so it is never listed.

// fenceSpan editions share one derived name, because the voters refuse a larger step.
const fenceSpan = maxEditionGap

// getFence returns the reservation that covers edition of entry's name, and the lower ones of its span.
func getFence(entry Entry, edition uint64) Entry {
	key := entry.GetKey()
	return Entry{Publisher: entry.Publisher, Name: fmt.Sprintf("fence %x %d", key[:], edition/fenceSpan), Edition: edition%fenceSpan + 1}
}

// raiseFence covers the numbers between baseEdition and entry.Edition, exclusively.
func (c Client) raiseFence(ctx context.Context, publisher *identity.Publisher, entry Entry, baseEdition uint64) error {
	for end := entry.Edition; end > baseEdition+1; {
		fence := getFence(entry, end-1)
		// A denial means that the fence is at least as high.
		if _, err := c.reserveEdition(ctx, publisher, fence); err != nil {
			return err
		}
		end -= fence.Edition
	}
	return nil
}

// isFenced takes an entry that a quorum has stored. If it returns false, each update with a higher number derives
// from entry or from a later edition.
func (c Client) isFenced(ctx context.Context, entry Entry) (bool, error) {
	fence := getFence(entry, entry.Edition)
	head, err := c.readHead(ctx, HeadRequest{Publisher: fence.Publisher, Name: fence.Name, MayBeNew: true})
	return head.LastEdition >= fence.Edition, err
}

package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// maxUpdateAttempts bounds the times that an update loses to other writers.
	maxUpdateAttempts = 64
	// reservationTimeout is how long an update waits for the entry of another writer's reservation. It doubles with
	// each of the first maxBackoffCount granted reservations, so that slow writers stop preempting each other.
	reservationTimeout, maxBackoffCount = 2 * time.Second, 5
	headPollInterval                    = 200 * time.Millisecond
)

// Revision is the content of an edition that is derived from another.
type Revision struct {
	CID      manifest.CID
	Size     int64
	Metadata Metadata
	// Save stores the content. It is called at most once.
	Save func() error
}

// ReadLatest is Resolve for exactly name, even if that has the form NAME@EDITION.
func (c Client) ReadLatest(ctx context.Context, publisher, name string) (Entry, error) {
	head, err := c.readLiteralHead(ctx, publisher, name)
	if err != nil {
		return Entry{}, err
	}
	return head.getCurrent()
}

// Update publishes the result of revise for the latest edition of name, unless that changes nothing. revise is called
// again for each edition that another writer adds meanwhile, unless that derives from an entry of this call. Once
// Update has succeeded, every later update derives its edition from one that has the changes, applied exactly once.
//
// A writer reserves a number and then reads its base; it writes its entry and then reads the highest number and the
// fence. So either the next writer finds the entry, or this one finds that writer's fence, and makes another attempt.
func (c Client) Update(ctx context.Context, publisher *identity.Publisher, name string, revise func(base Entry) (Revision, error)) (Entry, error) {
	template, err := NewEntry(publisher, name)
	if err != nil {
		return Entry{}, err
	}
	u := &nameUpdate{Client: c, publication: Publication{Publisher: publisher}, template: template, revise: revise}
	return u.runAttempts(ctx)
}

// confirmFencedEdition takes the stored entry of a plain publication, and repeats it only if an update has hidden it.
func (c Client) confirmFencedEdition(ctx context.Context, p Publication, entry Entry) (Entry, error) {
	u := &nameUpdate{Client: c, publication: p, template: entry, result: entry, lineage: lineage{ownEditions: []uint64{entry.Edition}}}
	u.revise = func(Entry) (Revision, error) { return newSavedRevision(entry), nil }
	return u.runAttempts(ctx)
}

func newSavedRevision(entry Entry) Revision {
	return Revision{CID: entry.CID, Size: entry.Size, Metadata: entry.Metadata, Save: func() error { return nil }}
}

func (u *nameUpdate) runAttempts(ctx context.Context) (Entry, error) {
	for range maxUpdateAttempts {
		switch isDone, err := u.runAttempt(ctx); {
		case err != nil:
			return Entry{}, err
		case isDone:
			return u.result, nil
		}
	}
	return Entry{}, errEditionConflict
}

// nameUpdate is one call of Client.Update.
type nameUpdate struct {
	Client
	publication Publication
	template    Entry
	revise      func(base Entry) (Revision, error)
	// attemptCount counts the update's reservations, and grantCount those that were granted.
	attemptCount, grantCount int
	// result is the last entry to which the update has applied its changes or, without one, the entry that has them.
	result  Entry
	lineage lineage
}

func (u *nameUpdate) readOwnHead(ctx context.Context) (Head, error) {
	return u.readHead(ctx, HeadRequest{Publisher: u.template.Publisher, Name: u.template.Name})
}

// waitForIdleHead returns once no reservation is pending, or one has been for its timeout. That only avoids conflicts.
func (u *nameUpdate) waitForIdleHead(ctx context.Context) (Head, error) {
	timeout := reservationTimeout << min(u.grantCount, maxBackoffCount)
	startTime := time.Now()
	var pendingEdition uint64
	var pendingSince time.Time
	for {
		head, err := u.readOwnHead(ctx)
		if err != nil || head.Current.Edition == 0 || head.Current.Edition == head.LastEdition {
			return head, err
		}
		if head.LastEdition != pendingEdition {
			pendingEdition = head.LastEdition
			pendingSince = time.Now()
		}
		if time.Since(pendingSince) > timeout || time.Since(startTime) > timeout+u.getTimeout() {
			return head, nil
		}
		if !rpc.Sleep(ctx, headPollInterval/4+rand.N(headPollInterval)) {
			return Head{}, context.Cause(ctx)
		}
	}
}

// revisedHead is the next edition after head.
type revisedHead struct {
	Revision
	head Head
	// isApplied means that the update has taken effect in head.Current, which Revision only repeats. That edition is
	// needed if another writer's reservation stays pending, since its entry could otherwise still hide the changes.
	isApplied bool
}

func (u *nameUpdate) reviseHead(ctx context.Context, head Head) (revised revisedHead, _ error) {
	base, err := head.getCurrent()
	if err != nil {
		return revised, err
	}
	revised = revisedHead{Revision: newSavedRevision(base), head: head}
	if revised.isApplied, err = u.lineage.isAppliedIn(ctx, u.Client, head); err == nil && !revised.isApplied {
		revised.Revision, err = u.revise(base)
	}
	return revised, err
}

func (u *nameUpdate) runAttempt(ctx context.Context) (isDone bool, err error) {
	head, err := u.waitForIdleHead(ctx)
	if err != nil {
		return false, err
	}
	revision, err := u.reviseHead(ctx, head)
	if err != nil {
		return false, err
	}
	current := head.Current
	isUnchanged := revision.CID == current.CID && revision.Metadata == current.Metadata && !current.IsRevoked
	if isUnchanged && current.Edition == head.LastEdition {
		return u.confirmCurrent(ctx, head)
	}
	return u.publishRevision(ctx, revision)
}

// confirmCurrent takes a head that has the changes.
func (u *nameUpdate) confirmCurrent(ctx context.Context, head Head) (isDone bool, err error) {
	// The read of head may itself have written the entry to a quorum.
	if isDone, err = u.isHighest(ctx, head.Current); !isDone || u.result.Edition > 0 {
		return isDone, err
	}
	u.result = head.Current
	return true, u.writeEntry(ctx, u.publication, head.Statement, nil)
}

func (u *nameUpdate) publishRevision(ctx context.Context, revision revisedHead) (isDone bool, err error) {
	entry, head := u.template, revision.head
	// Writers that reserve the same number can all be denied it, so after a conflict a random step separates them.
	entry.Edition = head.LastEdition + 1 + rand.Uint64N(1<<min(2*u.attemptCount, maxBackoffCount))
	u.attemptCount++
	if entry.Edition > maxEdition {
		return false, fmt.Errorf("%w: %s/%s has used all edition numbers", ErrInvalidName, entry.Publisher, entry.Name)
	}
	if grant, err := u.reserveEdition(ctx, u.publication.Publisher, entry); err != nil || !grant.IsGranted {
		return false, err
	}
	if err := u.raiseFence(ctx, u.publication.Publisher, entry, head.Current.Edition); err != nil {
		return false, err
	}
	// After a cutoff, the base can be below the numbers that the fence covers.
	reserved, err := u.readOwnHead(ctx)
	if err != nil || reserved.LastEdition != entry.Edition || reserved.Current.Edition < head.Current.Edition {
		return false, err
	}
	u.grantCount++
	if string(reserved.Statement) != string(head.Statement) {
		if revision, err = u.reviseHead(ctx, reserved); err != nil {
			return false, err
		}
	}
	if err := revision.Save(); err != nil {
		return false, err
	}
	// Save can outlast another writer's timeout. Readers would then see the entry until that writer's hides it.
	if isHighest, err := u.isHighest(ctx, entry); !isHighest {
		return false, err
	}
	entry.CID = revision.CID
	entry.Size = revision.Size
	entry.Metadata = revision.Metadata
	entry.PublishedAt = getPublicationTime()
	if !revision.isApplied {
		u.result = entry
		u.lineage.ownEditions = append(u.lineage.ownEditions, entry.Edition)
	}
	unsigned := statement{Entry: entry, magic: magicEntry2, baseEdition: reserved.Current.Edition}
	mayBeHidden, err := u.writeAndCheckFence(ctx, u.publication, entry, unsigned.sign(u.Network, u.publication.Publisher), nil)
	return !mayBeHidden, err
}

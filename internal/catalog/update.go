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

// Update publishes the result of revise for the latest edition of name, unless that changes nothing. revise must be
// idempotent, and is called again for each edition that another writer adds meanwhile. Once Update has succeeded,
// every later update derives its edition from one that has the changes.
//
// A writer reserves a number and then reads its base; it writes its entry and then reads the highest number. So
// either the next writer finds the entry, or this one finds that writer's reservation, and makes another attempt.
// A plain publication learns of an update from the fence.
func (c Client) Update(ctx context.Context, publisher *identity.Publisher, name string, revise func(base Entry) (Revision, error)) (Entry, error) {
	template, err := NewEntry(publisher, name)
	if err != nil {
		return Entry{}, err
	}
	u := &nameUpdate{Client: c, publication: Publication{Publisher: publisher}, template: template, revise: revise}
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
	// result is the last entry that the update has written or, without one, the entry that has its changes.
	result     Entry
	hasWritten bool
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

func (u *nameUpdate) reviseHead(head Head) (Revision, error) {
	base, err := head.getCurrent()
	if err != nil {
		return Revision{}, err
	}
	return u.revise(base)
}

func (u *nameUpdate) runAttempt(ctx context.Context) (isDone bool, err error) {
	head, err := u.waitForIdleHead(ctx)
	if err != nil {
		return false, err
	}
	revision, err := u.reviseHead(head)
	if err != nil {
		return false, err
	}
	current := head.Current
	isUnchanged := revision.CID == current.CID && revision.Metadata == current.Metadata && !current.IsRevoked
	if isUnchanged && current.Edition == head.LastEdition {
		return u.confirmCurrent(ctx, head)
	}
	return u.publishRevision(ctx, head, revision)
}

// confirmCurrent takes a head that has the changes.
func (u *nameUpdate) confirmCurrent(ctx context.Context, head Head) (isDone bool, err error) {
	// The read of head may itself have written the entry to a quorum.
	if isDone, err = u.isHighest(ctx, head.Current); !isDone || u.hasWritten {
		return isDone, err
	}
	u.result = head.Current
	return true, u.writeEntry(ctx, u.publication, head.Statement, nil)
}

// publishRevision takes the revision of head.
func (u *nameUpdate) publishRevision(ctx context.Context, head Head, revision Revision) (isDone bool, err error) {
	entry := u.template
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
		if revision, err = u.reviseHead(reserved); err != nil {
			return false, err
		}
	}
	if err := revision.Save(); err != nil {
		return false, err
	}
	entry.CID = revision.CID
	entry.Size = revision.Size
	entry.Metadata = revision.Metadata
	entry.PublishedAt = getPublicationTime()
	u.result = entry
	u.hasWritten = true
	return u.writeAndCheckHighest(ctx, u.publication, entry, entry.sign(magicEntry2, u.Network, u.publication.Publisher), nil)
}

package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
)

const minRestartDelay, maxRestartDelay = 200 * time.Millisecond, 3 * time.Second

// concludeSearch handles a lookup that has no holder: it reports not-found if that is certain,
// and otherwise searches farther, or again.
func (f *fetch) concludeSearch(now time.Time) {
	if f.isConfirming {
		return
	}
	replicaCount, deniedCount, hasHolder := 0, 0, false
	for _, s := range f.sources {
		hasHolder = hasHolder || s.state == sourceConfirmed
		if s.isReplica {
			replicaCount++
			if s.state == sourceDenied {
				deniedCount++
			}
		}
	}
	if !hasHolder && deniedCount == replicaCount && !f.hasUnlistedReplica && f.restartAt.IsZero() && f.search.HasReadQuorum(now) {
		// A holder denies a chunk that it has handed off, and the owners may have answered
		// before they learned the new holders. Answers that follow the denials include them.
		if replicaCount == 0 || f.isRechecked {
			f.confirmAbsence()
		} else if !f.search.HasPending() {
			f.isRechecked = true
			f.search.Restart()
		}
		return
	}
	if !f.search.IsSettled(now) {
		return
	}
	tally := f.search.TallyAnswers()
	isShortOfOwners := tally.OwnerCount < routing.GetReadQuorum(tally.MemberCount) && f.search.GetWidth() < lookup.OwnerWidth
	isSpillOpen := tally.SpillBits >= 0 && !f.search.IsSpillCovered(now, tally.SpillBits)
	if (isShortOfOwners || isSpillOpen) && f.search.Extend(now) {
		return
	}
	if f.restartAt.IsZero() {
		delay := min(minRestartDelay<<min(f.restartCount, 4), maxRestartDelay)
		if f.hasUntriedReplica(now) {
			delay = maxRestartDelay // The same nodes would list the same slow holders.
		}
		f.restartAt = now.Add(delay)
	} else if now.After(f.restartAt) {
		f.restartAt = time.Time{}
		f.restartCount++
		f.downloader.finder.RestartSearch(f.search)
	}
}

// confirmAbsence reports not-found if Config.ConfirmAbsence agrees, and otherwise schedules another search.
func (f *fetch) confirmAbsence() {
	d := f.downloader
	f.isConfirming = true
	d.workers.Go(func() {
		isAbsent := d.confirmAbsence(f.ctx, f.request.Key)
		d.handleEvent(f, func(now time.Time) {
			f.isConfirming = false
			f.isNotFound = isAbsent && f.trace.FirstHolder == 0
			f.restartAt = now.Add(min(minRestartDelay<<min(f.restartCount, 4), maxRestartDelay))
			if f.isNotFound {
				f.finish(now, nil, ErrNotFound)
			}
		})
	})
}

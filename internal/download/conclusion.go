package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
)

const minRestartDelay, maxRestartDelay = 200 * time.Millisecond, 3 * time.Second

// absenceCheck is the state of Config.ConfirmAbsence in one pass of a search.
type absenceCheck uint8

const (
	absenceUnasked absenceCheck = iota
	absencePending
	absenceUnconfirmed
	absenceConfirmed
)

// concludeSearch handles a search that has asked all the closest nodes. If they know no receipt it
// asks whether the key is absent, and otherwise it searches farther, or again.
func (f *fetch) concludeSearch(now time.Time, hasLiveHolder bool) {
	// The voters' denial decides. The search still awaits a chunk that an outdated program saved without a mark.
	// That has records on 5 nodes, so up to 4 need not be awaited once their successors have answered.
	settledAt := now
	if f.absence == absenceConfirmed && !f.hasEvidence() && !f.search.MayHaveSpilled() &&
		f.search.CountEmptyAnswers() > routing.NeighborhoodSize-placement.ReplicaCount {
		settledAt = now.Add(exchangeTimeout)
	}
	isSettled := f.search.IsSettled(settledAt)
	if listReplicas := f.engine.listRecordedReplicas; listReplicas != nil && (isSettled || f.isStalled()) {
		f.addProviders(now, listReplicas(f.request.Key)) // A search never asks its own node.
	}
	if !isSettled {
		return
	}
	if !hasLiveHolder && f.absence != absenceConfirmed && (f.absence == absenceUnconfirmed || f.isStalled()) {
		f.probeRelayedTables(now) // The tables of this node's address family may be full, or too far from the key.
	}
	busyCount := len(f.search.ListBusy(settledAt))
	isEmpty := !f.hasEvidence() && f.search.IsComplete(settledAt) && busyCount < placement.ReplicaCount
	f.wasSearchEmpty = f.wasSearchEmpty || isEmpty
	switch {
	case isEmpty && f.absence == absenceConfirmed:
		if busyCount+f.search.CountSlow(settledAt) < placement.ReplicaCount {
			f.reportNotFound(now)
		}
	case !f.restartAt.IsZero():
		if now.After(f.restartAt) {
			f.restartSearch()
		}
	case isEmpty && f.absence == absenceUnasked:
		f.checkAbsence()
	case f.absence == absencePending && !f.isStalled():
	case !hasLiveHolder && (!f.hasEvidence() || f.isStalled()) && f.search.Extend(now):
	default:
		delay := minRestartDelay << min(f.restartCount, 4)
		if f.hasEvidence() {
			delay = maxRestartDelay // The same nodes would list the same holders.
		}
		f.restartAt = now.Add(min(delay, maxRestartDelay))
	}
}

func (f *fetch) restartSearch() {
	f.restartAt = time.Time{}
	f.restartCount++
	if f.absence == absenceUnconfirmed {
		f.absence = absenceUnasked
	}
	f.engine.directory.RestartSearch(f.search)
}

// hasEvidence reports whether a node has listed a receipt of the chunk, or claims to have it.
func (f *fetch) hasEvidence() bool {
	return len(f.replicas) > 0 || !f.reportedBlocks.isEmpty() || f.countSources(func(s *source) bool { return s.state == sourceConfirmed }) > 0
}

// checkAbsence calls Config.ConfirmAbsence, once in each pass of the search.
func (f *fetch) checkAbsence() {
	if f.absence == absenceUnasked {
		f.absence = absencePending
		f.engine.emit(confirmAbsence{f})
	}
}

// receiveAbsence takes the result of Config.ConfirmAbsence.
func (f *fetch) receiveAbsence(isAbsent bool) {
	f.absence = absenceUnconfirmed
	if isAbsent {
		f.absence = absenceConfirmed
	}
}

func (f *fetch) reportNotFound(now time.Time) {
	for _, follower := range f.followers {
		// The answers may predate a save that completed before a later fetch started.
		if follower.phase == phaseFollowing && follower.sequence <= f.coveredSequence {
			follower.finish(now, nil, ErrNotFound)
		}
	}
	f.finish(now, nil, ErrNotFound)
}

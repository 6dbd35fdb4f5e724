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
func (l *locator) concludeSearch(now time.Time, hasLiveHolder bool) {
	// The voters' denial decides. The search still awaits a chunk that an outdated program saved without a mark.
	// That has records on 5 nodes, so up to 4 need not be awaited once their successors have answered.
	settledAt := now
	if l.absence == absenceConfirmed && !l.hasEvidence() && !l.search.MayHaveSpilled() &&
		l.search.CountEmptyAnswers() > routing.NeighborhoodSize-placement.ReplicaCount {
		settledAt = now.Add(exchangeTimeout)
	}
	isSettled := l.search.IsSettled(settledAt)
	if listReplicas := l.network.listRecordedReplicas; listReplicas != nil && (isSettled || l.demand.clock.isStalled()) {
		l.addProviders(now, listReplicas(l.key)) // A search never asks its own node.
	}
	if !isSettled {
		return
	}
	if !hasLiveHolder && l.absence != absenceConfirmed && (l.absence == absenceUnconfirmed || l.demand.clock.isStalled()) {
		l.probeRelayedTables(now) // The tables of this node's address family may be full, or too far from the key.
	}
	busyCount := len(l.search.ListBusy(settledAt))
	isEmpty := !l.hasEvidence() && l.search.IsComplete(settledAt) && busyCount < placement.ReplicaCount
	l.wasSearchEmpty = l.wasSearchEmpty || isEmpty
	switch {
	case isEmpty && l.absence == absenceConfirmed:
		if busyCount+l.search.CountSlow(settledAt) < placement.ReplicaCount {
			l.isNotFound = true
		}
	case !l.restartAt.IsZero():
		if now.After(l.restartAt) {
			l.restartSearch()
		}
	case isEmpty && l.absence == absenceUnasked:
		l.checkAbsence()
	case l.absence == absencePending && !l.demand.clock.isStalled():
	case !hasLiveHolder && (!l.hasEvidence() || l.demand.clock.isStalled()) && l.search.Extend(now):
	default:
		delay := minRestartDelay << min(l.restartCount, 4)
		if l.hasEvidence() {
			delay = maxRestartDelay // The same nodes would list the same holders.
		}
		l.restartAt = now.Add(min(delay, maxRestartDelay))
	}
}

func (l *locator) restartSearch() {
	l.restartAt = time.Time{}
	l.restartCount++
	l.relayedSearch.extensionCount = 0
	if l.absence == absenceUnconfirmed {
		l.absence = absenceUnasked
	}
	l.network.directory.RestartSearch(l.search)
}

// hasEvidence reports whether a node has listed a receipt of the chunk, or claims to have it.
func (l *locator) hasEvidence() bool {
	return len(l.replicas) > 0 || l.demand.hasVerifiedBlock || l.countSources(func(s *source) bool { return s.state == sourceConfirmed }) > 0
}

// checkAbsence calls Config.ConfirmAbsence, once in each pass of the search.
func (l *locator) checkAbsence() {
	if l.absence == absenceUnasked {
		l.absence = absencePending
		l.transfer.requestAbsenceCheck()
	}
}

// receiveAbsence takes the result of Config.ConfirmAbsence.
func (l *locator) receiveAbsence(isAbsent bool) {
	l.absence = absenceUnconfirmed
	if isAbsent {
		l.absence = absenceConfirmed
	}
}

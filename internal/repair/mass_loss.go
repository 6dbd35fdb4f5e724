package repair

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
)

// A mass loss takes at least minMassLossCount holders, and one in massLossDivisor of those that a node watches.
// Ordinary churn reaches about half of that share; see journal/repair-by-risk.md.
const minMassLossCount, massLossDivisor = 3, 5

// watchState says whether a holder's absence tells when it has vanished.
type watchState uint8

const (
	// unobserved holders may have left at any time while this node was not watching.
	unobserved watchState = iota
	// presumed holders have not answered yet, but have lately been named as co-holders.
	presumed
	observed
	// lost holders have vanished in a mass loss, and have not returned.
	lost
)

// holderReport is the result of the probes of one holder.
type holderReport struct {
	absence time.Duration
	// isCoholder means that the holder has signed for a chunk of this node, so a new one was present lately.
	isCoholder bool
}

// massLossDetector finds the holders that have vanished together. It does no I/O, and is safe for concurrent use.
type massLossDetector struct {
	policy Policy

	mu      sync.Mutex
	holders map[provider.HolderTag]watchState
	// isMassLoss is true while a lost holder would count but for the mass loss.
	isMassLoss bool
}

// newMassLossDetector takes the co-holders of an earlier run.
func newMassLossDetector(policy Policy, earlierHolders []identity.PublicKey) *massLossDetector {
	d := &massLossDetector{policy: policy, holders: make(map[provider.HolderTag]watchState)}
	d.addEarlierHolders(earlierHolders)
	return d
}

func (d *massLossDetector) addEarlierHolders(keys []identity.PublicKey) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, key := range keys {
		d.holders[provider.GetHolderTag(key)] = unobserved
	}
}

// forgetObservations follows a time in which this node could not watch. The ordinary departures of that time
// will all be noticed at once, like a mass loss.
func (d *massLossDetector) forgetObservations() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for tag, state := range d.holders {
		if state == observed {
			d.holders[tag] = unobserved
		}
	}
}

// observeHolders takes a report of every watched holder.
func (d *massLossDetector) observeHolders(reports map[provider.HolderTag]holderReport) (hasNewLosses bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	// The window covers the differences between the holders' probes.
	minAbsence := d.policy.getMassLossDelay()
	maxAbsence := minAbsence + d.policy.UrgentDelay

	previous := d.holders
	d.holders = make(map[provider.HolderTag]watchState, len(reports))
	watchedCount, vanishedCount := 0, 0
	for tag, report := range reports {
		state, isKnown := previous[tag]
		if report.absence == 0 {
			state = observed
		} else if !isKnown && report.isCoholder {
			state = presumed
		}
		d.holders[tag] = state
		if state == unobserved || report.absence > maxAbsence {
			continue
		}
		watchedCount++
		if report.absence >= minAbsence {
			vanishedCount++
		}
	}
	if vanishedCount >= minMassLossCount && vanishedCount*massLossDivisor >= watchedCount {
		// Nothing shows that the holders which were absent already have survived it.
		for tag, report := range reports {
			if report.absence >= minAbsence && d.holders[tag] != unobserved {
				hasNewLosses = hasNewLosses || d.holders[tag] != lost
				d.holders[tag] = lost
			}
		}
	}
	d.isMassLoss = false
	for tag, state := range d.holders {
		d.isMassLoss = d.isMassLoss || state == lost && reports[tag].absence < d.policy.AbsenceTimeout
	}
	return hasNewLosses
}

// isLost includes, during a mass loss, the absent holders that this node has never seen. Records and surveys go on naming
// those that an earlier loss has destroyed, and each new holder's timer for them starts at 0.
func (d *massLossDetector) isLost(tag provider.HolderTag, absence time.Duration) bool {
	if absence < d.policy.getMassLossDelay() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holders[tag] == lost || d.isMassLoss && d.holders[tag] != observed
}

func (d *massLossDetector) hasMassLoss() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.isMassLoss
}

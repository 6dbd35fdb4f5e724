package repair

import (
	"time"

	"github.com/lumen-archive/lumen/internal/placement"
)

// Policy decides how many replicas a chunk lacks. Its methods are pure.
type Policy struct {
	// AbsenceTimeout and UrgentDelay are those of a Config that has its defaults.
	AbsenceTimeout, UrgentDelay time.Duration
}

// GetPolicy returns the policy of c.
func (c Config) GetPolicy() Policy {
	c = c.WithDefaults()
	return Policy{AbsenceTimeout: c.AbsenceTimeout, UrgentDelay: c.UrgentDelay}
}

// HolderState is what the policy knows of one holder of a chunk.
type HolderState struct {
	// Absence is the time for which the holder has been unreachable, or 0.
	Absence time.Duration
	// IsLost means that it has vanished in a mass loss, and is not expected to return.
	IsLost bool
	// IsAlwaysOn means that it is known not to be a home node.
	IsAlwaysOn bool
}

// getMassLossDelay returns the absence that a brief outage, and the probes that end it, do not reach.
func (p Policy) getMassLossDelay() time.Duration { return p.UrgentDelay / 2 }

// isCounted reports whether holder is reachable or expected to return.
func (p Policy) isCounted(holder HolderState) bool {
	return holder.Absence < p.AbsenceTimeout && !holder.IsLost
}

// getSeverity rises with each change of a holder that can raise the result of CountMissing.
func (p Policy) getSeverity(holder HolderState) int {
	switch {
	case !p.isCounted(holder):
		return 2
	case holder.Absence >= p.UrgentDelay:
		return 1
	}
	return 0
}

// CountMissing returns how many replicas to add to a chunk that should have replicaCount.
func (p Policy) CountMissing(replicaCount int, holders []HolderState) int {
	countedCount, recentCount := 0, 0
	for _, holder := range holders {
		if !p.isCounted(holder) {
			continue
		}
		countedCount++
		if holder.Absence < p.UrgentDelay {
			recentCount++
		}
	}
	return max(replicaCount-countedCount, placement.UrgentReplicaCount-recentCount, 0)
}

// LacksHomeNode reports whether the failure of hosting providers alone could destroy a chunk. Home nodes become
// always-on with their uptime, so a limit keeps a chunk from gaining a replica with each generation of them.
func (p Policy) LacksHomeNode(holders []HolderState) bool {
	alwaysOnCount := 0
	for _, holder := range holders {
		switch {
		case !p.isCounted(holder):
		case holder.IsAlwaysOn:
			alwaysOnCount++
		default:
			return false
		}
	}
	return alwaysOnCount <= placement.MaxReplicaCount
}

package repair

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/placement"
)

// The defaults come from the simulation in journal/repair-policy.md.
const (
	DefaultAbsenceTimeout = 24 * time.Hour
	DefaultUrgentDelay    = 10 * time.Minute
	DefaultRate           = 512 << 10
	DefaultScrubInterval  = 30 * 24 * time.Hour
	DefaultAuditInterval  = 6 * time.Hour
)

// urgentReplicaCount is the number of reachable replicas below which repair does not wait for
// AbsenceTimeout.
const urgentReplicaCount = 3

// Config holds the settings of maintenance. A zero field has its default.
type Config struct {
	// AbsenceTimeout is how long a holder may be unreachable before its replicas are replaced.
	AbsenceTimeout time.Duration
	// UrgentDelay is how long a chunk may have fewer than 3 reachable replicas.
	UrgentDelay time.Duration
	// Rate limits the replicas that this node sends for repair, in bytes per second. With 0, the
	// limit is DefaultRate, and on an always-on node three quarters of its spare uplink if that is more.
	Rate int64
	// ScrubInterval is the running time in which every stored chunk is verified once.
	ScrubInterval time.Duration
	// AuditInterval is how often a holder compares its chunks with their provider records. It also
	// does so after each start.
	AuditInterval time.Duration
}

// Validate returns an error that names the first setting that is out of range.
func (c Config) Validate() error {
	if c.Rate < 0 {
		return fmt.Errorf("repair rate %d is negative", c.Rate)
	}
	for _, setting := range []struct {
		name  string
		value time.Duration
	}{
		{"absence timeout", c.AbsenceTimeout}, {"urgent delay", c.UrgentDelay}, {"scrub interval", c.ScrubInterval},
		{"audit interval", c.AuditInterval},
	} {
		if setting.value != 0 && setting.value < time.Second {
			return fmt.Errorf("repair %s is %v, expected at least 1s", setting.name, setting.value)
		}
	}
	return nil
}

// WithDefaults returns c with the defaults in place of zero durations.
func (c Config) WithDefaults() Config {
	c.AbsenceTimeout = cmp.Or(c.AbsenceTimeout, DefaultAbsenceTimeout)
	c.UrgentDelay = min(cmp.Or(c.UrgentDelay, DefaultUrgentDelay), c.AbsenceTimeout)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultScrubInterval)
	c.AuditInterval = cmp.Or(c.AuditInterval, DefaultAuditInterval)
	return c
}

// GetScanInterval returns how often a node checks holders and looks for chunks to repair.
func (c Config) GetScanInterval() time.Duration {
	return min(max(c.UrgentDelay/4, time.Second), 5*time.Minute)
}

// getSlowInterval returns the period of the work that no urgent repair depends on: 1 hour by default.
func (c Config) getSlowInterval() time.Duration {
	return max(c.AbsenceTimeout/24, c.GetScanInterval())
}

// getRefusalDelay returns how long a chunk with reachableCount holders is not offered again after a refusal.
func (c Config) getRefusalDelay(reachableCount int) time.Duration {
	if reachableCount < urgentReplicaCount {
		return c.UrgentDelay / 2
	}
	return c.getSlowInterval()
}

// CountMissing is the repair policy: it returns how many replicas to add to a chunk whose holders
// have been unreachable for the given times, 0 for a reachable one. c must have its defaults.
func (c Config) CountMissing(absences []time.Duration) int {
	presentCount, recentCount := 0, 0
	for _, absence := range absences {
		if absence < c.AbsenceTimeout {
			presentCount++
		}
		if absence < c.UrgentDelay {
			recentCount++
		}
	}
	return max(placement.ReplicaCount-presentCount, urgentReplicaCount-recentCount, 0)
}

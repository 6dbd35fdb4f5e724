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

// Config holds the settings of maintenance. A zero field has its default.
type Config struct {
	// AbsenceTimeout is how long a holder may be unreachable before its replicas are replaced.
	AbsenceTimeout time.Duration
	// UrgentDelay is how long a chunk may have fewer than 3 reachable replicas. After half of it, the holders
	// of a mass loss are replaced.
	UrgentDelay time.Duration
	// MaxReplicaCount limits the replicas to keep of a chunk with too little parity. Tests whose few chunks
	// stand for the members of a large parity group lower it to placement.ReplicaCount.
	MaxReplicaCount int
	// Rate limits the replicas that this node sends for repair, in bytes per second. With 0, the
	// limit is DefaultRate, and on an always-on node three quarters of its spare uplink if that is more.
	Rate int64
	// ScrubInterval is the running time in which every stored chunk is verified once.
	ScrubInterval time.Duration
	// SweepLength is how many keys a scan assesses besides those that a change concerns. Tests lower it, so that a few
	// chunks are handled like those of a large node.
	SweepLength int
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

// WithDefaults returns c with the defaults in place of zero fields, except Rate.
func (c Config) WithDefaults() Config {
	c.AbsenceTimeout = cmp.Or(c.AbsenceTimeout, DefaultAbsenceTimeout)
	c.UrgentDelay = min(cmp.Or(c.UrgentDelay, DefaultUrgentDelay), c.AbsenceTimeout)
	c.MaxReplicaCount = cmp.Or(c.MaxReplicaCount, placement.MaxReplicaCount)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultScrubInterval)
	c.SweepLength = cmp.Or(c.SweepLength, defaultSweepLength)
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
	if reachableCount < placement.UrgentReplicaCount {
		return c.UrgentDelay / 2
	}
	return c.getSlowInterval()
}

package provider

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
)

const (
	// gapMarkerName exists while the table has gaps. The file is empty, so most full disks can create it.
	gapMarkerName = "incomplete"
	maxGapCount   = 4096
	// spillTimeout is how long a refused record may take to reach farther nodes. An earlier copy can miss it.
	spillTimeout = time.Minute
)

// gapState tracks gaps: the keys whose records the table has refused or skipped. Those records may have
// spilled, so a gap outlasts its cause, until the keys are copied again.
type gapState struct {
	hasMarker atomic.Bool

	mu sync.Mutex
	// recent is the part of all that the current call of FillGaps must keep.
	all, recent keyspace.Set
	// spilling has the refused keys, until spillTimeout has passed since lastRefusalAt.
	spilling      keyspace.Set
	lastRefusalAt time.Time
}

// coarsenGaps widens the ranges of gaps to ever shorter prefixes, until at most maxGapCount remain.
func coarsenGaps(gaps keyspace.Set) keyspace.Set {
	for bitCount := 32; len(gaps) > maxGapCount; bitCount -= 2 {
		widened := make([]keyspace.Set, len(gaps))
		for index, gap := range gaps {
			widened[index] = keyspace.Set{{First: keyspace.NewPrefix(gap.First, bitCount).First, Last: keyspace.NewPrefix(gap.Last, bitCount).Last}}
		}
		// Half of the capacity stays free, so that few additions pay for this loop.
		if merged := keyspace.FindCovered(widened, 1); len(merged) <= maxGapCount/2 {
			return merged
		}
	}
	return gaps
}

// GetGaps returns the keys whose records may be only on farther nodes. It does no I/O.
func (t *Table) GetGaps() keyspace.Set {
	if !t.IsLoaded() {
		return keyspace.Set{keyspace.All}
	}
	t.gaps.mu.Lock()
	defer t.gaps.mu.Unlock()
	return t.gaps.all
}

// AddGaps records that the table may lack records of keys.
func (t *Table) AddGaps(keys keyspace.Set) {
	t.gaps.mu.Lock()
	t.gaps.all = coarsenGaps(t.gaps.all.Union(keys))
	t.gaps.recent = coarsenGaps(t.gaps.recent.Union(keys))
	t.gaps.mu.Unlock()
	t.SetGapMarker(true)
}

// FillGaps returns the result of copyRecords. If that is true, region keeps only the gaps that were added
// during the call, or that may still be spilling. Calls must not overlap.
func (t *Table) FillGaps(region keyspace.Set, copyRecords func() bool) bool {
	t.gaps.mu.Lock()
	if time.Since(t.gaps.lastRefusalAt) >= spillTimeout {
		t.gaps.spilling = nil
	}
	t.gaps.recent = t.gaps.spilling
	t.gaps.mu.Unlock()
	if !copyRecords() {
		return false
	}
	t.gaps.mu.Lock()
	defer t.gaps.mu.Unlock()
	t.gaps.all = coarsenGaps(t.gaps.all.Subtract(region).Union(t.gaps.recent))
	return true
}

// recordRefusals adds a gap for each of groups, except for surplus receipts. The first release writes no
// authorization, so a group without one counts too: if it is made up, its gap only widens searches.
func (t *Table) recordRefusals(groups []Group) {
	var keys []chunk.Key
	for _, group := range groups {
		holderCount := len(t.Find(group.Key).Holders)
		if holderCount == 0 || holderCount < placement.ReplicaCount && holderCount+len(group.Records) <= MaxRecordsPerKey {
			keys = append(keys, group.Key)
		}
	}
	if len(keys) == 0 {
		return
	}
	refused := keyspace.NewPositionSet(keys)
	t.gaps.mu.Lock()
	t.gaps.spilling = coarsenGaps(t.gaps.spilling.Union(refused))
	t.gaps.lastRefusalAt = time.Now()
	t.gaps.mu.Unlock()
	t.AddGaps(refused)
}

// SetGapMarker sets whether every key is a gap after the next Open. The next call retries a failure.
func (t *Table) SetGapMarker(hasMarker bool) {
	if t.gaps.hasMarker.Load() == hasMarker {
		return
	}
	err := t.runTask(func() (err error) {
		if hasMarker {
			err = t.createGapMarker()
		} else if err = t.config.FS.Remove(t.getGapMarkerPath()); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if err == nil {
			t.gaps.hasMarker.Store(hasMarker)
		}
		return err
	})
	if err != nil {
		t.config.Logger.Debug("cannot update the gap marker", "file", t.getGapMarkerPath(), "error", err)
	}
}

func (t *Table) getGapMarkerPath() string { return filepath.Join(t.config.Directory, gapMarkerName) }

func (t *Table) createGapMarker() error {
	if err := t.createDirectory(); err != nil {
		return err
	}
	if err := t.probeFile(t.getGapMarkerPath(), os.O_WRONLY|os.O_CREATE); err != nil {
		return err
	}
	return t.config.FS.SyncDirectory(t.config.Directory)
}

// probeFile opens path with flag, and closes it.
func (t *Table) probeFile(path string, flag int) error {
	file, err := t.config.FS.OpenFile(path, flag, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// restoreGaps makes every key a gap if the marker exists, or if the disk would have refused it.
func (t *Table) restoreGaps() {
	t.gaps.hasMarker.Store(t.probeFile(t.getGapMarkerPath(), os.O_RDONLY) == nil)
	probePath := t.getGapMarkerPath() + disk.TemporarySuffix
	err := t.probeFile(probePath, os.O_WRONLY|os.O_CREATE)
	if err == nil {
		_ = t.config.FS.Remove(probePath) // The next Open removes temporary files too.
	}
	if t.gaps.hasMarker.Load() || isUnwritable(err) {
		t.gaps.mu.Lock()
		defer t.gaps.mu.Unlock()
		t.gaps.all = keyspace.Set{keyspace.All}
	}
}

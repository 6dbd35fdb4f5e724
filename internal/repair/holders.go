package repair

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxHolders bounds the tracked holders. A node's records name about a hundred live ones, and
	// as many departed ones for each node lifetime that the network has run.
	maxHolders = 8192
	// maxProbesPerScan bounds the traffic that records of made-up holders can cause.
	maxProbesPerScan, maxConcurrentProbes = 256, 16
	probeTimeout                          = 20 * time.Second
	// A holder that is heard from anyway is probed on one scan in diskCheckRatio, for its disk.
	diskCheckRatio = 8
	// holderRetention is how long a holder is tracked after its last record left the owned region.
	holderRetention = 48 * time.Hour
	// absenceStateName carries the format version of the persisted timers.
	absenceStateName = "absences/1"
)

// holder is what an owner knows about a node that its records name.
type holder struct {
	key   identity.PublicKey
	id    identity.NodeID
	route wire.Contact
	// absence is for how long the holder has failed every probe. It counts only the time in which
	// this node was running and in contact with its neighbors, so it needs no wall clock.
	absence time.Duration
	// probeDueAt and lookupDueAt are the values of absence at which to try again.
	probeDueAt, lookupDueAt time.Duration
	listedAt                time.Time
}

func (h *holder) markReachable(route wire.Contact) {
	h.route, h.absence, h.probeDueAt, h.lookupDueAt = route, 0, 0, 0
}

// holderTracker keeps absence timers for each holder, not for each chunk, so that its cost does not
// grow with the chunk count. One goroutine owns it.
type holderTracker struct {
	*Service
	holders map[provider.HolderTag]*holder
	saved   []byte
	// withdrawn samples the keys that had too few receipts on the last scan of phase 0.
	withdrawn keySample
}

func (s *Service) loadHolderTracker() *holderTracker {
	t := &holderTracker{Service: s, holders: make(map[provider.HolderTag]*holder)}
	var absentSeconds map[identity.PublicKey]uint32
	var err error
	if t.saved, err = s.Table.LoadState(absenceStateName); t.saved != nil {
		err = cbor.Unmarshal(t.saved, &absentSeconds)
	}
	if err != nil {
		s.Logger.Warn("restarting the absence timers", "error", err)
	}
	for key, seconds := range absentSeconds {
		t.track(key).absence = time.Duration(seconds) * time.Second
	}
	return t
}

func (t *holderTracker) track(key identity.PublicKey) *holder {
	tracked := &holder{key: key, id: key.ID(), listedAt: time.Now()}
	t.holders[provider.GetHolderTag(key)] = tracked
	return tracked
}

// probeHolders advances the timers by elapsed, and resets those of the holders that answer.
func (t *holderTracker) probeHolders(ctx context.Context, elapsed time.Duration) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	probeCount := 0
	for tag, h := range t.holders {
		known, _ := t.Endpoint.Table.Find(h.id)
		switch {
		case time.Since(h.listedAt) > holderRetention:
			delete(t.holders, tag)
		case h.id == t.Endpoint.Self.ID:
		case h.absence == 0 && known.IsLive() && time.Since(known.HeardAt) < t.config.GetScanInterval() && rand.N(diskCheckRatio) > 0:
			h.markReachable(known.Contact)
		default:
			if h.absence > 0 {
				h.absence += elapsed
			}
			// A holder that no owned record names keeps its timer, but is not worth traffic.
			if h.absence >= h.probeDueAt && time.Since(h.listedAt) <= 2*elapsed+probeTimeout && probeCount < maxProbesPerScan {
				probeCount++
				group.Go(func() error {
					t.probeHolder(ctx, h)
					return nil
				})
			}
		}
	}
	_ = group.Wait() // No probe returns an error.
}

func (t *holderTracker) probeHolder(ctx context.Context, h *holder) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// Most absences end before they matter, so lookups start only when one is about to.
	isThorough := h.absence >= max(h.lookupDueAt, t.config.UrgentDelay*3/4)
	route, isAlive := t.tryRoutes(ctx, h.id, h.route, isThorough, func(route wire.Contact) bool { return t.isHolderAlive(ctx, route) })
	if isAlive {
		h.markReachable(route)
		return
	}
	h.route, h.absence = wire.Contact{}, max(h.absence, time.Second)
	if h.probeDueAt = h.absence + h.absence/8; isThorough {
		h.lookupDueAt = h.absence + h.absence/2
	}
}

// save persists the timers, and tells the table which holders have departed.
func (t *holderTracker) save() error {
	absentSeconds, departed := make(map[identity.PublicKey]uint32), make(map[provider.HolderTag]bool)
	for tag, h := range t.holders {
		// Beyond twice the timeout, no owner's decision changes.
		if absence := min(h.absence, 2*t.config.AbsenceTimeout); absence > 0 {
			absentSeconds[h.key] = uint32(absence / time.Second)
		}
		if h.absence >= 2*t.config.AbsenceTimeout {
			departed[tag] = true
		}
	}
	t.Table.SetDepartedHolders(departed)
	mode, err := cbor.CoreDetEncOptions().EncMode()
	if err != nil {
		return err
	}
	encoded, err := mode.Marshal(absentSeconds)
	if err != nil || bytes.Equal(encoded, t.saved) || (t.saved == nil && len(absentSeconds) == 0) {
		return err
	}
	if err := t.Table.SaveState(absenceStateName, encoded, t.Table.GetGeneration()); err != nil {
		return err
	}
	t.saved = encoded
	return nil
}

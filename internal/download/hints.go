package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	hintTTL         = 30 * time.Second
	closestTTL      = 2 * time.Minute
	maxHintContacts = 10
)

// hint is what a fetch has learned about a chunk. Another read of it, such as the next range, starts
// there and not at the nodes closest to the key.
type hint struct {
	// serving had the chunk, of size bytes. others were expected to, and have neither denied it nor failed.
	serving, others wire.Contacts
	replicas        []identity.NodeID
	size            int
	// hashes are kept after the fetch of a range.
	hashes  []byte
	isHot   bool
	savedAt time.Time
	// closest are the nodes closest to the key as of foundAt.
	closest []wire.Contact
	foundAt time.Time
}

// sharing lets concurrent fetches of one key use one lookup, which keeps a node's requests from
// multiplying just when the holders are slow.
type sharing struct {
	followers []*fetch
	// sequence numbers the fetches from 1. Those up to coveredSequence started before this one's
	// first request, so its not-found is valid for them too.
	sequence, coveredSequence uint64
}

func (f *fetch) makeHint(now time.Time) hint {
	h := hint{replicas: slices.Clone(f.replicas), size: f.assembly.size, isHot: f.isHot, savedAt: now}
	// The newest caches have the fewest readers.
	for _, s := range slices.Backward(f.sources) {
		if f.isServing(s) {
			h.serving = append(h.serving, s.contact)
		} else if f.locator.isExpectedHolder(s) && s.mayHaveChunk() && !s.isOverdue() && len(h.others) < maxHintContacts {
			h.others = append(h.others, s.contact)
		}
	}
	return h
}

func (e *engine) saveHint(now time.Time, f *fetch) {
	saved := f.makeHint(now)
	if len(f.assembly.data) < f.assembly.size {
		saved.hashes = f.assembly.hashes
	}
	previous, _ := e.hints.Peek(f.request.Key)
	saved.closest = previous.closest
	saved.foundAt = previous.foundAt
	if f.locator.search.IsExact() && !f.locator.lookupAt.IsZero() {
		saved.closest = f.locator.search.ListWindow(now)
		saved.foundAt = now
	}
	e.hints.Add(f.request.Key, saved)
}

func (f *fetch) applyHint(now time.Time, h hint) {
	f.isHot = h.isHot
	if f.assembly == nil {
		f.assumeSize(h.size)
	}
	if h.hashes != nil && len(h.hashes) == chunk.GetHashesSize(f.assembly.size) {
		f.assembly.addVerifiedHashes(h.hashes)
	}
	for _, id := range h.replicas {
		f.locator.addReplica(now, id)
	}
	for _, contact := range slices.Concat(h.serving, h.others) {
		f.locator.addListedSource(contact)
	}
	if h.isHot {
		return // Probes spread the readers over the caches.
	}
	for _, contact := range h.serving {
		s := f.ensureSource(contact)
		s.state = sourceConfirmed
		s.size = h.size
	}
}

// startIfDue starts a queued fetch once it is within its stream's lookahead.
func (f *fetch) startIfDue(now time.Time) {
	if f.engine.downlink.getTransferTime(f.precedingBytes) <= lookaheadTime {
		f.trace.Start = now
		f.start(now)
	}
}

// start runs f from what other fetches of its key have found, or makes it wait for their lookup.
func (f *fetch) start(now time.Time) {
	e, key := f.engine, f.request.Key
	saved, hasHint := e.hints.Get(key)
	switch leader := e.leaders[key]; {
	case f.isCopy || e.controls.DisableHints:
		// A copy needs answers of its own, which have the authorization.
		f.run(now, nil)
	case leader != nil:
		f.phase = phaseFollowing
		leader.followers = append(leader.followers, f)
	case hasHint && now.Sub(saved.savedAt) < hintTTL:
		f.run(now, &saved)
	default:
		e.leaders[key] = f
		f.run(now, nil)
	}
}

func (f *fetch) run(now time.Time, h *hint) {
	f.phase = phaseRunning
	f.locator.start(now, f.request.Providers)
	if h != nil {
		f.applyHint(now, *h)
	}
	f.advance(now)
}

// notifyWithFollowers calls notify for the request of f, and of each fetch that waits for its lookup.
func (f *fetch) notifyWithFollowers(notify func(*Request)) {
	notify(&f.request)
	for _, follower := range f.followers {
		if follower.phase == phaseFollowing {
			notify(&follower.request)
		}
	}
}

// releaseFollowers runs once f has found a holder, or has ended. In the second case one follower
// becomes the leader of the others.
func (f *fetch) releaseFollowers(now time.Time) {
	if f.engine.leaders[f.request.Key] != f {
		return
	}
	delete(f.engine.leaders, f.request.Key)
	for _, follower := range f.followers {
		switch {
		case follower.phase != phaseFollowing:
		case f.trace.FirstHolder != 0:
			follower.run(now, new(f.makeHint(now)))
		default:
			follower.start(now)
		}
	}
	f.followers = nil
}

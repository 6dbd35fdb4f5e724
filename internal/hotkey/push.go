package hotkey

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxInlineSize is the largest chunk that travels in PUSH_COPY. The receiver pulls a larger one,
	// from several nodes at once, and serves it while it arrives.
	maxInlineSize = 2 * chunk.BlockSize

	// A hot chunk gets one copy for every callersPerCopy callers. Those go to the closest always-on
	// nodes, so that all its holders choose the same ones, and every chunk of a file gets as many,
	// whatever its holders are. Beyond promptCopyCount a large copy takes twice as many callers,
	// which by then include a backlog.
	callersPerCopy, promptCopyCount, maxSharedCopyCount = 6, 8, 24
	// With many copies a node sees only a part of the callers. Up to maxProportionalCopyCount, the
	// copies therefore also grow until each has saturatingCallerCount.
	saturatingCallerCount, maxProportionalCopyCount = 44, 15
	// candidateWidth is the number of closest nodes among which always-on ones are sought.
	candidateWidth = 512
	// extraCopyInterval is how often a node that stays congested adds a copy on a random node. The
	// number of copies doubles in that time while they all do.
	extraCopyInterval, smallExtraCopyInterval = time.Second, 300 * time.Millisecond
	smallCongestedDelay                       = 30 * time.Millisecond
	fastUplinkRate                            = 50e6 / 8

	// inlinePushDuration bounds the uplink time of the bodies that are being pushed.
	inlinePushDuration = 20 * time.Millisecond

	reviewInterval = 50 * time.Millisecond
	pushTimeout    = 1500 * time.Millisecond
	// targetMemory is how long a node that was offered a copy is not offered it again.
	targetMemory = 4 * time.Second
	// maxOpenPushCount bounds the pushes of all keys.
	maxOpenPushCount = 32
	// pushedProviderCount is how many known caches accompany a copy.
	pushedProviderCount = 12
)

// pushState is the part of a demand that decides on copies.
type pushState struct {
	reviewedAt, pushedAt time.Time
	openCount            int
	targets              map[identity.NodeID]time.Time
	// splitCount copies have been offered in the splitInterval that began at splitAt.
	splitAt    time.Time
	splitCount int
}

// computeSharedCopyCount returns how many always-on copies a chunk that has copyCount should have.
func computeSharedCopyCount(size, callerCount, copyCount int) int {
	count := callerCount / callersPerCopy
	if size <= maxInlineSize {
		return count // At most 42, since a callerSet counts to 256.
	}
	count = min(count, (count+promptCopyCount)/2, maxSharedCopyCount)
	return max(count, min(copyCount*callerCount/saturatingCallerCount, maxProportionalCopyCount))
}

// relieveOverloadLocked offers copies of an overloaded chunk to as many nodes as its demand needs.
func (s *Spreader) relieveOverloadLocked(request *rpc.Request, key chunk.Key, size int, d *demand, load transport.Load, now time.Time) {
	if s.Store == nil || s.DisablePush || now.Sub(d.reviewedAt) < reviewInterval {
		return
	}
	d.reviewedAt = now
	maps.DeleteFunc(d.targets, func(_ identity.NodeID, at time.Time) bool { return now.Sub(at) > targetMemory })
	copyCount := s.Records.CountAlwaysOn(key)
	missingCount := computeSharedCopyCount(size, d.countCallers(), copyCount) - copyCount - d.openCount
	if size <= maxInlineSize {
		// The first copies make the others, so a slow uplink need not delay its answers for them.
		missingCount = min(missingCount, max(int(inlinePushDuration.Seconds()*float64(load.UplinkRate))/max(size, 1), 2)-d.openCount)
	}
	var targets []wire.Contact
	if missingCount > 0 {
		targets = s.listCandidates(key, d, true)
		targets = targets[:min(len(targets), missingCount)]
	}
	// A slow uplink stays congested however many fast copies there are.
	if len(targets) == 0 && (copyCount == 0 || load.UplinkRate >= fastUplinkRate) && d.isExtraCopyDue(size, load, now) && s.Records.SumSpareRates(key) == 0 {
		targets = s.chooseExtraTarget(key, d)
		d.pushedAt = now
	}
	s.startPushesLocked(request, key, size, d, targets, 0)
	if size > maxInlineSize {
		// A random node that accepts is almost surely new to the crowd, and has all its uplink to give.
		s.startPushesLocked(request, key, size, d, s.chooseSplitTargets(key, d, copyCount, load, now), maxSpareRate)
	}
}

// startPushesLocked offers copies to targets, and lists those that accept with spareRate.
func (s *Spreader) startPushesLocked(request *rpc.Request, key chunk.Key, size int, d *demand, targets []wire.Contact, spareRate uint32) {
	now := time.Now()
	for _, target := range targets[:min(len(targets), maxOpenPushCount-s.openPushCount)] {
		if d.targets == nil {
			d.targets = make(map[identity.NodeID]time.Time)
		}
		d.targets[target.ID], d.pushedAt = now, now
		d.openCount++
		s.openPushCount++
		push := &wire.PushCopy{Key: key, Authorization: d.authorization}
		request.Go(func() {
			if s.pushCopy(target, push, size) {
				s.Records.AddWithSpareRate(key, target, spareRate)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			d.openCount--
			s.openPushCount--
		})
	}
}

// isExtraCopyDue is quick to say yes for a small chunk: its copies cost next to nothing, and its crowd
// is rejected before a backlog of reads can form.
func (d *demand) isExtraCopyDue(size int, load transport.Load, now time.Time) bool {
	if size <= maxInlineSize {
		return load.ReadDelay > smallCongestedDelay && now.Sub(d.pushedAt) > smallExtraCopyInterval
	}
	return load.ReadDelay > congestedDelay && d.isBottleneck() && now.Sub(d.pushedAt) > extraCopyInterval
}

// isCandidate reports whether contact can be offered a copy of key.
func (s *Spreader) isCandidate(key chunk.Key, d *demand, contact wire.Contact) bool {
	if _, wasOffered := d.targets[contact.ID]; wasOffered || contact.Version < 3 {
		return false
	}
	_, isListed := s.Records.Find(key, contact.ID)
	return !isListed
}

// listCandidates returns candidates near key, closest first.
func (s *Spreader) listCandidates(key chunk.Key, d *demand, needsAlwaysOn bool) []wire.Contact {
	closest := s.Endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: candidateWidth})
	return slices.DeleteFunc(closest, func(contact wire.Contact) bool {
		return needsAlwaysOn && !contact.AlwaysOn || !s.isCandidate(key, d, contact)
	})
}

// sampleAlwaysOnCandidates returns up to count random always-on candidates from the whole network.
func (s *Spreader) sampleAlwaysOnCandidates(key chunk.Key, d *demand, count int) []wire.Contact {
	return s.Endpoint.Table.SampleContacts(count, func(peer routing.Peer) bool {
		return peer.IsLive() && peer.AlwaysOn && s.isCandidate(key, d, peer.Contact)
	})
}

// chooseExtraTarget returns one random candidate, always-on if there is one, or none.
func (s *Spreader) chooseExtraTarget(key chunk.Key, d *demand) []wire.Contact {
	targets := s.sampleAlwaysOnCandidates(key, d, 1)
	if len(targets) > 0 {
		return targets
	}
	if targets = s.listCandidates(key, d, false); len(targets) == 0 {
		return nil
	}
	return []wire.Contact{targets[rand.IntN(len(targets))]}
}

// pushCopy offers a chunk of size bytes to target.
func (s *Spreader) pushCopy(target wire.Contact, push *wire.PushCopy, size int) (isAccepted bool) {
	readBlocks := s.Cache.ReadBlocks
	if authorization, err := s.Store.ReadAuthorization(push.Key); err == nil {
		push.Authorization, readBlocks = authorization, s.Store.ReadBlocks
	} else if s.Authorizer.Verify(push.Key, push.Authorization) != nil {
		return false // This node cached the chunk as a reader, and has no authorization to pass on.
	}
	var body []byte
	if size > maxInlineSize {
		push.Size = uint32(size)
	} else if data, err := readBlocks(push.Key, 0, chunk.CountBlocks(size), nil); err == nil {
		body = data
	} else {
		return false
	}
	push.Providers = s.Records.Sample(push.Key, pushedProviderCount)
	ctx, cancel := context.WithTimeout(context.Background(), pushTimeout)
	defer cancel()
	// The copy goes ahead of reads: it serves more readers than the same bytes sent to one.
	_, err := s.Endpoint.CallWithBody(ctx, target, wire.EncodeWithBody(push, body, transport.ClassControl), &wire.Accept{}, 0)
	return err == nil
}

package hotkey

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxPushDuration keeps slow uplinks from pushing: their readers would wait longer than the
	// new copy saves.
	maxPushDuration = 1500 * time.Millisecond
	pushTimeout     = 4 * time.Second
	// minPushPause lets readers move to a new copy before the next one is judged necessary.
	minPushPause = 150 * time.Millisecond
	// From crowdCallerCount callers on, demand is many times the capacity. A round then makes as
	// many copies as fit crowdPushDuration of the uplink, up to maxPushCount, and has no pause.
	crowdCallerCount  = 20
	crowdPushDuration = 800 * time.Millisecond
	maxPushCount      = 6
	// pushedProviderCount is how many known caches accompany a copy.
	pushedProviderCount = 12
)

var errNoAuthorization = errors.New("the authorization of the cached chunk is unknown")

// pushPlan is one round of copies of a chunk.
type pushPlan struct {
	key           chunk.Key
	size          int
	authorization identity.Authorization
	copyCount     int
	// pause leaves the uplink to readers afterwards.
	pause time.Duration
}

// planPush returns the round that suits the demand for a chunk. Its copyCount may be 0.
func planPush(key chunk.Key, size int, d *demand, load transport.Load) pushPlan {
	plan := pushPlan{key: key, size: size, authorization: d.authorization, copyCount: 1}
	copyTime := time.Duration(max(size, 1)) * time.Second / time.Duration(max(load.UplinkRate, load.SendRate, 1))
	plan.pause = max(copyTime, minPushPause)
	if copyTime > maxPushDuration {
		plan.copyCount = 0
	} else if d.countCallers() >= crowdCallerCount {
		plan.copyCount, plan.pause = min(max(int(crowdPushDuration/(copyTime+1)), 1), maxPushCount), minPushPause
	}
	return plan
}

// runPush carries out plan, and allows the next one after its pause.
func (s *Spreader) runPush(plan pushPlan) {
	if data, authorization, err := s.readChunk(plan); err == nil {
		s.pushCopies(plan, &wire.PushCopy{Key: plan.key, Authorization: authorization}, data)
		chunkbuffer.Release(data)
	}
	time.AfterFunc(plan.pause, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.isPushing = false
	})
}

func (s *Spreader) pushCopies(plan pushPlan, push *wire.PushCopy, data []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), pushTimeout)
	defer cancel()
	caches := s.Records.Sample(plan.key, maxRecordsPerKey)
	push.Providers = caches[:min(len(caches), pushedProviderCount)]
	isCandidate := func(peer routing.Peer) bool {
		return peer.IsLive() && peer.Version >= 3 && !slices.ContainsFunc(caches, func(other wire.Contact) bool { return other.ID == peer.ID })
	}
	table, targets := s.Endpoint.Table, make(chan wire.Contact, 4*plan.copyCount)
	candidates := table.SampleContacts(3*plan.copyCount, func(peer routing.Peer) bool { return peer.AlwaysOn && isCandidate(peer) })
	for _, target := range append(candidates, table.SampleContacts(plan.copyCount, isCandidate)...) {
		targets <- target
	}
	close(targets)

	var pushes sync.WaitGroup
	for range plan.copyCount {
		pushes.Go(func() {
			for target := range targets {
				// The copy goes ahead of reads: it serves more readers than the same bytes sent to one.
				message := wire.EncodeWithBody(push, data, transport.ClassControl)
				pushes.Add(1)
				message.Release = pushes.Done
				if _, err := s.Endpoint.CallWithBody(ctx, target, message, &wire.Accept{}, 0); err == nil {
					s.Records.Add(plan.key, target)
					return
				}
			}
		})
	}
	pushes.Wait()
}

func (s *Spreader) readChunk(plan pushPlan) (data []byte, authorization identity.Authorization, err error) {
	readBlocks := s.Store.ReadBlocks
	if authorization, err = s.Store.ReadAuthorization(plan.key); err != nil {
		if authorization, readBlocks = plan.authorization, s.Cache.ReadBlocks; s.Authorizer.Verify(plan.key, authorization) != nil {
			return nil, nil, errNoAuthorization
		}
	}
	data, err = readBlocks(plan.key, 0, chunk.CountBlocks(plan.size), chunkbuffer.Acquire(plan.size))
	return data, authorization, err
}

package hotkey

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// announceCount nodes get a cache's record: those that readers ask first.
	announceCount = 4
	// maxAnnounceAttempts bounds how far each of them spills.
	maxAnnounceAttempts = 3
	announceTimeout     = 3 * time.Second
	maxAnnouncedKeys    = 1024
)

// ErrNotAnnounced means that no node accepted a cache record.
var ErrNotAnnounced = errors.New("no node accepted the cache record")

// Announcer offers this node's cached chunks to readers.
type Announcer struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder

	mu          sync.Mutex
	announcedAt map[chunk.Key]time.Time
}

// claimAnnouncement reports whether key is due for an announcement, and if so postpones the next.
// A node that cannot be dialed has nothing to offer.
func (a *Announcer) claimAnnouncement(key chunk.Key) bool {
	if record, _ := a.Endpoint.Self.GetRecord(); !record.Address.IsValid() {
		return false
	}
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if now.Sub(a.announcedAt[key]) < recordLifetime/2 {
		return false
	}
	if a.announcedAt == nil {
		a.announcedAt = make(map[chunk.Key]time.Time)
	}
	maps.DeleteFunc(a.announcedAt, func(_ chunk.Key, at time.Time) bool { return now.Sub(at) > recordLifetime })
	if len(a.announcedAt) >= maxAnnouncedKeys {
		return false
	}
	a.announcedAt[key] = now
	return true
}

// Announce gives the nodes that readers of key ask first a record of this node. Where one is
// full, the record spills to a random node farther down the order. It does nothing while the
// last announcement is fresh.
func (a *Announcer) Announce(ctx context.Context, key chunk.Key) error {
	if !a.claimAnnouncement(key) {
		return nil
	}
	return a.announce(ctx, key)
}

// announceInBackground is Announce for the handler of request. The node stays listed wherever it
// already is if that fails.
func (a *Announcer) announceInBackground(request *rpc.Request, key chunk.Key) {
	if a.claimAnnouncement(key) {
		request.Go(func() { _ = a.announce(context.Background(), key) })
	}
}

func (a *Announcer) announce(ctx context.Context, key chunk.Key) error {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	closest, err := a.Finder.EstimateClosest(ctx, identity.NodeID(key))
	if err != nil {
		return err
	}
	ranked := a.Finder.Rank(key, closest[:min(len(closest), routing.NeighborhoodSize)])
	firstCount := min(announceCount, len(ranked))
	farther := ranked[firstCount:]
	results := make(chan bool, firstCount)
	for _, target := range ranked[:firstCount] {
		go func() {
			err := a.Endpoint.Call(ctx, target, &wire.AddProvider{Key: key}, &wire.Accept{})
			for attempt := 1; attempt < maxAnnounceAttempts && len(farther) > 0 && rpc.IsRejected(err, wire.ReasonFull); attempt++ {
				err = a.Endpoint.Call(ctx, farther[rand.IntN(len(farther))], &wire.AddProvider{Key: key}, &wire.Accept{})
			}
			results <- err == nil
		}()
	}
	err = ErrNotAnnounced
	for range firstCount {
		if <-results {
			err = nil
		}
	}
	return err
}

package hotkey

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A storage node gives its record to the firstAskedCount nodes that readers ask first, and to
	// fartherTargetCount random others of the 20. A client gives it to clientTargetCount nodes.
	firstAskedCount, fartherTargetCount, clientTargetCount = 4, 4, 2
	// spillAttemptCount bounds how far each of them spills, on average.
	spillAttemptCount = 2
	recordTimeout     = 1500 * time.Millisecond
	announceTimeout   = 4 * time.Second
	maxAnnouncedKeys  = 1024
)

// ErrNotAnnounced means that no node accepted a cache record.
var ErrNotAnnounced = errors.New("no node accepted the cache record")

// Announcer offers this node's cached chunks to readers.
type Announcer struct {
	endpoint   *rpc.Endpoint
	finder     *lookup.Finder
	downloader *download.Downloader

	mu          sync.Mutex
	announcedAt *simplelru.LRU[chunk.Key, time.Time]
	random      *rand.Rand
}

// NewAnnouncer returns an announcer that chooses its targets with random.
func NewAnnouncer(endpoint *rpc.Endpoint, finder *lookup.Finder, downloader *download.Downloader, random *rand.Rand) *Announcer {
	return &Announcer{endpoint: endpoint, finder: finder, downloader: downloader, announcedAt: newLRU[chunk.Key, time.Time](maxAnnouncedKeys), random: random}
}

// claimAnnouncement reports whether key is due for an announcement, and if so postpones the next.
// A node that cannot be dialed has nothing to offer.
func (a *Announcer) claimAnnouncement(key chunk.Key) bool {
	if record, _ := a.endpoint.Self.GetRecord(); !record.Address.IsValid() {
		return false
	}
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if announcedAt, _ := a.announcedAt.Peek(key); now.Sub(announcedAt) < recordTTL/2 {
		return false
	}
	a.announcedAt.Add(key, now)
	return true
}

// Announce gives the nodes that readers of key ask first a record of this node. Where one is
// full or unresponsive, the record spills to a random node farther down the order. It does nothing while the
// last announcement is fresh.
func (a *Announcer) Announce(ctx context.Context, key chunk.Key) error {
	if !a.claimAnnouncement(key) {
		return nil
	}
	return a.announce(ctx, key, 0)
}

// announceInBackground follows claimAnnouncement in the handler of request. rate is the bytes per second
// that this node can give to the chunk. If it fails, the node stays listed wherever it already is.
func (a *Announcer) announceInBackground(request *rpc.Request, key chunk.Key, rate float64) {
	request.Go(func() { _ = a.announce(context.Background(), key, max(wire.EncodeRate(rate), 1)) })
}

func (a *Announcer) announce(ctx context.Context, key chunk.Key, rate uint32) error {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	replicas := a.downloader.ListReplicas(key)
	closest, err := a.listClosest(ctx, key)
	if err != nil {
		return err
	}
	ranked := placement.Rank(key, closest[:min(len(closest), routing.NeighborhoodSize)])
	firstCount := min(firstAskedCount, len(ranked))
	first, farther := a.shuffleContacts(ranked[:firstCount]), a.shuffleContacts(ranked[firstCount:])
	targets := first[:min(len(first), clientTargetCount)]
	if record, _ := a.endpoint.Self.GetRecord(); record.Weight > 0 {
		// The first nodes are the chunk's signers, and the record has to outlive them.
		count := min(fartherTargetCount, len(farther))
		targets = slices.Concat(first, farther[:count])
		farther = farther[count:]
		// The replicas of a large chunk are mostly beyond the 20, and are what its readers hear from.
		for _, replica := range replicas[:min(len(replicas), placement.ReplicaCount)] {
			if !slices.ContainsFunc(targets, func(target wire.Contact) bool { return target.ID == replica.ID }) {
				targets = append(targets, replica)
			}
		}
	}
	spillTargets, results := make(chan wire.Contact, len(farther)), make(chan bool, len(targets))
	for _, contact := range farther[:min(len(farther), spillAttemptCount*len(targets))] {
		spillTargets <- contact
	}
	close(spillTargets)
	cacheRecord := &wire.AddProvider{Key: key, SpareRate: rate}
	for _, target := range targets {
		go func() {
			isAccepted := a.sendRecord(ctx, target, cacheRecord)
			for hasTarget := true; !isAccepted && hasTarget; {
				if target, hasTarget = <-spillTargets; hasTarget {
					isAccepted = a.sendRecord(ctx, target, cacheRecord)
				}
			}
			results <- isAccepted
		}()
	}
	err = ErrNotAnnounced
	for range targets {
		if <-results {
			err = nil
		}
	}
	return err
}

// listClosest prefers the result of the fetch's lookup to a new one, which would add 20 requests for
// each reader of a crowd to the nodes that it already overloads.
func (a *Announcer) listClosest(ctx context.Context, key chunk.Key) ([]wire.Contact, error) {
	if closest := a.downloader.ListClosest(key); len(closest) > 0 {
		return closest, nil
	}
	return a.finder.EstimateClosest(ctx, identity.NodeID(key))
}

func (a *Announcer) sendRecord(ctx context.Context, target wire.Contact, record *wire.AddProvider) (isAccepted bool) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return a.endpoint.Call(ctx, target, record, &wire.Accept{}) == nil
}

func (a *Announcer) shuffleContacts(contacts []wire.Contact) []wire.Contact {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.random.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	return contacts
}

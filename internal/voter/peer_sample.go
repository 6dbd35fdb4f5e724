package voter

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxSampledPeerCount bounds each sample in an answer, and each that a repair probes.
	maxSampledPeerCount = 48
	peerProbeTimeout    = 15 * time.Second
)

// peerSample counts nodes that are known from files. Unlike a routing table, those outlast a restart in a partition.
type peerSample struct {
	description                string
	peerCount, responsiveCount int
	// isProbed means that the nodes beyond responsiveCount did not answer a probe.
	isProbed bool
}

// sampleKeys returns up to maxSampledPeerCount distinct elements of keys.
func sampleKeys(keys []identity.PublicKey) []identity.PublicKey {
	distinct := make(map[identity.PublicKey]bool)
	for _, key := range keys {
		distinct[key] = true
	}
	sample := slices.Collect(maps.Keys(distinct))
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample[:min(len(sample), maxSampledPeerCount)]
}

// addPeerSamples completes a storage node's answer to a repair.
func (s *Service) addPeerSamples(answer *wire.ShardAnswer) {
	answer.Holders = sampleKeys(s.config.Storage.ListHolders())
	for _, contact := range s.config.Finder.SampleBootstrapPeers(maxSampledPeerCount) {
		answer.RememberedPeers = append(answer.RememberedPeers, contact.Key)
	}
}

// probePeerSamples takes the census of shard 0. The sources stay apart, because one that was rewritten
// in a partition has only responsive nodes, and would outweigh the others.
func (s *Service) probePeerSamples(ctx context.Context, census *round) []peerSample {
	var holders, remembered, listed []identity.PublicKey
	for _, answer := range census.answers {
		holders = append(holders, sampleKeys(answer.Holders)...)
		remembered = append(remembered, sampleKeys(answer.RememberedPeers)...)
	}
	for _, bootstrapPeer := range s.config.Network.Bootstrap {
		listed = append(listed, bootstrapPeer.Key)
	}
	unreadCount := s.countUnreadTables(ctx, census)
	ctx, cancel := context.WithTimeout(ctx, s.config.Endpoint.ExtendTimeout(peerProbeTimeout))
	defer cancel()
	router := lookup.NewRouter(s.config.Finder)
	samples := []peerSample{
		{description: "sampled holders in the provider records answered"}, {description: "sampled peers that the nodes remember answered"}, {description: "bootstrap peers answered"},
	}
	var mu sync.Mutex
	var probes sync.WaitGroup
	for index, keys := range [][]identity.PublicKey{holders, remembered, listed} {
		samples[index].isProbed = true
		for _, key := range sampleKeys(keys) {
			samples[index].peerCount++
			probes.Go(func() {
				if census.answers[key] != nil || s.probePeer(ctx, router, key) {
					mu.Lock()
					defer mu.Unlock()
					samples[index].responsiveCount++
				}
			})
		}
	}
	probes.Wait()
	return append(samples, countReportingNodes(census), peerSample{
		description: "nodes answered in an address family of this host", isProbed: true,
		peerCount: len(census.answers) + unreadCount, responsiveCount: len(census.answers),
	})
}

// countReportingNodes counts a node of the second release as unresponsive, since it cannot show a partition.
func countReportingNodes(census *round) peerSample {
	return peerSample{
		description: "nodes that can vote run a release that reports its peers", peerCount: census.countAnswers(hasAnswered),
		responsiveCount: census.countAnswers(func(answer *wire.ShardAnswer) bool { return answer.KnownPeerCount > 0 }),
	}
}

// probePeer reports whether the node with key answers, directly or from behind NAT.
func (s *Service) probePeer(ctx context.Context, router *lookup.Router, key identity.PublicKey) bool {
	_, isResponsive := router.TryRoutes(ctx, wire.Contact{Key: key, ID: key.ID()}, true, func(route wire.Contact) bool {
		return s.config.Endpoint.Call(ctx, route, &wire.Repair{}, &wire.Accept{}) == nil && (route.Via == nil || s.isBehindNAT(ctx, route))
	})
	return isResponsive
}

// isBehindNAT is false for a relayed node of another address family. That has a provider table, whose
// inventory a repair cannot read, and is the only kind that its relay lists in an answer to GET.
func (s *Service) isBehindNAT(ctx context.Context, route wire.Contact) bool {
	contacts, err := s.listClosestTables(ctx, *route.Via, &wire.Get{Key: chunk.Key(route.ID)})
	return err == nil && !slices.ContainsFunc(contacts, func(listed wire.Contact) bool { return listed.ID == route.ID && listed.Via != nil })
}

// listClosestTables returns the contacts with which source answers get, whose key names no chunk. A congested
// source lists fewer in its rejection. A busy one that lists none is asked again.
func (s *Service) listClosestTables(ctx context.Context, source wire.Contact, get *wire.Get) (wire.Contacts, error) {
	for {
		var peers wire.Peers
		err := s.config.Endpoint.Call(ctx, source, get, &peers)
		if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected && len(rejection.Closer) > 0 {
			return rejection.Closer, nil
		}
		if delay, isBusy := rpc.GetRetryAfter(err); !isBusy || !rpc.Sleep(ctx, delay) {
			return peers.Contacts, err
		}
	}
}

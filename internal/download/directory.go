package download

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// directory is what the engine asks about other nodes. It answers from memory.
type directory interface {
	StartSearch(target identity.NodeID) *lookup.Search
	RestartSearch(search *lookup.Search)
	AddNewPeers(search *lookup.Search) []wire.Contact
	IsRecentlyUnresponsive(contact wire.Contact, now time.Time) bool
	ChoosePathCache(target identity.NodeID, random *rand.Rand) (_ wire.Contact, isFound bool)
	// EstimateSetupTime and UsesStreams are those of rpc.Endpoint.
	EstimateSetupTime(contact wire.Contact) time.Duration
	UsesStreams() bool
	estimateRoundTrip(id identity.NodeID) time.Duration
	// sortReferrers orders the candidates of a search that is not exact yet, best first.
	sortReferrers(window []wire.Contact, isPartOfFile bool)
	// coversKey reports whether the routing table has all nodes near key.
	coversKey(key chunk.Key) bool
	// predictHolders returns the likely holders of a chunk, given the nodes closest to its key.
	predictHolders(key chunk.Key, size int, closest []wire.Contact) []wire.Contact
	// listCopyTargets returns the nodes that may be asked to cache a chunk.
	listCopyTargets(key chunk.Key) []wire.Contact
}

// tableDirectory answers from the routing table of a node that runs the given protocol version.
type tableDirectory struct {
	*lookup.Finder
	table   *routing.Table
	version int
}

func (t tableDirectory) findClosest(key chunk.Key, count int) []wire.Contact {
	return t.table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: count})
}

func (t tableDirectory) estimateRoundTrip(id identity.NodeID) time.Duration {
	return t.table.EstimateRoundTrip(id)
}

func (t tableDirectory) coversKey(key chunk.Key) bool { return t.table.Covers(identity.NodeID(key)) }

func (t tableDirectory) sortReferrers(window []wire.Contact, isPartOfFile bool) {
	// Only a wide table can predict the holders of a file's chunks.
	if t.version < 3 && !isPartOfFile {
		return
	}
	// Any wide table knows the closest nodes, so the nearest in time beats the nearest in ID.
	estimateDelay := func(contact wire.Contact) time.Duration {
		if contact.Version < 3 {
			return time.Hour
		}
		known, _ := t.table.Find(contact.ID)
		if known.RoundTrip == 0 && slices.ContainsFunc(t.NearPeers, func(near wire.Contact) bool { return near.ID == contact.ID }) {
			return 0
		}
		return t.estimateRoundTrip(contact.ID)
	}
	slices.SortStableFunc(window, func(a, b wire.Contact) int { return cmp.Compare(estimateDelay(a), estimateDelay(b)) })
}

func (t tableDirectory) predictHolders(key chunk.Key, size int, closest []wire.Contact) []wire.Contact {
	if size >= placement.MinLargeChunkSize && t.table.Covers(identity.NodeID(key)) {
		return t.PredictHolders(key, size)
	}
	return placement.Predict(key, size, closest)
}

func (t tableDirectory) listCopyTargets(key chunk.Key) []wire.Contact {
	if t.version < 3 {
		return nil
	}
	return t.findClosest(key, lookup.MaxWidth)
}

package placement

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// An index is used for minIndexAge, and indexAgePerNode more for each node, which keeps its cost below 0.1% of a core.
	minIndexAge, indexAgePerNode = 2 * time.Second, time.Millisecond
	// maxDerivedCount derived positions near one key compete. There are about 12.
	maxDerivedCount = 32
	// minSpaciousCount candidates with room are sought, however far from the key they are.
	minSpaciousCount = 12
)

// Map finds the candidates for a chunk's holders in a routing table. It is safe for concurrent use.
type Map struct {
	table *routing.Table

	mutex sync.Mutex
	index *positionIndex
}

// positionIndex is an immutable snapshot. It only nominates nodes: the table has their present state.
type positionIndex struct {
	scale      Scale
	entryCount int
	expiresAt  time.Time
	ids        []identity.NodeID
	// derived has the derived positions. spacious has all positions of the nodes with room, if they are scarce.
	derived, spacious positionList
}

// NewMap returns a Map that follows the changes of table.
func NewMap(table *routing.Table) *Map { return &Map{table: table} }

// Refresh makes the next call reflect all changes of the table.
func (m *Map) Refresh() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.index = nil
}

func (m *Map) getIndex() *positionIndex {
	entryCount, now := m.table.CountEntries(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.index == nil || now.After(m.index.expiresAt) || entryCount > m.index.entryCount*9/8 {
		m.index = buildIndex(m.table, entryCount)
		m.index.expiresAt = now.Add(minIndexAge + time.Duration(entryCount)*indexAgePerNode)
	}
	return m.index
}

// buildIndex includes unresponsive nodes, so that an outage does not change the scale.
func buildIndex(table *routing.Table, entryCount int) *positionIndex {
	ids, spaces, fullCount := make([]identity.NodeID, 0, entryCount), make([]identity.Space, 0, entryCount), 0
	table.Sample(1, func(peer routing.Peer) bool {
		if peer.Space.IsKnown() {
			ids = append(ids, peer.ID)
			spaces = append(spaces, peer.Space)
		}
		if peer.Space.IsFull() {
			fullCount++
		}
		return false
	})
	index := &positionIndex{scale: NewScale(slices.Clone(spaces)), entryCount: entryCount}
	isRoomScarce := 4*fullCount > len(ids)
	for rank, space := range spaces {
		positionCount, isSpacious := index.scale.CountPositions(space), isRoomScarce && !space.IsFull()
		if positionCount == 1 && !isSpacious {
			continue
		}
		for positionIndex := range positionCount {
			entry := nodePosition{GetPosition(ids[rank], positionIndex), int32(len(index.ids))}
			if positionIndex > 0 {
				index.derived = append(index.derived, entry)
			}
			if isSpacious {
				index.spacious = append(index.spacious, entry)
			}
		}
		index.ids = append(index.ids, ids[rank])
	}
	index.derived.sort()
	index.spacious.sort()
	return index
}

// GetScale returns the scale of the nodes in the table.
func (m *Map) GetScale() Scale { return m.getIndex().scale }

// ListDistant returns the directly reachable nodes of Input.Distant, given the nodes closest to key, closest first.
func (m *Map) ListDistant(key chunk.Key, closest []wire.Contact) []wire.Contact {
	distant, _ := m.listDistant(key, closest)
	return distant
}

// listDistant also returns how many nodes at the end of distant are listed only because they have room.
func (m *Map) listDistant(key chunk.Key, closest []wire.Contact) (distant []wire.Contact, remoteCount int) {
	index, target, radius := m.getIndex(), GetPosition(identity.NodeID(key), 0), uint64(math.MaxUint64)
	if len(closest) >= routing.NeighborhoodSize {
		closest = closest[:routing.NeighborhoodSize]
		radius = GetPosition(closest[len(closest)-1].ID, 0) ^ target
	}
	spaciousCount := 0
	for closestIndex := range closest {
		if !closest[closestIndex].Space.IsFull() {
			spaciousCount++
		}
	}
	addNode := func(entry nodePosition) {
		peer, isKnown := m.table.Find(index.ids[entry.nodeIndex])
		if !isKnown || !peer.IsLive() {
			return
		}
		if !peer.Space.IsFull() && !containsNode(distant, &peer.ID) && !containsNode(closest, &peer.ID) {
			spaciousCount++
		}
		distant = append(distant, peer.Contact)
	}
	index.derived.walkByDistance(target, 1<<63, func(entry nodePosition) bool {
		if entry.position^target > radius {
			return false
		}
		addNode(entry)
		return len(distant) < maxDerivedCount
	})
	derivedCount := len(distant)
	if spaciousCount < minSpaciousCount {
		index.spacious.walkByDistance(target, 1<<63, func(entry nodePosition) bool {
			if id := &index.ids[entry.nodeIndex]; entry.position^target > radius && !containsNode(distant, id) && !containsNode(closest, id) {
				addNode(entry)
			}
			return spaciousCount < minSpaciousCount && len(distant) < maxDerivedCount+minSpaciousCount
		})
	}
	return distant, len(distant) - derivedCount
}

// BuildInput returns the directly reachable candidates for a chunk of size bytes. The caller adds the rest.
func (m *Map) BuildInput(key chunk.Key, size int) Input {
	input := Input{Key: key, Size: size, Goal: Goal{Count: ReplicaCount}}
	if size < MinLargeChunkSize {
		input.Reachable = m.table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: routing.NeighborhoodSize})
		return input
	}
	closest := m.table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: SearchWidth})
	nearCount := min(len(closest), routing.NeighborhoodSize)
	input.Reachable = closest[:nearCount:nearCount]
	input.Farther = closest[nearCount:]
	input.Distant, input.remoteCount = m.listDistant(key, closest)
	input.Scale = m.GetScale()
	return input
}

// Predict is the function Predict for the nodes of the table.
func (m *Map) Predict(key chunk.Key, size int) []wire.Contact {
	input := m.BuildInput(key, size)
	return predictHolders(&input)
}

func containsNode(contacts []wire.Contact, id *identity.NodeID) bool {
	for index := range contacts {
		if contacts[index].ID == *id {
			return true
		}
	}
	return false
}

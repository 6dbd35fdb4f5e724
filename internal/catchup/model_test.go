package catchup

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	modelTick            = 500 * time.Millisecond
	modelCallTimeout     = 5 * time.Second
	modelMassLossTimeout = 5 * time.Minute
)

type modelDisk struct {
	records  map[identity.NodeID]bool
	state    []byte
	sequence uint64
}

func (d modelDisk) clone() modelDisk {
	d.records = maps.Clone(d.records)
	return d
}

type modelNode struct {
	contact wire.Contact
	disk    modelDisk
	// view is nil while the node is down.
	view     *view
	isPaused bool
	side     int
	// timeouts has the deadlines of unanswered probes.
	timeouts map[identity.NodeID]time.Time
	// A round takes two ticks, so that writes fall between its listings and its end.
	round  *round
	merged []source
}

func (n *modelNode) isRunning() bool { return n.view != nil && !n.isPaused }

func (n *modelNode) getTableState() tableState {
	return tableState{sequence: n.disk.sequence, isEmpty: len(n.disk.records) == 0}
}

// model runs views against each other with no transport. Its writer is the worst that the protocol
// allows: it stops at exactly a write quorum, and nothing repairs the other owners.
type model struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	nodes  []*modelNode
	byKey  map[identity.PublicKey]*modelNode
	saved  []identity.NodeID
	// massLossTimeout applies to the nodes that start from now on.
	massLossTimeout time.Duration
}

func newModel(t *testing.T, seed uint64, founderCount int) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), byKey: make(map[identity.PublicKey]*modelNode), massLossTimeout: modelMassLossTimeout}
	for range founderCount {
		m.addNode().view.claimAllKeys()
	}
	for range 6 {
		m.tick()
	}
	return m
}

func (m *model) drawKey() (key [32]byte) {
	binary.BigEndian.PutUint64(key[:], m.random.Uint64())
	return key
}

func (m *model) addNode() *modelNode {
	key := identity.PublicKey(m.drawKey())
	n := &modelNode{contact: wire.Contact{Key: key, ID: key.ID(), Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}}
	m.nodes, m.byKey[key] = append(m.nodes, n), n
	m.start(n)
	return n
}

func (m *model) start(n *modelNode) {
	if n.disk.records == nil {
		n.disk.records = make(map[identity.NodeID]bool)
	}
	n.view, n.timeouts, n.round = newView(n.contact.ID, m.massLossTimeout, n.getTableState(), m.now), make(map[identity.NodeID]time.Time), nil
	if n.disk.state != nil {
		if err := n.view.importState(n.disk.state, m.now); err != nil {
			m.t.Fatal(err)
		}
	}
}

func (m *model) stop(n *modelNode) {
	n.disk.state, _ = cbor.Marshal(n.view.exportState())
	n.view, n.isPaused = nil, false
}

func (m *model) sample(count int) []*modelNode {
	nodes := slices.DeleteFunc(slices.Clone(m.nodes), func(n *modelNode) bool { return !n.isRunning() })
	m.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func (m *model) findClosest(side int, target identity.NodeID, count int) []*modelNode {
	nodes := slices.DeleteFunc(slices.Clone(m.nodes), func(n *modelNode) bool { return !n.isRunning() || n.side != side })
	slices.SortFunc(nodes, func(a, b *modelNode) int { return routing.CompareDistance(target, a.contact.ID, b.contact.ID) })
	return nodes[:min(count, len(nodes))]
}

func (m *model) exchange(caller *modelNode, contact wire.Contact, request *wire.Neighbor) bool {
	callee := m.byKey[contact.Key]
	if !callee.isRunning() || callee.side != caller.side {
		return false
	}
	answer, _ := callee.view.answer(caller.contact, request, m.now, callee.getTableState())
	caller.view.receive(contact, answer, m.now)
	return true
}

func (m *model) stepNode(n *modelNode) {
	v := n.view
	if n.round != nil {
		v.finishRound(n.round, n.round.findGain(n.merged), m.now)
	}
	candidates := make([]wire.Contact, 0, len(m.nodes))
	for _, other := range m.findClosest(n.side, n.contact.ID, candidateCount) {
		candidates = append(candidates, other.contact)
	}
	for id, deadline := range n.timeouts {
		if m.now.After(deadline) {
			v.finishProbe(id, false, m.now)
			delete(n.timeouts, id)
		}
	}
	v.updateSparseness(candidates, m.now)
	v.step(m.now, n.getTableState())
	v.addCandidates(candidates, m.now)
	m.pollWitnesses(n)
	for _, due := range v.collectProbes(m.now) {
		if m.exchange(n, due.contact, due.request) {
			v.finishProbe(due.contact.ID, true, m.now)
		} else {
			n.timeouts[due.contact.ID] = m.now.Add(modelCallTimeout)
		}
	}
	if n.round, n.merged = v.planRound(m.now), nil; n.round == nil {
		return
	}
	v.startMerging(n.round, m.now)
	for _, planned := range n.round.sources {
		if !m.exchange(n, planned.contact, v.buildMessage(v.find(planned.contact.ID))) {
			continue
		}
		merged := v.find(planned.contact.ID).buildSource(n.round.region)
		for key := range m.byKey[planned.contact.Key].disk.records {
			if merged.region.Contains(keyspace.GetPosition(key)) {
				n.disk.records[key] = true
			}
		}
		n.merged = append(n.merged, merged)
	}
}

// findOwners returns the owners among the 40 closest nodes that a client on side can reach.
func (m *model) findOwners(side int, key identity.NodeID) (owners []*modelNode, memberCount int) {
	for _, n := range m.findClosest(side, key, 2*routing.NeighborhoodSize) {
		memberCount = max(memberCount, n.view.countFencedMembers(m.now))
		if n.view.owned.Contains(keyspace.GetPosition(key)) && getElapsed(n.view.steppedAt, m.now) <= maxStepGap {
			owners = append(owners, n)
		}
	}
	return owners, memberCount
}

func (m *model) write(side int) bool {
	key := identity.NodeID(m.drawKey())
	owners, memberCount := m.findOwners(side, key)
	quorum := routing.GetWriteQuorum(memberCount)
	if len(owners) < quorum {
		return false
	}
	for _, index := range m.random.Perm(len(owners))[:quorum] {
		owners[index].disk.records[key] = true
		owners[index].disk.sequence++
	}
	m.saved = append(m.saved, key)
	return true
}

func (m *model) assertFound(side int, key identity.NodeID) {
	owners, memberCount := m.findOwners(side, key)
	denialCount := len(slices.DeleteFunc(owners, func(n *modelNode) bool { return n.disk.records[key] }))
	if denialCount >= routing.GetReadQuorum(memberCount) {
		m.t.Fatalf("at %v, %d owners of %d members on side %d deny saved key %s", m.now.Sub(time.Unix(1e9, 0)), denialCount, memberCount, side, key)
	}
}

func (m *model) tick() {
	m.now = m.now.Add(modelTick)
	for _, index := range m.random.Perm(len(m.nodes)) {
		if n := m.nodes[index]; n.isRunning() {
			m.stepNode(n)
		}
	}
}

// run writes and reads on both sides of any partition.
func (m *model) run(duration time.Duration) {
	for range duration / modelTick {
		m.tick()
		for side := range 2 {
			m.write(side)
			for _, key := range m.saved[max(len(m.saved)-4, 0):] {
				m.assertFound(side, key)
				m.assertFound(side, m.saved[m.random.IntN(len(m.saved))])
			}
		}
	}
}

// measureWritableRatio probes quorums without saving anything.
func (m *model) measureWritableRatio(side int) float64 {
	const keyCount = 200
	writableCount := 0
	for range keyCount {
		if owners, memberCount := m.findOwners(side, m.drawKey()); len(owners) >= routing.GetWriteQuorum(memberCount) {
			writableCount++
		}
	}
	return float64(writableCount) / keyCount
}

// assertSettled checks that each saved key has all its owners, and enough of them its record.
func (m *model) assertSettled() {
	m.t.Helper()
	for _, key := range m.saved {
		m.assertFound(0, key)
		owners, _ := m.findOwners(0, key)
		if expected := len(m.findClosest(0, key, routing.NeighborhoodSize)); len(owners) < expected || len(owners) > expected+4 {
			m.t.Fatalf("key %s has %d owners, expected %d", key, len(owners), expected)
		}
	}
}

package download

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	testRoundTrip = 100 * time.Millisecond
	megabit       = 1e6 / 8
)

// model drives an engine without a transport: a discrete-event simulation of nodes and one downlink,
// which moves whole blocks and loses nothing.
type model struct {
	t      testing.TB
	engine *engine
	now    time.Time
	// events are in order of time.
	events []modelEvent

	nodes     []*modelNode
	contents  map[chunk.Key]modelChunk
	isAbsent  bool
	dialDelay time.Duration
	// routeSearchDelay is how long dead nodes delay a route search.
	routeSearchDelay time.Duration
	// isReachable makes every attempt at a direct session succeed.
	isReachable bool

	downlinkRate   float64
	downlinkFreeAt time.Time
	arrivals       arrivals
	maxQueueDelay  time.Duration
	// The reader is disconnected until outageEndAt. lost are the exchanges whose sessions an outage has ended.
	outageEndAt time.Time
	lost        map[*exchange]bool

	open    map[*exchange]bool
	results map[*fetch]Result
	// These count the actions of each kind.
	routeSearchCount, absenceCheckCount int
}

type modelEvent struct {
	at    time.Time
	apply func()
}

type modelChunk struct{ data, hashes []byte }

// modelNode has every chunk, or none. A node with a relay is found only by a route search.
type modelNode struct {
	contact  wire.Contact
	isHolder bool
	// It reports uplinkRate, and sends at actualRate if that is not 0.
	uplinkRate, actualRate float64
	flowCount              uint32
	isRelayed              bool
	// reportsPackets makes progress visible within each block. The downlink must be much faster than the uplink.
	reportsPackets bool
	// withheldKey names a chunk for which it sends headers, but no bodies.
	withheldKey chunk.Key
	// isUnresponsive makes it withhold its answers. reject, if set, may return a rejection.
	isUnresponsive bool
	reject         func(wire.Get) *wire.Reject
	// listContacts, if set, replaces the holders in its PEERS and rejections.
	listContacts func(wire.Get) wire.Contacts
	// isUnknown keeps it out of the reader's routing table.
	isUnknown bool
	// isDown fails its requests after sessionTimeout. extraDelay is added to the RTT of its answers.
	isDown     bool
	extraDelay time.Duration

	uplinkFreeAt time.Time
	requests     []wire.Get
	sentBytes    int
}

func newModel(t testing.TB, downlinkRate float64, nodes ...*modelNode) *model {
	m := &model{
		t: t, now: time.Unix(1e9, 0), nodes: nodes, downlinkRate: downlinkRate,
		contents: make(map[chunk.Key]modelChunk), open: make(map[*exchange]bool), results: make(map[*fetch]Result),
		lost: make(map[*exchange]bool),
	}
	for index, n := range nodes {
		n.contact.ID = identity.NodeID{byte(index + 1)}
		n.contact.Weight = 1
		if !n.isRelayed {
			n.contact.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 4001)
		}
	}
	m.engine = newEngine(identity.NodeID{}, m, Config{Random: rand.New(rand.NewPCG(1, 1))})
	return m
}

func newHolder(uplinkRate float64) *modelNode {
	return &modelNode{isHolder: true, uplinkRate: uplinkRate}
}

func newNonHolders(count int) (nodes []*modelNode) {
	for range count {
		nodes = append(nodes, new(modelNode))
	}
	return nodes
}

func countRequests(nodes ...*modelNode) (count int) {
	for _, n := range nodes {
		count += len(n.requests)
	}
	return count
}

func (m *model) listContacts(isListed func(*modelNode) bool) (contacts wire.Contacts) {
	for _, n := range m.nodes {
		if isListed(n) {
			contact := n.contact
			contact.Replica = n.isHolder
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

func (m *model) StartSearch(target identity.NodeID) *lookup.Search {
	search := lookup.NewSearch(target, identity.NodeID{})
	search.Add(m.listContacts(func(n *modelNode) bool { return !n.isUnknown }))
	return search
}

func (m *model) listCopyTargets(chunk.Key) []wire.Contact {
	return m.listContacts(func(n *modelNode) bool { return n.contact.Version >= 3 })
}

func (*model) RestartSearch(search *lookup.Search)                 { search.Restart() }
func (*model) AddNewPeers(*lookup.Search) []wire.Contact           { return nil }
func (*model) IsRecentlyUnresponsive(wire.Contact, time.Time) bool { return false }
func (*model) EstimateSetupTime(wire.Contact) time.Duration        { return 0 }
func (*model) UsesStreams() bool                                   { return false }
func (*model) estimateRoundTrip(identity.NodeID) time.Duration     { return testRoundTrip }
func (*model) sortReferrers([]wire.Contact, bool)                  {}
func (*model) coversKey(chunk.Key) bool                            { return false }

func (*model) predictHolders(_ chunk.Key, _ int, closest []wire.Contact) []wire.Contact {
	return closest
}

// addChunk returns a request for a new chunk of size bytes.
func (m *model) addChunk(size int) Request {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(len(m.contents))}).Read(data) // It never fails.
	key, hashes := chunk.HashBlocks(data)
	m.contents[key] = modelChunk{data, hashes}
	return Request{Key: key, Size: size}
}

func (m *model) startFetch(request Request) *fetch {
	if m.engine.isIdle() {
		m.engine.resume(m.now, m.getHostState())
	}
	f := m.engine.addFetch(m.now, request)
	m.performActions()
	return f
}

// startFile starts chunkCount whole chunks as one stream.
func (m *model) startFile(chunkCount int, isUnordered bool) (fetches []*fetch) {
	for range chunkCount {
		request := m.addChunk(chunk.MaxSize)
		request.IsUnordered = isUnordered
		fetches = append(fetches, m.startFetch(request))
	}
	return fetches
}

func (m *model) getHostState() hostState {
	return hostState{roundTrip: testRoundTrip, dialDelay: m.dialDelay, arrivals: m.arrivals}
}

func (m *model) schedule(at time.Time, apply func()) {
	index := len(m.events)
	for index > 0 && m.events[index-1].at.After(at) {
		index--
	}
	m.events = slices.Insert(m.events, index, modelEvent{at, apply})
}

// runFor advances by limit, or until no fetch is left, and returns the elapsed time.
func (m *model) runFor(limit time.Duration) time.Duration {
	startTime := m.now
	for !m.engine.isIdle() && m.now.Sub(startTime) < limit {
		tickAt := m.now.Add(tickInterval)
		for len(m.events) > 0 && m.events[0].at.Before(tickAt) {
			event := m.events[0]
			m.events = m.events[1:]
			m.now = event.at
			event.apply()
			m.performActions()
		}
		m.now = tickAt
		m.engine.tick(m.now, m.getHostState())
		m.performActions()
	}
	return m.now.Sub(startTime)
}

// finishWithin fails the test unless every fetch delivers its bytes within limit, and leaves nothing open.
func (m *model) finishWithin(limit time.Duration) {
	m.t.Helper()
	if elapsed := m.runFor(time.Hour); elapsed > limit {
		m.t.Errorf("the fetches took %v, expected at most %v", elapsed, limit)
	}
	for f, result := range m.results {
		data := m.contents[f.request.Key].data
		offset, end := f.request.GetRange(len(data))
		if result.Err != nil || !bytes.Equal(result.Data, data[offset:end]) {
			m.t.Fatalf("fetch %d gave %d bytes and error %v", f.sequence, len(result.Data), result.Err)
		}
	}
	if len(m.open) != 0 || m.engine.downlink.chargedBytes != 0 {
		m.t.Errorf("%d exchanges and %d charged bytes remain, expected 0", len(m.open), m.engine.downlink.chargedBytes)
	}
}

func (m *model) performActions() {
	for _, next := range m.engine.step(m.now) {
		switch a := next.(type) {
		case sendRequest:
			m.open[a.exchange] = true
			n, outageTime := m.nodes[a.exchange.source.contact.ID[0]-1], max(m.outageEndAt.Sub(m.now), 0)
			if n.isDown || outageTime > sessionTimeout {
				m.scheduleFailure(m.now.Add(sessionTimeout), a.exchange)
			} else {
				m.schedule(m.now.Add(outageTime+testRoundTrip+n.extraDelay), func() { m.answerRequest(a.exchange) })
			}
		case cancelRequest:
			delete(m.open, a.exchange)
		case findRoute:
			m.routeSearchCount++
			var contact wire.Contact
			if n := m.nodes[a.id[0]-1]; n.isRelayed && len(a.knownRelays) == 0 && !m.now.Before(m.outageEndAt) {
				contact = n.contact
				contact.Via = &wire.Contact{ID: identity.NodeID{255}, Version: 2}
			}
			m.schedule(m.now.Add(testRoundTrip+m.routeSearchDelay), func() { m.engine.receiveSearchResult(m.now, a.id, contact) })
		case connectDirectly:
			if m.isReachable {
				direct := wire.Contact{ID: a.contact.ID, Address: netip.MustParseAddrPort("198.51.100.1:4001")}
				m.schedule(m.now.Add(2*testRoundTrip), func() { m.engine.receiveSession(m.now, direct) })
			}
		case confirmAbsence:
			m.absenceCheckCount++
			m.schedule(m.now.Add(testRoundTrip), func() {
				if a.fetch.phase != phaseDone {
					a.fetch.locator.receiveAbsence(m.isAbsent)
					a.fetch.advance(m.now)
				}
			})
		case deliverResult:
			m.results[a.fetch] = a.result
		}
	}
}

func (m *model) answerRequest(x *exchange) {
	n := m.nodes[x.source.contact.ID[0]-1]
	n.requests = append(n.requests, x.get)
	if x.isClosed || n.isUnresponsive || m.lost[x] {
		return
	}
	defer x.fetch.advance(m.now)
	measured := timing{roundTrip: testRoundTrip, queueDelay: max(m.downlinkFreeAt.Sub(m.now), 0)}
	m.maxQueueDelay = max(m.maxQueueDelay, measured.queueDelay)
	holders := m.listContacts(func(other *modelNode) bool { return other.isHolder })
	if n.listContacts != nil {
		holders = n.listContacts(x.get)
	}
	if n.reject != nil {
		if rejection := n.reject(x.get); rejection != nil {
			delete(m.open, x)
			rejection.Alternatives = holders
			x.receiveRejection(m.now, rejection, measured)
			return
		}
	}
	if !n.isHolder {
		delete(m.open, x)
		x.receivePeers(m.now, &wire.Peers{Contacts: holders, Wide: true}, measured)
		return
	}
	content := m.contents[x.get.Key]
	blockBytes, hashBytes := x.get.GetBodyLayout(len(content.data))
	body := slices.Concat(content.data[int(x.get.FirstBlock)*chunk.BlockSize:][:blockBytes], content.hashes[:hashBytes])
	report := wire.LoadReport{UplinkRate: uint32(n.uplinkRate), FlowCount: 16 * n.flowCount}
	x.receiveData(m.now, &wire.Data{Size: uint32(len(content.data)), Providers: holders, LoadReport: report}, len(body), measured)
	if x.get.Key == n.withheldKey {
		return
	}
	for offset := 0; offset < max(len(body), 1); offset += chunk.BlockSize {
		segment := body[offset:min(offset+chunk.BlockSize, len(body))]
		if n.reportsPackets {
			m.schedulePackets(n, x, offset, len(segment))
		}
		m.schedule(m.occupyLink(&n.uplinkFreeAt, len(segment), cmp.Or(n.actualRate, n.uplinkRate)), func() {
			n.sentBytes += len(segment)
			m.schedule(m.occupyLink(&m.downlinkFreeAt, len(segment), m.downlinkRate), func() { m.deliverSegment(x, offset, segment) })
		})
	}
}

// schedulePackets reports the progress of the segment at offset that n sends next, but for its last packet.
func (m *model) schedulePackets(n *modelNode, x *exchange, offset, size int) {
	const packetSize = 1440
	freeAt := n.uplinkFreeAt
	for sentBytes := packetSize; sentBytes < size; sentBytes += packetSize {
		m.schedule(m.occupyLink(&freeAt, packetSize, cmp.Or(n.actualRate, n.uplinkRate)), func() {
			if !x.isClosed {
				x.receiveProgress(m.now, offset+sentBytes)
			}
		})
	}
}

// occupyLink returns when a link of the given rate will have carried size more bytes.
func (m *model) occupyLink(freeAt *time.Time, size int, rate float64) time.Time {
	*freeAt = m.now.Add(max(freeAt.Sub(m.now), 0) + toDuration(float64(size)/rate))
	return *freeAt
}

func (m *model) deliverSegment(x *exchange, offset int, segment []byte) {
	m.arrivals.byteCount += int64(float64(len(segment)) / transport.PayloadRatio)
	m.arrivals.packetCount += int64(len(segment)/1440 + 1)
	m.arrivals.lastAt = m.now.Sub(time.Unix(1e9, 0))
	m.engine.downlink.observeArrivals(m.now, m.arrivals)
	if x.isClosed || m.lost[x] {
		return
	}
	if len(segment) > 0 {
		x.receiveProgress(m.now, offset+len(segment))
		x.receiveSegment(m.now, offset, segment)
		x.fetch.reportProgress(m.now)
	}
	if !x.isClosed && x.getOutstandingBytes() == 0 {
		delete(m.open, x)
		x.receiveEnd(m.now)
	}
}

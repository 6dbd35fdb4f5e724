package voter

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// simulator runs the production machines of one shard over simulated links and disks. It has one
// thread and one source of randomness, so a seed reproduces its run.
type simulator struct {
	random                *rand.Rand
	quorumSize, seatCount int
	now                   time.Duration
	events                eventQueue
	eventCount            int

	hosts, bootstrapHosts []*host
	clients               []*process
	// Each message takes one of delays, and each call fails after one of timeouts.
	delays, timeouts               []time.Duration
	lossRatio                      float64
	expiryTimeout, retirementDelay time.Duration
	// cutLinks has the directed links that deliver nothing.
	cutLinks map[[2]*host]bool
	// extraDelays lengthens directed links.
	extraDelays map[[2]*host]time.Duration
	// missingRoutes has the pairs in which the routing table of the first host lacks the second, until that one calls.
	missingRoutes map[[2]*host]bool
	// throttleDelay is added to each wait of maintenance for CPU time.
	throttleDelay time.Duration
	// foundingPermit is offered to every process, as a permit that a restored disk or a new machine replays would be.
	foundingPermit identity.FoundingPermit
	// authorization is what repairs sign with. signatureErr is the result of verifying an empty one: nil, or identity.ErrRevoked.
	authorization identity.Authorization
	signatureErr  error
	// isRebooted decides whether a start finds no checkpoint. If it is nil, every start is a reboot.
	isRebooted func() bool
	// afterEvent is called after each event of a storage node.
	afterEvent func(*host)
	// revokedSigner is the key that the voters know to be revoked, if it is not zero.
	revokedSigner identity.PublicKey
	// listRebuilt returns what a rebuild finds. If it is nil, that is nothing.
	listRebuilt func(*rebuildSession) []wire.Statement
	// sentStatementCount counts those in requests and answers.
	sentStatementCount int
	// maxPageMarkCount is the largest number of marks in one message.
	maxPageMarkCount int
}

// host is a storage node across its restarts.
type host struct {
	peer
	role Role
	// process is nil while the host is stopped, or runs a build without voters.
	process       *process
	isOldBuild    bool
	isLegacyDisk  bool
	disk          []byte
	diskDelay     time.Duration
	diskFullUntil time.Duration
	// checkpoint is in the memory of the machine. checkpointedDisk is the journal that it describes.
	checkpoint       checkpoint
	checkpointedDisk []byte
	wasRolledBack    bool
	// interruptedWrite is stored with checkpoint. interruptedDisk is the journal that it has left.
	interruptedWrite *pendingWrite
	interruptedDisk  []byte
	// forgeAnswer, if set, changes each answer of the host.
	forgeAnswer func(*wire.ShardAnswer)
	// unsyncedWrite is in progress.
	unsyncedWrite *journalWrite
	// logDisk is the file of the statements.
	logDisk []byte
	// ignoresStatements makes the host's processes act as those of the release before statements.
	ignoresStatements          bool
	isolatedUntil, pausedUntil time.Duration
	// receivedCount counts the requests that have reached the host.
	receivedCount int
	// isBehindNAT keeps the host out of the samples of peers. hasStaleRoutes keeps it in them while it is stopped.
	isBehindNAT, hasStaleRoutes bool
}

// process is one run of a storage node, a client or a repair. It implements environment.
type process struct {
	machine
	simulator *simulator
	// host has the links that the process uses.
	host      *host
	member    *member
	startTime time.Duration
	wakeTime  time.Duration
	// bootstrapHosts are those of the network file at the start.
	bootstrapHosts []*host
	// maxExtraDelay spreads the messages of one round over time.
	maxExtraDelay time.Duration
	isRepair      bool
	// isReliable gives a repair links to every running node, as RepairOptions.AssumeStopped states.
	isReliable   bool
	isStopped    bool
	requestCount int
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func shuffleCopy[T any](random *rand.Rand, values []T) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}

func (s *simulator) addHost() *host {
	h := &host{role: RoleEligible, diskDelay: 5 * time.Millisecond}
	binary.BigEndian.PutUint64(h.Key[:], s.random.Uint64())
	s.hosts = append(s.hosts, h)
	return h
}

func (s *simulator) findHost(key identity.PublicKey) *host {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.Key == key })]
}

func (s *simulator) listHosts(accept func(*host) bool) (hosts []*host) {
	for _, h := range s.hosts {
		if accept(h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func (h *host) isRunning() bool { return h.process != nil }

func (h *host) getShard() *shard { return h.process.member.shards[0] }

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{time: s.now + delay, sequence: s.eventCount, run: run})
}

func (s *simulator) advanceTime(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	s.now = end
}

func (s *simulator) createProcess(h *host) *process {
	p := &process{simulator: s, host: h, startTime: s.now, bootstrapHosts: s.bootstrapHosts}
	p.machine = machine{environment: p, quorumSize: s.quorumSize, seatCount: s.seatCount, random: rand.New(rand.NewPCG(s.random.Uint64(), 0))}
	return p
}

// startHost stops h first if it is running.
func (s *simulator) startHost(h *host, isFounder bool) {
	s.stopHost(h)
	h.isOldBuild = false
	h.pausedUntil = 0
	p := s.createProcess(h)
	p.key = h.Key
	p.member = &member{machine: &p.machine, expiryTimeout: s.expiryTimeout, getProfile: func() profile { return profile{peer: h.peer, role: h.role} }}
	p.member.retirementDelay = s.retirementDelay
	p.member.founding.permit = &s.foundingPermit
	if s.isRebooted == nil || s.isRebooted() {
		h.checkpoint, h.interruptedWrite = nil, nil
	}
	evidence := startEvidence{checkpoint: h.checkpoint, isJournalUnchanged: slices.Equal(h.disk, h.checkpointedDisk), wasRolledBack: h.wasRolledBack}
	contents := h.disk
	if !evidence.isJournalUnchanged && h.interruptedWrite != nil && slices.Equal(h.disk, h.interruptedDisk) {
		contents = contents[:evidence.resolveWrite(h.interruptedWrite, len(contents))]
	}
	p.member.restore(1, readBytes(contents), origin{IsFounder: isFounder, IsUpgraded: h.isLegacyDisk && h.disk == nil})
	p.member.shards[0].log.replay(bytes.NewReader(h.logDisk))
	p.member.applyEvidence(evidence)
	h.wasRolledBack = false
	h.process = p
	p.applyEvent(func() { p.startTask(p.member.runTicks) })
}

// stopHost is a power loss: any part of the write in progress may reach the disk.
func (s *simulator) stopHost(h *host) {
	if write := h.unsyncedWrite; write != nil && !h.applyLogPrefix(s.random, write.logs) {
		h.unsyncedWrite = nil
	}
	if write := h.unsyncedWrite; write != nil && write.offset > 0 {
		h.applyWrite(journalWrite{offset: write.offset, data: write.data[:s.random.IntN(len(write.data)+1)]})
		h.interruptedWrite, h.interruptedDisk = newPendingWrite(*write), h.disk
	} else if write != nil && s.random.IntN(2) == 0 {
		h.applyWrite(*write)
		h.interruptedWrite, h.interruptedDisk = newPendingWrite(*write), h.disk
	}
	h.unsyncedWrite = nil
	if h.isRunning() {
		h.process.stop()
		h.process = nil
	}
}

func (h *host) applyWrite(write journalWrite) {
	h.disk = slices.Concat(h.disk[:write.offset], write.data, slices.Concat(write.marks...))
}

func readBytes(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func (p *process) stop() {
	p.isStopped = true
	p.cancelTasks()
}

func (s *simulator) stopAll() {
	for _, h := range s.hosts {
		s.stopHost(h)
	}
	for _, p := range s.clients {
		p.stop()
	}
}

// startClient runs operation in a new process that shares the links of h.
func (s *simulator) startClient(h *host, operation func(*process, *task)) *process {
	p := s.createProcess(h)
	s.clients = append(s.clients, p)
	p.applyEvent(func() { p.startTask(func(t *task) { operation(p, t) }) })
	return p
}

// applyEvent does what Service.applyEvents does.
func (p *process) applyEvent(apply func()) {
	s, h := p.simulator, p.host
	if p.isStopped {
		return
	}
	if p.member != nil && h.pausedUntil > s.now {
		s.schedule(h.pausedUntil-s.now, func() { p.applyEvent(apply) })
		return
	}
	p.now = s.now - p.startTime
	apply()
	if deadline := p.advance(); deadline != noDeadline && (p.wakeTime <= p.now || deadline < p.wakeTime) {
		p.wakeTime = deadline
		s.schedule(deadline-p.now, func() { p.applyEvent(func() {}) })
	}
	if p.member == nil {
		return
	}
	if write, isDue := p.member.startWrite(); isDue {
		h.unsyncedWrite = &write
		s.schedule(h.diskDelay, func() {
			p.applyEvent(func() {
				if h.unsyncedWrite == &write {
					p.finishWrite(s.now >= h.diskFullUntil)
				}
			})
		})
	}
	s.afterEvent(h)
}

func (p *process) finishWrite(isSynced bool) {
	if isSynced {
		p.host.applyWrite(*p.host.unsyncedWrite)
		for _, write := range p.host.unsyncedWrite.logs {
			p.host.applyLogWrite(write)
		}
		p.host.checkpoint, p.host.checkpointedDisk = p.host.unsyncedWrite.checkpoint, p.host.disk
		p.host.interruptedWrite = nil
	}
	p.host.unsyncedWrite = nil
	p.member.finishWrite(isSynced)
}

// syncNow completes all writes of the journal without a delay.
func (p *process) syncNow() {
	if p.host.unsyncedWrite != nil {
		p.finishWrite(true)
	}
	p.member.nextWriteTime = 0
	if write, isDue := p.member.startWrite(); isDue {
		p.host.unsyncedWrite = &write
		p.finishWrite(true)
	}
}

// transmit calls deliver after a delay, unless the link is cut then.
func (p *process) transmit(source, target *host, deliver func()) {
	s := p.simulator
	s.schedule(chooseOne(s.random, s.delays...)+s.extraDelays[[2]*host{source, target}]+time.Duration(s.random.Int64N(int64(p.maxExtraDelay)+1)), func() {
		isCut := max(source.isolatedUntil, target.isolatedUntil) > s.now || s.cutLinks[[2]*host{source, target}] || s.random.Float64() < s.lossRatio
		if p.isReliable || source == target || !isCut {
			deliver()
		}
	})
}

func (p *process) sendRequest(to peer, request wire.ShardRequest, onAnswer func(*wire.ShardAnswer)) {
	s, target := p.simulator, p.simulator.findHost(to.Key)
	if p.isStopped {
		return
	}
	p.requestCount++
	request = p.prepareRequest(request)
	isDone := false
	finish := func(answer *wire.ShardAnswer) {
		if !isDone {
			isDone = true
			p.applyEvent(func() { onAnswer(answer) })
		}
	}
	s.schedule(chooseOne(s.random, s.timeouts...)+2*p.maxExtraDelay, func() {
		if p.isReliable && target.isRunning() && !isDone {
			isDone = true
			p.sendRequest(to, request, onAnswer)
		}
		finish(nil)
	})
	reply := func(answer *wire.ShardAnswer) {
		answer = p.prepareAnswer(target, answer)
		if answer != nil && target.forgeAnswer != nil {
			target.forgeAnswer(answer)
		}
		if answer != nil || !p.isReliable {
			p.transmit(target, p.host, func() { finish(answer) })
		}
	}
	p.transmit(p.host, target, func() {
		if receiver := target.process; receiver != nil {
			target.receivedCount++
			if p.member != nil {
				delete(s.missingRoutes, [2]*host{target, p.host})
			}
			from := caller{key: p.key, isReachable: p.member != nil, isRepair: p.isRepair}
			receiver.applyEvent(func() { receiver.member.shards[0].handleRequest(from, s.receiveRequest(target, request), reply) })
		} else if target.isOldBuild {
			reply(outdatedAnswer)
		}
	})
}

func (p *process) requestTurn(skipsThrottle bool, onTurn func()) {
	delay := chooseOne(p.random, 0, 0, 0, 200*time.Millisecond)
	if !skipsThrottle {
		delay += p.simulator.throttleDelay
	}
	p.simulator.schedule(delay, func() { p.applyEvent(onTurn) })
}

func (p *process) knowsHost(h *host) bool { return !p.simulator.missingRoutes[[2]*host{p.host, h}] }

func (p *process) isShortOfNATEntries() bool { return p.random.IntN(2) == 0 }

func (p *process) samplePeers(count int, accept func(peer) bool) (peers []peer) {
	for _, h := range shuffleCopy(p.random, p.simulator.hosts) {
		if len(peers) < count && h.Key != p.key && (h.isRunning() || h.isOldBuild || h.hasStaleRoutes) && !h.isBehindNAT && p.knowsHost(h) && accept(h.peer) {
			peers = append(peers, h.peer)
		}
	}
	return peers
}

func (p *process) listBootstrapPeers() []peer { return listPeers(p.bootstrapHosts) }

func (p *process) verifyPublisher(_ chunk.Key, authorization identity.Authorization) error {
	if len(authorization) > 0 {
		return nil
	}

	return p.simulator.signatureErr
}

func (p *process) getEpochLimit() uint64 {
	if p.simulator.signatureErr != nil {
		return 2 * epochAllowance
	}
	return epochAllowance
}

func listPeers(hosts []*host) (peers []peer) {
	for _, h := range hosts {
		peers = append(peers, h.peer)
	}
	return peers
}

func (p *process) findPeer(key identity.PublicKey) (known peer, isLive bool) {
	index := slices.IndexFunc(p.simulator.hosts, func(h *host) bool { return h.Key == key && h.isRunning() && p.knowsHost(h) })
	if index < 0 {
		return known, false
	}
	return p.simulator.hosts[index].peer, true
}

// signAs stands for a signature by the node with key, which no other node computes.
func signAs(key identity.PublicKey, value []byte) (signature identity.Signature) {
	copy(signature[copy(signature[:], value):], key[:])
	return signature
}

func (p *process) signEndorsement(value []byte) identity.Signature { return signAs(p.key, value) }

func (p *process) verifyEndorsement(endorsement wire.Endorsement, value []byte) bool {
	return endorsement.Signature == signAs(endorsement.Key, value)
}

func (p *process) estimateNodeCount() int { return len(p.simulator.hosts) }

func (p *process) lacksFamilyOf(peer) bool { return false }

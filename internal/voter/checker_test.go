package voter

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const noExpiry = 1000 * time.Hour

// checker adds clients and the safety checks to a simulator.
type checker struct {
	simulator
	// keyCount keys have receipts. savedKeys has the indexes of those whose write was acknowledged.
	keyCount  int
	savedKeys []int
	// unmarkedKeys were saved by a build without voters.
	unmarkedKeys []int
	// hasEmptyInventories means that the holders and provider records of the other keys are offline.
	hasEmptyInventories bool
	// seenLists has every list that a storage node has had. Clients start from any of them.
	seenLists []*list
	// seenCertificates has those of seenLists, by digest.
	seenCertificates map[uint64]certificates
	maxClientDelay   time.Duration
	// isBeyondAssumptions ends the safety checks.
	isBeyondAssumptions bool
	counts              map[string]int
	failure             error
}

func newChecker(seed uint64, hostCount, quorumSize int) *checker {
	c := &checker{seenLists: []*list{noList}, seenCertificates: make(map[uint64]certificates), counts: make(map[string]int)}
	c.simulator = simulator{
		random: rand.New(rand.NewPCG(seed, 0)), quorumSize: quorumSize, seatCount: seatCount,
		delays: []time.Duration{20 * time.Millisecond}, timeouts: []time.Duration{2 * time.Second, 5 * time.Second},
		expiryTimeout: noExpiry, retirementDelay: defaultExpiryTimeout / retirementDivisor, afterEvent: func(*host) {},
	}
	for range hostCount {
		c.addHost()
	}
	c.bootstrapHosts = c.hosts[:min(hostCount, maxBootstrapCount)]
	return c
}

func (c *checker) recordFailure(format string, arguments ...any) {
	if c.failure == nil {
		c.failure = fmt.Errorf("at %v: %s\n%s", c.now, fmt.Sprintf(format, arguments...), c.describeHosts())
	}
}

func (c *checker) setExpiryTimeout(timeout time.Duration) {
	c.expiryTimeout = timeout
	for _, h := range c.listHosts((*host).isRunning) {
		h.process.member.expiryTimeout = timeout
	}
}

// makeKey returns a key of shard 0 whose mark has index as its suffix.
func makeKey(index int) (key chunk.Key) {
	binary.BigEndian.PutUint64(key[:], uint64(index%3)<<52|uint64(index)<<20)
	return key
}

func (c *checker) allocateKey() int {
	c.keyCount++
	return c.keyCount - 1
}

// startOperation gives operation a client with no list, an outdated list or a recent one.
func (c *checker) startOperation(operation func(*task, *clientShard)) {
	h := chooseOne(c.random, c.hosts...)
	initial := chooseOne(c.random, noList, chooseOne(c.random, c.seenLists...))
	if h.isRunning() && c.random.IntN(2) == 0 {
		initial = h.getShard().list
	}
	c.startClient(h, func(p *process, t *task) {
		state := newClient(&p.machine, 1, nil).shards[0]
		state.list, state.certificates = initial, c.seenCertificates[initial.digest]
		p.maxExtraDelay = chooseOne(c.random, 0, c.maxClientDelay)
		operation(t, state)
	})
}

func (c *checker) startWrite() {
	index := c.allocateKey()
	c.startOperation(func(t *task, state *clientShard) {
		if state.writeMark(t, wire.SavedKey{Key: makeKey(index)}) == nil {
			c.savedKeys = append(c.savedKeys, index)
			c.counts["writes"]++
		}
	})
}

// startRead looks up one of the latest saved keys, or an absent one.
func (c *checker) startRead(isSaved bool) {
	index := 1 << 30
	if isSaved = isSaved && len(c.savedKeys) > 0; isSaved {
		index = chooseOne(c.random, c.savedKeys[max(0, len(c.savedKeys)-chooseOne(c.random, 1, 5, 1000)):]...)
	}
	c.startOperation(func(t *task, state *clientShard) {
		switch isMarked, err := state.findMark(t, getPosition(makeKey(index)), (*round).canDeny); {
		case err != nil:
		case isMarked != isSaved && !c.isBeyondAssumptions:
			c.recordFailure("false not-found: findMark of key %d returned %t", index, isMarked)
		case isMarked:
			c.counts["reads"]++
		default:
			c.counts["not_found"]++
		}
	})
}

// startRepair runs a repair with AssumeStopped, which reaches every running node and finds all stored keys.
func (c *checker) startRepair() *process { return c.startRepairAt(c.hosts[0], true) }

// startRepairAt runs the steps of Service.Repair. Without assumesStopped, it has the links of h, and
// its inventory has only the keys that never had a mark.
func (c *checker) startRepairAt(h *host, assumesStopped bool) *process {
	return c.startClient(h, func(p *process, t *task) {
		p.isRepair, p.isReliable = true, assumesStopped
		r := newShardRepair(&p.machine, 0, assumesStopped)
		err := r.survey(t, listPeers(c.hosts))
		if err != nil || r.checkPreconditions() != nil || r.needsConfirmation() {
			c.counts["refused_repairs"]++
			return
		}
		c.counts["unfinished_repairs"]++
		if r.reset(t, func(chunk.Key) identity.Authorization { return c.authorization }) != nil {
			return
		}
		for index := range c.keyCount {
			if assumesStopped && !c.hasEmptyInventories || slices.Contains(c.unmarkedKeys, index) {
				r.storeMarks(maxCopiedMarkCount, getPosition(makeKey(index)).getMark())
			}
		}
		if r.complete(t) == nil && r.isComplete {
			c.counts["unfinished_repairs"]--
			c.counts["repairs"]++
		}
	})
}

// predictRound returns the answers that the running voters of l would give, whatever the links are,
// if they were sent l now. It changes no state.
func (c *checker) predictRound(l *list) *round {
	r := &round{
		replica: &replica{machine: &machine{quorumSize: c.quorumSize}}, list: l, targets: l.listVoters(),
		answers: make(map[identity.PublicKey]*wire.ShardAnswer),
	}
	for _, voter := range r.targets {
		if h := c.findHost(voter.Key); h.isRunning() {
			memberCopy, shardCopy := *h.process.member, *h.getShard()
			memberCopy.journal = journal{needsSnapshot: true}
			shardCopy.member = &memberCopy
			shardCopy.reportedLists, shardCopy.proposalCertificates, shardCopy.budgets = nil, nil, nil
			shardCopy.observer = &shardCopy
			if shardCopy.adoptList(l); shardCopy.list.digest == l.digest {
				r.answers[h.Key] = shardCopy.createAnswer()
			}
		}
	}
	return r
}

// runWorstWriter completes a write at once, on exactly quorumSize open voters.
func (c *checker) runWorstWriter(l *list) {
	acceptors := shuffleCopy(c.random, c.predictRound(l).listTargets(isOpen))
	if len(acceptors) < c.quorumSize {
		return
	}
	if c.random.IntN(2) == 0 {
		// Voters that are about to leave come first.
		slices.SortStableFunc(acceptors, func(a, b peer) int { return cmp.Compare(c.findHost(b.Key).role, c.findHost(a.Key).role) })
	}
	index := c.allocateKey()
	request := c.attachList(wire.ShardRequest{Saved: []wire.SavedKey{{Key: makeKey(index)}}}, l)
	for _, acceptor := range acceptors[:c.quorumSize] {
		h := c.findHost(acceptor.Key)
		h.getShard().handleRequest(caller{isRepair: true}, request, func(*wire.ShardAnswer) {})
		h.process.syncNow()
		h.process.applyEvent(func() {})
	}
	c.savedKeys = append(c.savedKeys, index)
}

// checkWorstReader checks that every possible read quorum has every saved mark, and intersects
// every possible write quorum.
func (c *checker) checkWorstReader() {
	var rounds []*round
	type hostMask [4]uint64
	holderMasks := make([]hostMask, c.keyCount)
	for index, h := range c.hosts {
		if !h.isRunning() || c.isBeyondAssumptions {
			continue
		}
		state := h.getShard()
		if !slices.ContainsFunc(rounds, func(r *round) bool { return r.list.digest == state.list.digest }) {
			rounds = append(rounds, c.predictRound(state.list))
		}
		for _, b := range state.marks.buckets {
			for _, keyIndex := range b.unpack() {
				if uint64(keyIndex) < uint64(c.keyCount) { // The others are flags.
					holderMasks[keyIndex][index/64] |= 1 << (index % 64)
				}
			}
		}
	}
	for _, read := range rounds {
		if !read.list.IsComplete || !read.hasReadQuorum() {
			continue
		}
		isChecked := make(map[hostMask]bool)
		for _, keyIndex := range c.savedKeys {
			if mask := holderMasks[keyIndex]; !isChecked[mask] {
				isChecked[mask] = true
				holders := c.listHosts(func(h *host) bool {
					index := slices.Index(c.hosts, h)
					return mask[index/64]>>(index%64)&1 != 0
				})
				if hasReadQuorumWithout(read, listPeers(holders)) {
					c.recordFailure("false not-found: a read quorum lacks key %d", keyIndex)
				}
			}
		}
		for _, write := range rounds {
			// The worst write quorum has as few merged voters of read as possible.
			var outside, inside []peer
			for _, acceptor := range write.listTargets(isOpen) {
				if isMerged(read.answers[acceptor.Key]) {
					inside = append(inside, acceptor)
				} else {
					outside = append(outside, acceptor)
				}
			}
			if acceptors := slices.Concat(outside, inside); len(acceptors) >= c.quorumSize && hasReadQuorumWithout(read, acceptors[:c.quorumSize]) {
				c.recordFailure("false not-found: a read quorum and a write quorum are disjoint")
			}
		}
	}
}

func hasReadQuorumWithout(read *round, excluded []peer) bool {
	remaining := *read
	remaining.answers = maps.Clone(read.answers)
	for _, p := range excluded {
		delete(remaining.answers, p.Key)
	}
	return remaining.hasReadQuorum()
}

// waitUntilAvailable runs clients until each named count has increased. It returns false after 5 minutes.
func (c *checker) waitUntilAvailable(names ...string) bool {
	before := maps.Clone(c.counts)
	for range 30 {
		c.startWrite()
		c.advanceTime(2 * time.Second)
		c.startRead(true)
		c.startRead(false)
		c.advanceTime(8 * time.Second)
		c.checkWorstReader()
		if !slices.ContainsFunc(names, func(name string) bool { return c.counts[name] == before[name] }) {
			return true
		}
		for _, p := range c.clients {
			if !p.isRepair {
				p.stop()
			}
		}
	}
	return false
}

func (c *checker) mergeAllLists() *list {
	merged := noList
	for _, h := range c.listHosts((*host).isRunning) {
		merged = merged.merge(h.getShard().list)
	}
	return merged
}

// changeList gives h a change that no rule has led to, with the endorsements that its list needs.
func (h *host) changeList(changed *list) {
	state := h.getShard()
	if !state.isCertified() && state.requiresCertificates() {
		return // A locked list does not change.
	}
	if !state.isCertified() || changed.Epoch != state.list.Epoch {
		state.adoptList(changed)
		return
	}
	c := certificate{list: changed}
	for _, voter := range state.list.listVoters()[:min(maxEndorsementCount, len(state.list.listVoters()))] {
		c.endorsements = append(c.endorsements, wire.Endorsement{Key: voter.Key, Signature: signAs(voter.Key, getEndorsedValue(0, changed))})
	}
	state.adoptCertificates(certificates{c})
}

// attachList returns request as a node that has l sends it.
func (c *checker) attachList(request wire.ShardRequest, l *list) wire.ShardRequest {
	request.ListDigest, request.List, request.Certificates = l.digest, l.encode(), c.seenCertificates[l.digest].encode(l)
	return request
}

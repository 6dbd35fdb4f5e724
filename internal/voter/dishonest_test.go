package voter

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/wire"
)

const forgedChange = "forged change"

// attack is one volunteer with a modified program. It has a seat, and further keys in the same subnet.
type attack struct {
	*checker
	honest, dishonest []*host
}

// startAttack returns a certified list of all hosts, of which the first ownSeatCount are dishonest, and
// bootstrap peers. The volunteer has 5 further keys.
func startAttack(c *checker, ownSeatCount int) *attack {
	a := &attack{checker: c, honest: c.hosts[ownSeatCount:], dishonest: slices.Clone(c.hosts[:ownSeatCount])}
	for index, h := range c.hosts {
		h.Address = makeAddress(20+max(index, ownSeatCount-1), 0, 0)
	}
	c.bootstrapHosts = c.hosts[ownSeatCount-1:][:maxBootstrapCount]
	c.startHosts(c.hosts, true)
	c.advanceTime(2 * probeInterval)
	for range QuorumSize {
		a.dishonest = append(a.dishonest, c.addHost())
		a.dishonest[len(a.dishonest)-1].Address = a.dishonest[0].Address
	}
	return a
}

func (a *attack) getHonestList() *list { return a.honest[0].getShard().list }

// publishList puts forged, with the signatures of all dishonest keys, in every answer of a dishonest node, and sends it to the others.
func (a *attack) publishList(forged *list) {
	signed := certificate{list: forged}
	for _, h := range a.dishonest[:min(len(a.dishonest), maxEndorsementCount)] {
		signed.endorsements = append(signed.endorsements, wire.Endorsement{Key: h.Key, Signature: signAs(h.Key, getEndorsedValue(0, forged))})
	}
	// The honest voters' signatures of another list.
	replayed := certificate{list: forged, endorsements: a.honest[0].getShard().certificates[0].endorsements}
	proof := certificates{signed, replayed}.encode(forged)
	for _, h := range a.dishonest {
		h.forgeAnswer = func(answer *wire.ShardAnswer) {
			answer.ListDigest, answer.List, answer.Certificates = forged.digest, forged.encode(), proof
		}
		for _, target := range a.honest {
			request := wire.ShardRequest{ListDigest: forged.digest, List: forged.encode(), Certificates: proof, UsesStatements: true}
			a.sendAs(h, target, request, func(*wire.ShardAnswer) {})
		}
	}
	a.advanceTime(2 * probeInterval)
}

func (a *attack) sendAs(sender, target *host, request wire.ShardRequest, onAnswer func(*wire.ShardAnswer)) {
	target.process.applyEvent(func() { target.getShard().handleRequest(caller{key: sender.Key, isReachable: true}, request, onAnswer) })
}

// countEndorsements returns the number of honest voters that sign proposal.
func (a *attack) countEndorsements(proposal *list) (count int) {
	for _, target := range a.honest {
		request := wire.ShardRequest{ListDigest: target.getShard().list.digest, Proposal: proposal.encode()}
		a.sendAs(a.dishonest[0], target, request, func(answer *wire.ShardAnswer) {
			if answer != nil && answer.Endorsement != nil {
				count++
			}
		})
	}
	return count
}

// expectUploads requires that every write of a new client succeeds, and reaches honest voters.
func (a *attack) expectUploads(description string) {
	for range 10 {
		key, isWritten := makeKey(a.allocateKey()), false
		a.startClient(a.honest[0], func(p *process, t *task) {
			isWritten = newClient(&p.machine, 1, nil).shards[0].writeMark(t, wire.SavedKey{Key: key}) == nil
		})
		for startTime := a.now; !isWritten && a.now < startTime+clientTimeout; {
			a.advanceTime(time.Second)
		}
		if !isWritten || !slices.ContainsFunc(a.honest, func(h *host) bool { return h.getShard().marks.contains(getPosition(key)) }) {
			a.recordFailure("%s after %s", writeRefused, description)
		}
	}
}

func (a *attack) listForgeries() map[string]*list {
	current, ownPeers := a.getHonestList(), listPeers(a.dishonest)
	isHonest := func(s seat) bool { return !containsKey(ownPeers, s.Key) }
	replace := func(epoch, generation uint64) *list {
		return newList(listContents{Epoch: epoch, Generation: generation, IsComplete: true}).addSeats(ownPeers, 1)
	}
	return map[string]*list{
		"a later generation":     replace(current.Epoch, current.Generation+2),
		"the next generation":    current.updateSeats(isHonest, func(s *seat) { s.State = seatExpired }).removeClosedSeats(),
		"an earlier generation":  replace(current.Epoch, 0),
		"the epoch of upgrades":  replace(upgradeEpoch, 0),
		"the expiry of 4 voters": current.expireSeats(listPeers(a.honest[:QuorumSize-1])),
		"the leave of others":    current.updateSeats(isHonest, func(s *seat) { s.State = seatLeft }),
		"other addresses":        current.updateSeats(isHonest, func(s *seat) { s.Address, s.Revision = ownPeers[0].Address, s.Revision+1 }),
		"retired voters":         current.updateSeats(isHonest, func(s *seat) { s.advanceStanding(standingRetiring) }),
		"seats of absent nodes":  current.addSeats(ownPeers[len(ownPeers)-QuorumSize+1:], 1),
	}
}

func runForgeries(c *checker, ownSeatCount int) {
	a := startAttack(c, ownSeatCount)
	original, forgeries := a.getHonestList(), a.listForgeries()
	for _, description := range slices.Sorted(maps.Keys(forgeries)) {
		if count := a.countEndorsements(forgeries[description]); count > 0 {
			c.recordFailure("%s: %d honest voters endorse %s", forgedChange, count, description)
		}
		a.publishList(forgeries[description])
		if slices.ContainsFunc(a.honest, func(h *host) bool { return h.getShard().list.digest != original.digest }) {
			c.recordFailure("%s: an honest voter has adopted %s", forgedChange, description)
			return
		}
		a.expectUploads(description)
		for _, h := range a.dishonest {
			h.forgeAnswer = nil
		}
		c.advanceTime(2 * probeInterval)
	}
}

func runForgeriesOfOneVoter(c *checker) { runForgeries(c, 1) }

// runForgeriesOfOneSubnet has a volunteer that has filled the vacancies of a small network with its keys.
func runForgeriesOfOneSubnet(c *checker) { runForgeries(c, QuorumSize+1) }

// runVoterThatNeverConfirms answers the first round of each write before the others, and the second as another process.
func runVoterThatNeverConfirms(c *checker) {
	a := startAttack(c, 1)
	a.dishonest[0].diskDelay = 0
	a.dishonest[0].forgeAnswer = func(answer *wire.ShardAnswer) { answer.BootID = c.random.Uint32() }
	a.expectUploads("false boot IDs")
}

// runEndlessChanges has a voter change its own seat as fast as the others endorse it.
func runEndlessChanges(c *checker) {
	a := startAttack(c, 1)
	h := a.dishonest[0]
	h.diskDelay = 0
	h.process.applyEvent(func() {
		h.process.startTask(func(t *task) {
			for state := h.getShard(); !t.isCanceled; {
				state.commitList(t, state.list.updateSeats(func(s seat) bool { return s.Key == h.Key }, func(s *seat) { s.Revision++ }))
			}
		})
	})
	a.expectUploads("changes of one seat")
}

func runIdleLeader(c *checker) {
	a := startAttack(c, 1)
	leader := c.listHosts(func(h *host) bool { return h.isRunning() && h.getShard().isLeader() })[0]
	leader.process.member.maintaining = new(task) // It never ends.
	recruit := c.addHost()
	recruit.Address = makeAddress(11, 0, 0)
	c.startHost(recruit, false)
	c.advanceTime(20 * probeInterval)
	if !a.getHonestList().hasSeat(recruit.Key, seat.isActive) {
		c.recordFailure("%s: no voter has filled a vacancy", deadlock)
	}
}

// The node misses so many changes that it knows no signer of the latest certificate.
func TestNodeCatchesUpAfterAllVotersWereReplaced(t *testing.T) {
	for _, areFormerVotersRunning := range []bool{true, false} {
		c, candidates := startAlwaysOnVoters(t, 0)
		absent := c.addHost()
		c.startHosts([]*host{absent}, false)
		c.advanceTime(2 * probeInterval)
		if !absent.getShard().isCertified() {
			t.Fatal("a node without a seat has no certificate")
		}
		c.stopHost(absent)
		c.startHosts(candidates, false)
		c.advanceTime(5 * probeInterval)
		if !areFormerVotersRunning {
			c.stopHosts(c.hosts[:seatCount])
		}
		c.startHost(absent, false)
		c.advanceTime(probeInterval)
		if state := absent.getShard(); state.list.digest != c.mergeAllLists().digest || !state.certificates.covers(state.list) {
			t.Errorf("former voters running %t: the node lacks the present list or its certificate", areFormerVotersRunning)
		}
	}
}

func FuzzCertificates(f *testing.F) {
	c := startFiveVoters(f)
	c.advanceTime(2 * probeInterval)
	state := c.hosts[0].getShard()
	original, proof := state.list, state.certificates
	f.Add(original.removeClosedSeats().encode(), encode(proof.encode(noList)))
	f.Fuzz(func(t *testing.T, encodedList, encodedProof []byte) {
		var attached []wire.ListCertificate
		_ = cbor.Unmarshal(encodedProof, &attached) // Any part that decodes is input too.
		client := replica{machine: state.machine, list: original, trustState: trustState{certificates: proof}}
		received := client.receiveList(listSource{caller: caller{key: state.key}, isAnswer: true}, encodedList, attached)
		if client.list != original && received.Epoch <= upgradeEpoch {
			t.Fatal("one voter has changed a certified list")
		}
	})
}

// A second process of one voter, which has signed nothing, changes its seat while the first certificate is on its way.
func TestChangeDuringTheFirstCertificateSplitsNoVoters(t *testing.T) {
	c := newChecker(0, QuorumSize+1, QuorumSize)
	defer c.stopAll()
	c.startHosts(c.hosts, true)
	a := &attack{checker: c, honest: c.hosts[1:], dishonest: c.hosts[:1]}
	original, author := a.getHonestList(), a.honest[0].getShard()
	var first certificate
	author.member.startTask(func(t *task) { first, _ = author.collectEndorsements(t, original) })
	a.honest[0].process.applyEvent(func() {})
	c.advanceTime(time.Second)
	changed := original.updateSeats(func(s seat) bool { return s.Key == c.hosts[0].Key }, func(s *seat) { s.Revision += 2 })
	for _, h := range a.honest[:3] {
		h.getShard().adoptCertificates(certificates{first})
	}
	for _, h := range a.honest {
		a.sendAs(c.hosts[0], h, wire.ShardRequest{ListDigest: changed.digest, List: changed.encode()}, func(*wire.ShardAnswer) {})
	}
	if a.expectUploads("a change during the first certificate"); c.failure != nil {
		t.Error(c.failure)
	}
}

func TestRepairEndsBesideANodeWhoseListItRefuses(t *testing.T) {
	c := newChecker(0, 12, QuorumSize)
	defer c.stopAll()
	a := startAttack(c, 1)
	a.expectUploads("the start")
	c.stopHosts(a.honest[len(a.honest)-QuorumSize:])
	forger := a.dishonest[0]
	forger.forgeAnswer = func(answer *wire.ShardAnswer) {
		forged := a.getHonestList().removeClosedSeats()
		*answer = wire.ShardAnswer{ListDigest: forged.digest, List: forged.encode(), MarkDigest: 1}
	}
	c.startRepair()
	for startTime := c.now; c.mergeAllLists().Epoch == foundingEpoch; c.advanceTime(time.Second) {
		if c.now > startTime+5*time.Minute {
			t.Fatal("the repair has not replaced the list")
		}
	}
}

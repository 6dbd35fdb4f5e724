package voter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// roundTrip is that of a checker's links.
const roundTrip = 40 * time.Millisecond

func startCatalog(t *testing.T, hostCount int) *catalogModel {
	return newCatalogModel(startVotersAndCandidates(t, hostCount))
}

// runClient runs operation on the links of h with the list l, and returns its duration.
func (m *catalogModel) runClient(h *host, l *list, operation func(*task, *clientShard)) (duration time.Duration) {
	isDone := false
	m.startClient(h, func(p *process, t *task) {
		state := newClient(&p.machine, 1, nil).shards[0]
		state.list = l
		operation(t, state)
		duration, isDone = p.now, true
	})
	for !isDone {
		m.advanceTime(roundTrip / 4)
	}
	return duration
}

func (m *catalogModel) getLastHost() *host {
	running := m.listHosts((*host).isRunning)
	return running[len(running)-1]
}

func (m *catalogModel) write(statements ...wire.Statement) (duration time.Duration, err error) {
	duration = m.runClient(m.getLastHost(), m.mergeAllLists(), func(t *task, state *clientShard) { err = state.writeStatements(t, statements) })
	return duration, err
}

func (m *catalogModel) publish(edition uint64) {
	entry := m.sign(0, ownSigner, wire.KindEdition, edition)
	if _, err := m.write(entry); err != nil {
		m.recordFailure("%s: %v", writeRefused, err)
	}
	m.recordWrite(0, entry)
}

// resolveAt returns 0 for a timeout, or for a name without an edition.
func (m *catalogModel) resolveAt(h *host) (edition uint64, duration time.Duration) {
	duration = m.runClient(h, h.getShard().list, func(t *task, state *clientShard) {
		if name, _ := m.resolve(t, state, 0); name.Entry != nil {
			edition = decodeTestStatement(name.Entry).Edition
		}
	})
	return edition, duration
}

func (m *catalogModel) addEntries(count int) {
	for ; count > 0; count -= maxWrittenStatementCount {
		var entries []wire.Statement
		for range min(count, maxWrittenStatementCount) {
			entries = append(entries, m.sign(subjectCount+int(m.nonce), ownSigner, wire.KindListed, 0))
		}
		if _, err := m.write(entries...); err != nil {
			m.recordFailure("%s: %v", writeRefused, err)
		}
	}
}

// list calls afterPage, if it is set, between two pages.
func (m *catalogModel) list(cursor []byte, afterPage func(*listing)) (statements [][]byte, next []byte, err error) {
	m.runClient(m.getLastHost(), m.mergeAllLists(), func(t *task, state *clientShard) {
		l, _, _ := newListing(state, wire.LogQuery{}, cursor)
		for duplicates := newDuplicateFilter(); err == nil && !l.isDone(); {
			var page []wire.Statement
			page, err = l.readPage(t)
			statements = append(statements, duplicates.selectNew(l.lastSource, page)...)
			if afterPage != nil {
				afterPage(l)
			}
		}
		next = l.encodeCursor(0)
	})
	return statements, next, err
}

func TestNameTakesOneRoundTripToResolveAndFourToPublishWithNineVotersDown(t *testing.T) {
	m := startCatalog(t, seatCount)
	m.stopHosts(m.hosts[:9])
	var outcome claimOutcome
	reserveDuration := m.runClient(m.getLastHost(), m.mergeAllLists(), func(t *task, state *clientShard) { outcome, _ = m.reserve(t, state, 0, ownSigner, 1) })
	writeDuration, err := m.write(m.sign(0, ownSigner, wire.KindEdition, 1))
	edition, resolveDuration := m.resolveAt(m.getLastHost())
	if !outcome.isGranted || err != nil || edition != 1 {
		t.Fatalf("reservation %+v, write error %v and edition %d, expected edition 1", outcome, err, edition)
	}
	if actual := []time.Duration{reserveDuration / roundTrip, writeDuration / roundTrip, resolveDuration / roundTrip}; !slices.Equal(actual, []time.Duration{2, 2, 1}) {
		t.Errorf("the reservation, the write and the resolution took %d round trips, expected 2, 2 and 1", actual)
	}
}

func TestShortListResolvesAndListsWithFourVotersDown(t *testing.T) {
	for voterCount := QuorumSize; voterCount < 2*QuorumSize; voterCount++ {
		m := startCatalog(t, voterCount)
		m.publish(1)
		m.stopHosts(m.hosts[:QuorumSize-1])
		edition, _ := m.resolveAt(m.getLastHost())
		if statements, _, err := m.list(nil, nil); edition != 1 || len(statements) != 1 {
			t.Errorf("%d voters give edition %d and %d entries (error: %v), expected 1 of each", voterCount, edition, len(statements), err)
		}
	}
}

func TestInterruptedPublicationDoesNotResolveWithoutAWriteQuorum(t *testing.T) {
	m := startCatalog(t, 8)
	m.publish(1)
	m.splitNetwork(m.hosts[:4])
	entry := m.sign(0, ownSigner, wire.KindEdition, 2)
	for _, h := range m.hosts[:4] {
		m.storeAt(h, m.mergeAllLists(), entry)
	}
	first, _ := m.resolveAt(m.hosts[0])
	if second, _ := m.resolveAt(m.hosts[7]); first != 0 || second != 1 {
		t.Errorf("the sides of a partition give the editions %d and %d, expected a timeout and 1", first, second)
	}
}

func TestListingTransfersEachEntryAboutOnce(t *testing.T) {
	const entryCount = 3000
	m := startCatalog(t, seatCount)
	m.addEntries(entryCount)
	// Every log gets another order, and another last entry.
	for _, h := range m.hosts {
		m.writePartially(h)
	}
	m.sentStatementCount = 0
	statements, _, err := m.list(nil, nil)
	if err != nil || len(statements) <= entryCount || m.sentStatementCount > entryCount+10*seatCount {
		t.Errorf("the listing has %d entries (error: %v), for which %d were sent, expected about %d", len(statements), err, m.sentStatementCount, entryCount)
	}
}

func TestListingRepeatsNothingWhenItsVotersFail(t *testing.T) {
	const entryCount = 3000
	m := startCatalog(t, seatCount)
	m.addEntries(entryCount)
	failureCount := 0
	statements, _, err := m.list(nil, func(l *listing) {
		if !l.isDone() {
			m.findHost(l.lastSource).isolatedUntil = m.now + time.Minute
			failureCount++
		}
	})
	distinct := make(map[string]bool)
	for _, data := range statements {
		distinct[string(data)] = true
	}
	if err != nil || len(statements) != entryCount || len(distinct) != entryCount || failureCount < 2 {
		t.Errorf("after %d failures, the listing has %d entries, %d of them distinct (error: %v), expected %d", failureCount, len(statements), len(distinct), err, entryCount)
	}
}

func TestCursorListsOnlyNewEntriesAfterEveryVoterIsReplaced(t *testing.T) {
	const entryCount = 2000
	m := startCatalog(t, 10)
	m.addEntries(entryCount)
	_, cursor, _ := m.list(nil, nil)
	originals := slices.Clone(m.hosts)
	m.sentStatementCount = 0
	for _, h := range originals {
		m.startHosts([]*host{m.addHost()}, false)
		m.addEntries(1)
		m.advanceTime(2 * probeInterval)
		m.startDrain(h)
		m.advanceTime(2 * probeInterval)
	}
	if m.sentStatementCount > 3*entryCount*len(originals) {
		t.Errorf("%d statements were sent to fill %d new logs of %d", m.sentStatementCount, len(originals), entryCount)
	}
	added, cursor, err := m.list(cursor, nil)
	if repeated, _, _ := m.list(cursor, nil); err != nil || len(added) != len(originals) || len(repeated) > 0 {
		t.Errorf("the cursors listed %d and then %d entries (error: %v), expected %d and 0", len(added), len(repeated), err, len(originals))
	}
}

func TestFollowerOfFiftyWritesASecondGetsFewEntriesTwice(t *testing.T) {
	for seed := range max(1, *seedCount/10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { followConcurrentWrites(t, seed) })
	}
}

func followConcurrentWrites(t *testing.T, seed uint64) {
	const entryCount = 1000
	m := startCatalog(t, seatCount)
	m.random = rand.New(rand.NewPCG(seed, 0))
	m.delays = []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 120 * time.Millisecond}
	for index := range entryCount {
		m.schedule(time.Duration(m.random.Int64N(int64(entryCount*time.Second/50))), func() {
			m.startOperation(func(t *task, state *clientShard) {
				_ = state.writeStatements(t, []wire.Statement{createStatement(index, ownSigner, wire.KindListed, 0, 0)}) // The listing shows a failure.
			})
		})
	}
	var cursor []byte
	listed, listedCount := make(map[string]bool), 0
	for range entryCount / 20 {
		m.advanceTime(time.Second / 2)
		statements, next, _ := m.list(cursor, nil)
		for _, data := range statements {
			listed[string(data)] = true
		}
		cursor, listedCount = next, listedCount+len(statements)
	}
	t.Logf("%d entries were listed for %d", listedCount, len(listed))
	if len(listed) != entryCount || listedCount > entryCount*3/2 {
		t.Errorf("%d entries were listed, %d of them distinct, expected %d", listedCount, len(listed), entryCount)
	}
}

func TestResolutionSkipsTheEditionsAfterACutoff(t *testing.T) {
	m := startCatalog(t, 7)
	for edition, signer := range []uint8{ownSigner, stolenSigner, stolenSigner, stolenSigner} {
		if _, err := m.write(m.sign(0, signer, wire.KindEdition, uint64(edition+1))); err != nil {
			t.Fatal(err)
		}
	}
	for cutoff, expected := range map[uint64]uint64{0: 1, 3: 3, 9: 4} {
		m.runClient(m.hosts[0], m.mergeAllLists(), func(task *task, state *clientShard) {
			name, err := state.readName(task, makeSubject(0), func(signer identity.PublicKey) (uint64, bool) { return cutoff, signer[0] == stolenSigner })
			if err != nil || decodeTestStatement(name.Entry).Edition != expected || name.LastEdition != 4 {
				t.Errorf("cutoff %d gives %+v (error: %v), expected edition %d of 4", cutoff, name, err, expected)
			}
		})
	}
}

func TestVotersRefuseStatementsBeyondTheirRulesAtOnce(t *testing.T) {
	m := startCatalog(t, 7)
	m.publish(maxEditionJump)
	m.revokedSigner = identity.PublicKey{stolenSigner}
	const fullSigner = 3
	if _, err := m.write(createStatement(1, fullSigner, wire.KindListed, 0, 0)); err != nil {
		t.Fatal(err)
	}
	for _, h := range m.hosts {
		log := h.getShard().log
		log.signerCosts[log.signerIndexes[identity.PublicKey{fullSigner}]] = maxSignerCost
	}
	for refusal, statement := range map[wire.StatementRefusal]wire.Statement{
		wire.RefusalRevoked:     createStatement(0, stolenSigner, wire.KindEdition, 1, 0),
		wire.RefusalUntrusted:   decodeTestStatement(encodeCompletion(0, 1)),
		wire.RefusalEditionJump: createStatement(0, ownSigner, wire.KindReservation, 2*maxEditionJump+1, 0),
		wire.RefusalSignerLimit: createStatement(1, fullSigner, wire.KindListed, 0, 1),
	} {
		if duration, err := m.write(statement); !errors.Is(err, refusalErrors[refusal]) || duration >= 2*roundTrip {
			t.Errorf("error %q after %v, expected %q after one round trip", err, duration, refusalErrors[refusal])
		}
	}
	m.publish(2 * maxEditionJump) // The other signers are not affected.
}

func TestEntryThatOneVoterGotBeforeARevocationResolves(t *testing.T) {
	m := startCatalog(t, 2*QuorumSize-1)
	m.stopHosts(m.hosts[QuorumSize:])
	m.storeAt(m.hosts[0], m.mergeAllLists(), m.sign(0, stolenSigner, wire.KindEdition, 1))
	m.revokedSigner = identity.PublicKey{stolenSigner}
	if edition, duration := m.resolveAt(m.hosts[1]); edition != 1 || duration > maxTickInterval {
		t.Errorf("edition %d after %v, expected 1 within %v", edition, duration, maxTickInterval)
	}
}

func TestVoterThatMissedAWriteCatchesUpWithoutARestart(t *testing.T) {
	m := startCatalog(t, seatCount)
	m.hosts[0].isolatedUntil = m.now + time.Second
	m.publish(1)
	m.advanceTime(2 * probeInterval)
	if count := m.hosts[0].getShard().log.getCount(); count != 1 {
		t.Errorf("the voter has %d statements, expected 1", count)
	}
}

func TestVoterWithADamagedLogCopiesItAgain(t *testing.T) {
	m := startCatalog(t, 7)
	m.addEntries(100)
	damaged := m.hosts[0]
	damaged.process.applyEvent(damaged.getShard().discardDamagedLog)
	if answer := damaged.getShard().createAnswer(); isDerivedMerged(answer) || !hasLostMarks(answer) {
		t.Errorf("the voter answers %+v, expected a gap", answer)
	}
	m.advanceTime(probeInterval)
	m.startHosts(m.hosts[:1], false)
	if state := damaged.getShard(); state.log.getHead() != m.hosts[1].getShard().log.getHead() || !state.isMerged {
		t.Errorf("the voter has %d statements, and merged: %t; expected 100", state.log.getCount(), state.isMerged)
	}
}

// startEarlierVoters returns voters whose list is of the release before statements, and whose chunks have one edition.
func startEarlierVoters(t *testing.T) *catalogModel {
	c := newChecker(0, seatCount, QuorumSize)
	t.Cleanup(c.stopAll)
	m := newCatalogModel(c)
	m.isRebooted = func() bool { return false }
	for _, h := range m.hosts {
		h.ignoresStatements = true
	}
	m.startHosts(m.hosts, false)
	first := newList(listContents{Epoch: foundingEpoch, IsComplete: true}).addSeats(listPeers(m.hosts), foundingEpoch)
	for _, h := range m.hosts {
		h.process.applyEvent(func() { h.getShard().adoptList(first) })
	}
	m.expectAvailable()
	m.recordWrite(0, m.sign(0, ownSigner, wire.KindEdition, 1))
	return m
}

func TestImportFollowsTheLastWriteQuorumOfTheEarlierRelease(t *testing.T) {
	m := startEarlierVoters(t)
	for index, h := range m.hosts {
		m.stopHost(h)
		m.upgradeJournal(h)
		m.startHost(h, false)
		edition, duration := m.resolveAt(h)
		if isExpected := len(m.hosts)-1-index < QuorumSize; (edition == 1) != isExpected || m.failure != nil {
			t.Fatalf("with %d upgraded voters, edition %d after %v, expected an edition: %t (%v)", index+1, edition, duration, isExpected, m.failure)
		}
	}
	if m.counts["rebuilds"] != 1 {
		t.Errorf("%d rebuilds, expected 1", m.counts["rebuilds"])
	}
}

func TestEarlierReleaseGetsNoDenialAndNoProofOfAListing(t *testing.T) {
	state := startFiveVoters(t).hosts[0].getShard()
	for _, query := range []*uint64{nil, new(uint64(1 << 40))} {
		state.handleRequest(caller{isClient: true}, wire.ShardRequest{ListDigest: state.list.digest, Query: query}, func(answer *wire.ShardAnswer) {
			if answer != nil && (query == nil || isDerivedMerged(answer)) {
				t.Errorf("query %v got %+v, which counts in a quorum", query, answer)
			}
		})
	}
}

func TestRepairRebuildsOnlyAfterALoss(t *testing.T) {
	for lostCount, expectedRebuildCount := range map[int]int{QuorumSize: 0, seatCount: 1} {
		m := startCatalog(t, 2*seatCount)
		m.publish(1)
		m.stopHosts(m.listHosts(func(h *host) bool { return h.getShard().isVoter() })[:lostCount])
		m.bootstrapHosts = m.listHosts((*host).isRunning)[:1]
		m.startRepair()
		m.advanceTime(time.Minute)
		if edition, _ := m.resolveAt(m.getLastHost()); edition != 1 || m.counts["rebuilds"] != expectedRebuildCount {
			t.Errorf("after the loss of %d voters, edition %d and %d rebuilds, expected 1 and %d", lostCount, edition, m.counts["rebuilds"], expectedRebuildCount)
		}
	}
}

type diskImage struct{ journal, log []byte }

func copyDisks(hosts []*host) map[*host]diskImage {
	images := make(map[*host]diskImage)
	for _, h := range hosts {
		images[h] = diskImage{h.disk, h.logDisk}
	}
	return images
}

func (m *catalogModel) restoreDisks(images map[*host]diskImage) {
	for _, h := range m.listHosts(func(h *host) bool { return images[h].journal != nil }) {
		m.stopHost(h)
		h.disk, h.logDisk = images[h].journal, images[h].log
		m.startHost(h, false)
	}
}

// cutClientOff leaves client with links to the reachable hosts only.
func (m *catalogModel) cutClientOff(client *host, reachable []*host) {
	m.cutLinks = make(map[[2]*host]bool)
	for _, h := range m.hosts {
		m.cutLinks[[2]*host{client, h}] = !slices.Contains(reachable, h)
	}
}

// runRestorationDuringARound gives edition 2 to the first of 11 voters, restores that one, and lets it catch up
// before the other 10 get the edition. The round of operation gets an answer with the edition from each.
func runRestorationDuringARound(m *catalogModel, operation func(*task, *clientShard, wire.Statement)) {
	m.publish(1)
	m.advanceTime(probeInterval - m.now%probeInterval + time.Second) // No probe spreads the edition.
	client, entry, l := m.addHost(), m.sign(0, ownSigner, wire.KindEdition, 2), m.mergeAllLists()
	images := copyDisks(m.hosts[:1])
	m.storeAt(m.hosts[0], l, entry)
	m.advanceTime(time.Second)
	m.timeouts = []time.Duration{5 * time.Second}
	m.cutClientOff(client, m.hosts[:11])
	m.extraDelays = make(map[[2]*host]time.Duration)
	for _, h := range m.hosts[1:11] {
		m.extraDelays[[2]*host{client, h}] = 3 * time.Second
	}
	m.startClient(client, func(p *process, t *task) {
		state := newClient(&p.machine, 1, nil).shards[0]
		state.list = l
		operation(t, state, entry)
	})
	m.advanceTime(2 * roundTrip)
	m.restoreDisks(images)
	m.advanceTime(2 * time.Second)
	for _, h := range m.hosts[1:11] {
		m.storeAt(h, l, entry)
	}
	clear(m.extraDelays)
	for range 100 {
		m.advanceTime(faultInterval)
		m.checkHolders(entry, 11)
	}
}

// checkHolders requires that entry is on expectedCount voters if it was acknowledged or returned.
func (m *catalogModel) checkHolders(entry wire.Statement, expectedCount int) {
	holders := m.listHosts(func(h *host) bool { return h.isRunning() && h.getShard().log.contains(&entry) })
	if m.minEditions[0] >= entry.Edition && len(holders) < expectedCount {
		m.recordFailure("%s: %d voters have edition %d, expected %d", missingEntry, len(holders), entry.Edition, expectedCount)
	}
}

var statementScripts = map[string]func(*catalogModel){
	"restoration_during_write": func(m *catalogModel) {
		runRestorationDuringARound(m, func(t *task, state *clientShard, entry wire.Statement) {
			if state.writeStatements(t, []wire.Statement{entry}) == nil {
				m.recordWrite(0, entry)
			}
		})
	},
	"restoration_during_read": func(m *catalogModel) {
		runRestorationDuringARound(m, func(t *task, state *clientShard, _ wire.Statement) { _, _ = m.resolve(t, state, 0) }) // resolve records the result.
	},
	// 4 voters that were replaced get the disks from before that, and join 4 that were down meanwhile.
	"restored_former_voters": func(m *catalogModel) {
		m.publish(1)
		oldList, outdated := m.mergeAllLists(), slices.Clone(m.hosts[:8])
		images := copyDisks(outdated[:4])
		for _, h := range outdated[:4] {
			m.startDrain(h)
			m.advanceTime(2 * probeInterval)
		}
		m.stopHosts(outdated[4:])
		m.startHosts([]*host{m.addHost(), m.addHost(), m.addHost(), m.addHost()}, false)
		m.advanceTime(2 * probeInterval)
		m.publish(2)
		m.splitNetwork(outdated)
		m.restoreDisks(images)
		m.startHosts(outdated[4:], false)
		m.resolveAt(outdated[0])
		m.runClient(outdated[0], oldList, func(t *task, state *clientShard) {
			if entry := m.sign(0, ownSigner, wire.KindEdition, 3); state.writeStatements(t, []wire.Statement{entry}) == nil {
				m.recordWrite(0, entry)
			}
		})
		if edition, _ := m.resolveAt(m.getLastHost()); edition == 0 {
			m.recordFailure("%s: the name times out among the present voters", deadlock)
		}
	},
	// 11 voters have the edition. They lose only their files of statements, and their checkpoints show it.
	"deleted_logs": func(m *catalogModel) {
		m.isRebooted = func() bool { return false }
		m.stopHosts(m.hosts[11:])
		m.publish(1)
		m.advanceTime(time.Second)
		m.stopHosts(m.hosts)
		for _, h := range m.hosts {
			h.logDisk = nil
		}
		m.startHosts(m.hosts, false)
		m.resolveAt(m.hosts[0])
	},
	// Every voter is lost, and those of the repair's list are asked before their rebuild.
	"read_before_rebuild": func(m *catalogModel) {
		m.publish(1)
		m.stopHosts(m.hosts)
		for range QuorumSize {
			m.addHost()
		}
		m.bootstrapHosts = m.hosts[seatCount:]
		m.startHosts(m.bootstrapHosts, false)
		m.startRepair()
		for range 1000 {
			m.advanceTime(roundTrip)
			m.checkWorstReader()
		}
		if edition, _ := m.resolveAt(m.getLastHost()); edition == 0 {
			m.recordFailure("%s: the name times out after the repair", deadlock)
		}
	},
	// The two voters of a listing's quorum that have the last entry get old disks, and another entry in its stead.
	"restoration_during_listing": func(m *catalogModel) {
		m.addEntries(1000)
		m.advanceTime(time.Second)
		holders := m.hosts[9:11]
		images, entry := copyDisks(holders), m.sign(0, ownSigner, wire.KindEdition, 1)
		for _, h := range m.hosts[:11] {
			m.storeAt(h, m.mergeAllLists(), entry)
		}
		m.splitNetwork(m.hosts[9:])
		statements, _, err := m.list(nil, func(*listing) {
			m.schedule(0, func() {
				m.restoreDisks(images)
				clear(images)
				for _, h := range holders {
					m.storeAt(h, m.mergeAllLists(), createStatement(9, ownSigner, wire.KindListed, 0, 0))
				}
			})
		})
		if err == nil && !slices.ContainsFunc(statements, func(data []byte) bool { return hashStatement(data) == entry.ID }) {
			m.recordFailure("%s: a listing lacks the last entry", missingEntry)
		}
	},
}

func TestScriptedStatementFaults(t *testing.T) {
	for name, run := range statementScripts {
		t.Run(name, func(t *testing.T) {
			c := newChecker(0, seatCount, QuorumSize)
			defer c.stopAll()
			c.startHosts(c.hosts, true)
			c.expectAvailable()
			if run(newCatalogModel(c)); c.failure != nil {
				t.Errorf("script %s: %v", name, c.failure)
			}
		})
	}
}

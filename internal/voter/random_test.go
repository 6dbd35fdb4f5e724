package voter

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seedCount = flag.Uint64("seeds", 20, "number of seeds of TestRandomFaults")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
)

// runSeed mostly uses small quorums, which reach rare interleavings sooner.
func runSeed(seed uint64) *randomRun {
	size := []struct{ hostCount, quorumSize int }{{5, 2}, {5, 2}, {5, 2}, {5, 2}, {6, 2}, {6, 2}, {7, 3}, {5, 5}, {7, 5}, {10, 5}}[seed%10]
	r := newRandomRun(seed, size.hostCount, size.quorumSize)
	defer r.stopAll()
	if r.runFaults(); r.failure == nil {
		r.heal()
		r.checkRecovery()
	}
	return r
}

// heal ends all faults. Stopped nodes stay stopped, and new nodes keep quorumSize nodes running.
func (r *randomRun) heal() {
	r.isHealed = true
	r.cutLinks = nil
	r.delays = []time.Duration{20 * time.Millisecond}
	r.timeouts = []time.Duration{5 * time.Second}
	r.maxClientDelay = 0
	r.lossRatio = 0
	r.setExpiryTimeout(noExpiry)
	for _, h := range r.hosts {
		r.startNextHost(nil)
		r.upgradeHost(h)
		h.role = RoleEligible
		h.isolatedUntil = 0
		h.diskFullUntil = 0
	}
	for len(r.listHosts((*host).isRunning)) < r.quorumSize {
		h := r.addHost()
		r.histories[h] = &hostHistory{list: noList, proposal: noList}
		r.startHost(h, false)
	}
	r.advanceTime(2 * time.Minute)
}

// checkRecovery requires a write without any expiry, and then a read and a not-found. It runs a
// repair only if they fail, and only for a documented reason.
func (r *randomRun) checkRecovery() {
	if r.predictRound(r.mergeAllLists()).countAnswers(isOpen) >= r.quorumSize && !r.waitUntilAvailable("writes") {
		r.recordFailure("write refused, although %d voters are open", r.quorumSize)
	}
	r.setExpiryTimeout(time.Second)
	if r.waitUntilAvailable("writes", "reads", "not_found") {
		return
	}
	reason := r.getRepairReason()
	if reason == "" {
		r.recordFailure("deadlock: the shard is unavailable for no documented reason")
		return
	}
	r.counts["seeds_repaired_for_"+reason]++
	r.bootstrapHosts = r.listHosts((*host).isRunning) // The operator updates the network file of the clients.
	for _, h := range r.hosts {
		h.isOldBuild = false // The operator stops the outdated nodes.
	}
	r.startRepair()
	if !r.waitUntilAvailable("writes", "reads", "not_found") {
		r.recordFailure("deadlock: the shard is unavailable after a repair for %s", reason)
	}
}

func (r *randomRun) getRepairReason() string {
	l := r.mergeAllLists()
	probe := r.predictRound(l)
	founderCount := len(r.listHosts(func(h *host) bool { return h.isRunning() && h.process.member.mayFound() }))
	bootstrapCount := len(r.listHosts(func(h *host) bool { return h.isRunning() && slices.Contains(r.bootstrapHosts, h) }))
	switch {
	case l == noList && (founderCount == 0 || 2*bootstrapCount <= len(r.bootstrapHosts)):
		return "founding"
	case l.isOfUpgrade():
		return "upgrade"
	case l.Epoch > upgradeEpoch && !l.IsComplete && r.counts["unfinished_repairs"] > 0:
		return "interrupted_repair"
	case len(r.listHosts(func(h *host) bool { return h.isRunning() && h.getShard().isPreempted })) > 0 && r.counts["unfinished_repairs"] > 0:
		return "interrupted_repair"
	case probe.countUnresponsive(seatLeft) > 0 && probe.countAnswers(isOpen) < r.quorumSize:
		return "writes"
	case probe.countUnresponsive(seatExpired) >= r.quorumSize || r.hasDiskFaults && probe.hasGapQuorum():
		return "not_found"
	}
	return ""
}

// runSeeds calls run concurrently with each seed that the flags select, until one fails.
func runSeeds(t *testing.T, run func(seed uint64) error) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The live heap is small, so collections would dominate.
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			if err := run(seed); err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		t.Fatal(err)
	}
}

// runCountedSeeds is runSeeds that logs the sums of the counts of all runs.
func runCountedSeeds(t *testing.T, run func(seed uint64) *randomRun) {
	var mu sync.Mutex
	totals := make(map[string]int)
	runSeeds(t, func(seed uint64) error {
		r := run(seed)
		mu.Lock()
		defer mu.Unlock()
		for name, count := range r.counts {
			totals[name] += count
		}
		return r.failure
	})
	t.Logf("%d seeds: %v", *seedCount, totals)
}

func TestRandomFaults(t *testing.T) { runCountedSeeds(t, runSeed) }

func (c *checker) describeHosts() (text string) {
	for _, h := range c.listHosts(func(h *host) bool { return h.isRunning() && h.getShard().isVoter() }) {
		s := h.getShard()
		text += fmt.Sprintf("%.4s: open %t, merged %t, epoch %x, generation %d, complete %t, seats",
			h.Key, s.hasJoined(), s.isMerged, s.list.Epoch, s.list.Generation, s.list.IsComplete)
		for _, listed := range s.list.Seats {
			text += fmt.Sprintf(" %.4s/%d", listed.Key, listed.State)
		}
		text += "\n"
	}
	return text
}

func TestSeedReproducesItsRun(t *testing.T) {
	for seed := range uint64(5) {
		first, second := runSeed(seed), runSeed(seed)
		if first.eventCount != second.eventCount || !maps.Equal(first.counts, second.counts) || first.random.Uint64() != second.random.Uint64() {
			t.Errorf("seed %d gave %d events and %v, then %d and %v", seed, first.eventCount, first.counts, second.eventCount, second.counts)
		}
	}
}

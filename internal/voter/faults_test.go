package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	faultInterval  = 100 * time.Millisecond
	faultStepCount = 600
)

// randomRun injects random faults within the assumptions of docs/not-found.md.
type randomRun struct {
	*checker
	faults                   []fault
	isUpgrade, hasDiskFaults bool
	isHealed                 bool
	// isolationRatio of the nodes are isolated just after they have joined or changed the list.
	isolationRatio float64
	// replaceLog, if set, gives a host that loses its disk an old file of statements.
	replaceLog func(*host)

	founders, unstarted, upgradable []*host
	histories                       map[*host]*hostHistory
	repairs                         []*process
	unconfirmedRepair               *process
	seats                           map[seatID]*seatHistory
}

type fault struct {
	probability float64
	inject      func(*host)
}

type seatID struct {
	key   identity.PublicKey
	nonce uint64
}

// seatHistory has the states that any node has ever given a seat.
type seatHistory struct {
	epoch                                   uint64
	isOpened, isExpired, hasLeft, isRemoved bool
}

type hostHistory struct {
	list, proposal *list
	openNonce      uint64
	diskSnapshots  [][]byte
	// lostList is set while the host has not recovered from an old or empty disk. It is what the network knew then.
	lostList *list
	// overlappingTasks were running when the host recovered, and may have one of its earlier answers.
	overlappingTasks []*task
	hasLostDisk      bool
}

func newRandomRun(seed uint64, hostCount, quorumSize int) *randomRun {
	r := &randomRun{checker: newChecker(seed, hostCount, quorumSize), histories: make(map[*host]*hostHistory), seats: make(map[seatID]*seatHistory)}
	random := r.random
	r.afterEvent = r.observeHost
	r.isUpgrade = random.Float64() < 0.15
	r.hasDiskFaults = random.Float64() < 0.65
	r.isolationRatio = chooseOne(random, 0, 0.1, 0.4)
	r.seatCount = chooseOne(random, quorumSize+1, hostCount, hostCount)
	r.founders = r.hosts[:chooseOne(random, quorumSize, hostCount)]
	r.bootstrapHosts = r.hosts[:1+random.IntN(maxBootstrapCount)]
	r.upgradable = shuffleCopy(random, r.hosts)[:max(quorumSize, (6*hostCount+5)/10)]
	if !r.hasDiskFaults {
		r.expiryTimeout = chooseOne(random, noExpiry, time.Millisecond, 2*time.Second)
	}
	r.chooseFaults()
	for _, h := range r.hosts {
		r.histories[h] = &hostHistory{list: noList, proposal: noList, diskSnapshots: [][]byte{nil}}
		h.AlwaysOn = random.IntN(3) == 0
		h.diskDelay = time.Duration(chooseOne(random, 5, 5, 50, 400)) * time.Millisecond
		h.isOldBuild = r.isUpgrade
		h.isLegacyDisk = r.isUpgrade
		if !r.isUpgrade && random.Float64() < 0.3 {
			r.startHost(h, false)
		}
	}
	if !r.isUpgrade {
		r.unstarted = shuffleCopy(random, r.hosts)
	}
	return r
}

func (r *randomRun) chooseFaults() {
	addFault := func(inject func(*host), probabilities ...float64) {
		r.faults = append(r.faults, fault{probability: chooseOne(r.random, probabilities...), inject: inject})
	}
	r.maxClientDelay = 2 * time.Second
	// The other runs have few faults, so that many changes of the list complete.
	if r.random.Float64() < 0.6 {
		const ms = time.Millisecond
		r.delays = chooseOne(r.random, r.delays, r.delays, []time.Duration{20 * ms, 50 * ms, 200 * ms}, []time.Duration{10 * ms, 10 * ms, 10 * ms, 100 * ms, 1500 * ms})
		r.lossRatio = chooseOne(r.random, 0, 0, 0.01, 0.2)
		addFault(r.cutRandomLinks, 0, 0.001, 0.005, 0.02, 0.1)
		if r.faults[0].probability > 0 {
			r.cutRandomLinks(nil)
		}
		addFault(func(h *host) { h.pausedUntil = r.chooseEndTime() }, 0, 0, 0.01)
		addFault(func(h *host) { h.diskFullUntil = r.chooseEndTime() }, 0, 0, 0.01)
		addFault(r.restartHosts, 0, 0.03, 0.2)
		addFault(r.drainHost, 0, 0, 0.02)
		addFault(r.crashHost, 0, 0, 0, 0.01)
		addFault(func(*host) { r.repairs = append(r.repairs, r.startRepair()) }, 0, 0, 0, 0.005)
	}
	if r.random.IntN(4) > 0 {
		r.timeouts = []time.Duration{3*slices.Max(r.delays) + 100*time.Millisecond, 3*slices.Max(r.delays) + 500*time.Millisecond}
	}
	addFault(r.startMaintenance, 0.05, 0.3, 1)
	addFault(r.startNextHost, 0.03, 1, 1, 1)
	addFault(func(h *host) { h.isolatedUntil = r.chooseEndTime() }, 0, 0.01, 0.03)
	addFault(r.changeRoles, 0.01, 0.05, 0.15)
	addFault(r.returnHost, 0, 0.02)
	addFault(r.upgradeHost, 0.1)
	addFault(r.expireWrongly, 0, 0.03, 0.1)
	addFault(r.interruptRepair, 0, 0.1)
	addFault(func(*host) { r.startWrite() }, 0.02, 0.2)
	addFault(func(*host) { r.startRead(r.random.IntN(4) > 0) }, 0.02, 0.2)
	addFault(func(h *host) { r.runWorstWriter(r.histories[h].list) }, 0.02, 0.5)
	if r.hasDiskFaults {
		addFault(func(h *host) { r.histories[h].diskSnapshots = append(r.histories[h].diskSnapshots, h.disk) }, 0.2)
		addFault(r.restoreOldDisk, 0.02, 0.2, 1)
		addFault(func(h *host) { r.replaceDisk(h, nil, false) }, 0, 0.05)
	}
	if r.isUpgrade {
		addFault(r.saveWithOldBuild, 0.05)
		addFault(r.foundAsEarlierRelease, 0, 0.2, 0.2)
	}
}

func (r *randomRun) runFaults() {
	for step := 0; step < faultStepCount && r.failure == nil; step++ {
		for _, f := range r.faults {
			if r.random.Float64() < f.probability {
				f.inject(chooseOne(r.random, r.hosts...))
			}
		}
		r.advanceTime(faultInterval)
		r.checkWorstReader()
	}
}

func (r *randomRun) chooseEndTime() time.Duration {
	return r.now + time.Duration(chooseOne(r.random, 1, 3, 10, 30))*time.Second
}

// cutRandomLinks makes two sides, a third that reaches both, and sometimes further one-way cuts.
func (r *randomRun) cutRandomLinks(*host) {
	sideChoices := chooseOne(r.random, []int{0}, []int{0, 0, 0, 0, 1}, []int{0, 1}, []int{0, 0, 1, 1, 2})
	cutRatio := chooseOne(r.random, 0, 0, 0.3)
	sides := make(map[*host]int)
	for _, h := range r.hosts {
		sides[h] = chooseOne(r.random, sideChoices...)
	}
	r.cutLinks = make(map[[2]*host]bool)
	for _, source := range r.hosts {
		for _, target := range r.hosts {
			r.cutLinks[[2]*host{source, target}] = sides[source]+sides[target] == 1 || r.random.Float64() < cutRatio
		}
	}
}

func (r *randomRun) startNextHost(*host) {
	if len(r.unstarted) > 0 {
		h := r.unstarted[0]
		r.unstarted = r.unstarted[1:]
		r.startHost(h, slices.Contains(r.founders, h))
		h.process.syncNow() // The operator leaves the flag out only after the node has run.
	}
}

// startMaintenance ignores the timers and the choice of the leader, on which safety must not depend.
func (r *randomRun) startMaintenance(h *host) {
	if !h.isRunning() {
		return
	}
	state := h.getShard()
	h.process.applyEvent(func() {
		clear(state.declined)
		if state.isVoter() && !state.member.maintaining.isRunning() {
			operations := []func(*task){state.recruit, func(t *task) { state.maintainList(t, tick{isPeriodic: true}) }}
			if slices.ContainsFunc(state.list.Seats, seat.isClosed) {
				operations = append(operations, state.compact)
			}
			if slices.ContainsFunc(state.list.Seats, seat.isRetiring) {
				operations = append(operations, state.retire)
			}
			state.member.maintaining = state.startTask(chooseOne(r.random, operations...))
		}
	})
}

// changeRoles sometimes changes two at once, so that their leaves overlap.
func (r *randomRun) changeRoles(first *host) {
	role := chooseOne(r.random, RoleEligible, RoleEligible, RoleIneligible)
	for _, h := range []*host{first, chooseOne(r.random, first, chooseOne(r.random, r.hosts...))} {
		h.role = role
		if h.isRunning() {
			h.process.applyEvent(h.process.member.updateProfile)
		}
	}
}

func (r *randomRun) restartHosts(selected *host) {
	restartsAll := r.random.IntN(10) == 0
	for _, h := range r.listHosts(func(h *host) bool { return h.isRunning() && (restartsAll || h == selected) }) {
		r.startHost(h, false)
	}
}

func (r *randomRun) crashHost(h *host) {
	if !slices.Contains(r.unstarted, h) {
		r.stopHost(h)
	}
}

func (r *randomRun) drainHost(h *host) {
	if p := h.process; p != nil {
		p.applyEvent(func() {
			p.startTask(func(t *task) {
				if p.member.leaveSeats(t, p.now+20*time.Second) == 0 && !t.isCanceled {
					r.counts["drains"]++
					r.schedule(0, func() {
						if !r.isHealed {
							r.crashHost(h)
						}
					})
				}
			})
		})
	}
}

func (r *randomRun) returnHost(h *host) {
	if !h.isRunning() && !h.isOldBuild && !slices.Contains(r.unstarted, h) && (len(r.repairs) == 0 && !r.hasDiskFaults || r.markSuspect(h)) {
		r.startHost(h, false)
	}
}

func (r *randomRun) upgradeHost(h *host) {
	if h.isOldBuild && slices.Contains(r.upgradable, h) && (len(r.repairs) == 0 || r.markSuspect(h)) {
		r.startHost(h, false)
	}
}

func (r *randomRun) restoreOldDisk(h *host) {
	snapshots := r.histories[h].diskSnapshots
	r.replaceDisk(h, chooseOne(r.random, snapshots[max(0, len(snapshots)-chooseOne(r.random, 1, 3, 1000)):]...), h.isLegacyDisk)
}

func (r *randomRun) replaceDisk(h *host, contents []byte, isLegacy bool) {
	// A founder that loses its disk before founding usually ends the run early.
	isSkipped := r.counts["joined_seats"] == 0 && r.random.IntN(100) > 0
	if isSkipped || h.isOldBuild || slices.Contains(r.unstarted, h) || !r.markSuspect(h) {
		return
	}
	r.stopHost(h)
	h.disk = contents
	if r.replaceLog != nil {
		r.replaceLog(h)
	}
	h.isLegacyDisk = isLegacy
	r.histories[h].hasLostDisk = true
	r.counts["disk_faults"]++
	r.startHost(h, !r.isUpgrade && slices.Contains(r.founders, h) && r.random.IntN(2) == 0)
}

// expireWrongly makes h close the seats of any voter, as a wrong clock could.
func (r *randomRun) expireWrongly(h *host) {
	target := chooseOne(r.random, r.hosts...)
	if !h.isRunning() || !h.getShard().list.hasSeat(target.Key, seat.isActive) || r.hasDiskFaults && r.countSuspects(target) >= r.quorumSize {
		return
	}
	h.expireVoter(target)
	r.observeHost(h)
	if r.random.IntN(2) == 0 {
		target.isolatedUntil = r.chooseEndTime()
	}
}

func (r *randomRun) interruptRepair(*host) {
	if len(r.repairs) > 0 {
		r.repairs[len(r.repairs)-1].stop()
	}
}

func (r *randomRun) saveWithOldBuild(*host) {
	if len(r.repairs) == 0 && r.unconfirmedRepair == nil {
		index := r.allocateKey()
		r.savedKeys = append(r.savedKeys, index)
		r.unmarkedKeys = append(r.unmarkedKeys, index)
	}
}

// foundAsEarlierRelease creates the incomplete list with which earlier releases took over the first release's data.
func (r *randomRun) foundAsEarlierRelease(h *host) {
	running := r.listHosts((*host).isRunning)
	if h.isRunning() && len(running) >= r.quorumSize && len(r.repairs) == 0 && r.unconfirmedRepair == nil && r.foundingPermit.Spend() {
		first := newList(listContents{Epoch: upgradeEpoch}).addSeats(listPeers(running), upgradeEpoch)
		h.process.applyEvent(func() { h.process.startTask(func(t *task) { h.getShard().commitList(t, first) }) })
	}
}

package voter

import (
	"io"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// probeInterval is how often a voter asks all others, and a storage node one random peer.
	probeInterval = 32 * time.Second
	// maxTickInterval bounds the delay until a node acts on a change of its role or its peers.
	maxTickInterval = 2 * time.Second
	// maxUrgentDelay is how long maintenance waits for CPU time while the readiness of a node depends on it.
	maxUrgentDelay = time.Second
)

// Role says whether a storage node is to have seats.
type Role uint8

// Roles.
const (
	// RoleUndetermined keeps the node's seats, and takes no new one.
	RoleUndetermined Role = iota
	RoleEligible
	// RoleIneligible gives up the node's seats.
	RoleIneligible
	// RoleDuplicate is that of a node whose key another process uses too. It is neither open nor merged.
	RoleDuplicate
	// RoleDraining is RoleIneligible for a node that stays reachable, and so can wait for its merge.
	RoleDraining
)

// profile is the state of a storage node outside this package.
type profile struct {
	peer
	role Role
	// hasData means that the node has chunks or provider records.
	hasData bool
}

// member is the part of a storage node that keeps all lists, and votes in the shards that list it.
type member struct {
	*machine
	getProfile func() profile
	// expiryTimeout is how long a voter has to be unresponsive before its seat is closed.
	expiryTimeout time.Duration
	// retirementDelay is the same for its part in majorities.
	retirementDelay time.Duration
	// certificateDelay is how long a list has to be unchanged before this node collects its first certificate.
	certificateDelay time.Duration

	// bootID tells the answers of this process from those of its predecessors.
	bootID        uint32
	shards        []*shard
	origin        origin
	journal       journal
	nextWriteTime time.Duration
	// profile is the result of getProfile at the last tick.
	profile profile
	// changeTime is when a list or the profile last changed. Retries back off from it.
	changeTime time.Duration
	// leaveCount is the number of calls of leaveSeats in progress.
	leaveCount                       int
	isCaughtUp                       bool
	founding                         foundingState
	maintaining, gossiping, alerting *task
	nextExchangeTime                 time.Duration
	// isTurnPending means that a call of requestTurn is in progress.
	isTurnPending bool
	// alertTargets get this node's alerts until nextAlertSampleTime.
	alertTargets        []peer
	nextAlertSampleTime time.Duration
}

// restore creates the shards from the contents of the journal. The caller then starts runTicks.
func (m *member) restore(shardCount int, contents *io.SectionReader, flags origin) (ignoredSize int) {
	for index := range shardCount {
		s := &shard{member: m, proposal: noList, declined: make(map[identity.PublicKey]bool), budgets: make(map[identity.PublicKey]*changeBudget)}
		s.replica = replica{machine: m.machine, index: uint8(index), list: noList, sendsLists: true, observer: s}
		s.log = newStatementLog()
		m.shards = append(m.shards, s)
	}
	ignoredSize = m.replayJournal(contents)
	m.origin.IsFounder = m.origin.IsFounder || flags.IsFounder
	m.origin.IsUpgraded = m.origin.IsUpgraded || flags.IsUpgraded
	m.journal.needsSnapshot = true
	m.bootID = m.random.Uint32()
	return ignoredSize
}

// tick says which work is due. All shards get the same ticks, so that their requests share calls.
type tick struct {
	// isPeriodic is set once in probeInterval. isRetry is set more often after a change.
	isPeriodic, isRetry bool
}

func (m *member) runTicks(t *task) {
	var nextProbeTime, nextRetryTime, lastChangeTime time.Duration
	// pending collects the ticks that pass while maintenance runs.
	var pending tick
	for !t.isCanceled {
		m.updateProfile()
		isRetry := m.now >= nextRetryTime || m.changeTime != lastChangeTime
		pending.isRetry = pending.isRetry || isRetry
		pending.isPeriodic = pending.isPeriodic || m.now >= nextProbeTime
		nextProbeTime = m.now.Truncate(probeInterval) + probeInterval
		lastChangeTime = m.changeTime
		if isRetry {
			nextRetryTime = m.getRetryTime(m.changeTime, probeInterval)
		}

		m.isCaughtUp = m.isCaughtUp || !slices.ContainsFunc(m.shards, (*shard).isCatchingUp)
		if isRetry && m.lacksList() {
			m.startFounding()
		}
		for _, s := range m.shards {
			s.startSeatTasks(isRetry)
			if !m.isCaughtUp {
				s.introduceToVoters()
			}
		}
		if !m.maintaining.isRunning() {
			m.startMaintenance(pending)
			pending = tick{}
		} else if isRetry && !m.isCaughtUp {
			// A node without a seat catches up only by gossip, and maintenance can wait minutes for CPU time.
			m.exchangeLists(m.sampleGossipPeers())
		}

		t.waitUntil(m.getRetryTime(m.changeTime, maxTickInterval), func() bool { return m.changeTime != lastChangeTime })
		if m.changeTime != lastChangeTime {
			t.backOff(m.now) // Changes arrive in bursts.
		}
	}
}

// startMaintenance starts the work that no quorum waits for, once the node has CPU time for it. The
// shards start together, so that their requests share calls.
func (m *member) startMaintenance(due tick) {
	needsGossip := due.isPeriodic || due.isRetry && (!m.isCaughtUp || slices.ContainsFunc(m.shards, (*shard).isSuspended))
	if !needsGossip && !slices.ContainsFunc(m.shards, func(s *shard) bool { return s.mayBeOutdated || s.isCheckDue() || s.needsMaintenance(due) }) {
		return
	}
	// A restarted voter that cannot merge catches up only by a probe, so its first probe does not wait.
	needsFirstProbe := !m.isCaughtUp && slices.ContainsFunc(m.shards, func(s *shard) bool {
		return s.unresponsiveSince == nil && s.needsMaintenance(due)
	})
	m.maintaining = m.startTask(func(t *task) {
		if !m.waitForTurn(t, needsFirstProbe) {
			return
		}
		if needsGossip {
			m.startGossip()
		}
		selector := m.random.Int()
		m.startChecks(due.isPeriodic, selector)
		runForEach(t, m.shards, func(t *task, s *shard) {
			if s.needsMaintenance(due) {
				s.maintainList(t, due)
			} else if s.mayBeOutdated {
				s.refreshList(t, selector)
			}
		})
	})
}

// waitForTurn returns false if t is canceled. Urgent maintenance leaves its request pending for the next call, so
// that the throttle's queue does not grow.
func (m *member) waitForTurn(t *task, skipsThrottle bool) bool {
	if skipsThrottle || !m.isTurnPending {
		m.isTurnPending = true
		m.requestTurn(skipsThrottle, func() { m.isTurnPending = false })
	}
	for t.waitUntil(m.now+maxUrgentDelay, func() bool { return !m.isTurnPending }) {
		if !m.isTurnPending || slices.ContainsFunc(m.shards, (*shard).needsUrgentMaintenance) {
			return true
		}
	}
	return false
}

// sampleGossipPeers adds a node without a seat while this one catches up. Voters that return together
// would otherwise mostly ask each other, and learn late of a repair that has replaced them.
func (m *member) sampleGossipPeers() []peer {
	peers := m.samplePeers(1, acceptAnyPeer)
	if index := slices.IndexFunc(m.shards, (*shard).isVoter); index >= 0 && !m.isCaughtUp {
		peers = append(peers, m.samplePeers(1, func(p peer) bool {
			return !containsKey(peers, p.Key) && !m.shards[index].list.hasSeat(p.Key, seat.isListed)
		})...)
	}
	return peers
}

func (m *member) updateProfile() {
	current := m.getProfile()
	if m.leaveCount > 0 || current.role == RoleDraining {
		current.role = RoleIneligible
	}
	if current != m.profile {
		m.isCaughtUp = m.isCaughtUp && !m.becomesEligible(current)
		m.profile = current
		m.changeTime = m.now
	}
}

func (m *member) becomesEligible(next profile) bool {
	return m.profile.role == RoleUndetermined && next.role == RoleEligible
}

func (m *member) isEligible() bool { return m.profile.role == RoleEligible && !m.journal.hasFailed }

func (m *member) lacksList() bool {
	return slices.ContainsFunc(m.shards, func(s *shard) bool { return s.list == noList })
}

// exchangeLists returns one of the rounds, which share their calls. It does nothing and returns nil within
// listHedgeDelay of the last exchange, which may still be in progress.
func (m *member) exchangeLists(targets []peer) (started *round) {
	if m.now < m.nextExchangeTime || len(targets) == 0 {
		return nil
	}
	m.nextExchangeTime = m.now + listHedgeDelay
	for _, s := range m.shards {
		started = s.exchangeLists(targets)
	}
	return started
}

// startGossip exchanges the lists and conditions with a random peer, and with others while none has answered or one dissents.
// A node behind NAT gets no alert, and after a mass loss many peers in its routing table are gone.
func (m *member) startGossip() {
	latest := m.exchangeLists(m.sampleGossipPeers())
	if latest == nil {
		return
	}
	if m.gossiping != nil {
		m.gossiping.isCanceled = true
	}
	m.gossiping = m.startTask(func(t *task) {
		isSettled := func() bool {
			return latest == nil || len(latest.answers) > 0 && !slices.ContainsFunc(m.shards, (*shard).hasDissent)
		}
		for range maxGossipAttempts - 1 {
			if !t.waitUntil(m.now+conditionHedgeDelay, isSettled) || isSettled() {
				return
			}
			latest = m.exchangeLists(m.sampleGossipPeers())
		}
	})
}

// leaveSeats returns the number of shards that still need this node at deadline.
func (m *member) leaveSeats(t *task, deadline time.Duration) (remainingCount int) {
	m.leaveCount++
	defer func() { m.leaveCount-- }()
	m.updateProfile()
	m.changeTime = m.now
	countRemaining := func() (count int) {
		for _, s := range m.shards {
			if s.isVoter() && (!s.hasLeft() || s.isNeededForCompaction()) {
				count++
			}
		}
		return count
	}
	t.waitUntil(deadline, func() bool { return countRemaining() == 0 })
	return countRemaining()
}

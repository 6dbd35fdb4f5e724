package repair

import (
	"context"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// These bound the traffic that made-up holders can cause: in one tick, and in one update of the tracked holders.
	maxProbesPerState, maxUntrackedProbes = 96, 64
	// maxPresentProbes lets one base interval cover maxFrequentPeers.
	maxPresentProbes = maxFrequentPeers / 6
	// maxFirstProbes replaces maxProbesPerState for the co-holders of the previous run, so that a node
	// with 12,000 has probed them long before they count as absent.
	maxFirstProbes      = 2048
	maxConcurrentProbes = 32
	probeTimeout        = 20 * time.Second
	// maxNeighborIdleTime exceeds the interval at which neighbors or relays answer membership.
	maxNeighborIdleTime = time.Minute
)

// prober keeps the tracker's states current, and passes the answers of co-holders to the watcher.
type prober struct {
	*watcher
	table *provider.Table
	// getOwnContact and sleepWithJitter are those of Service.
	getOwnContact   func() wire.Contact
	sleepWithJitter func(context.Context, time.Duration) bool
	drawIndex       func(count int) int
}

// runProbes has one loop for each state, because a round can spend minutes on absent holders.
func (p *prober) runProbes(ctx context.Context) {
	p.trackHolders()
	firstProbeCount := len(p.index.listAll())
	var loops sync.WaitGroup
	repeat := func(interval time.Duration, runRound func()) {
		loops.Go(func() {
			for p.sleepWithJitter(ctx, interval) {
				if isConnected(p.endpoint) {
					runRound()
				}
			}
		})
	}
	takeDue := func(state placement.State, limit int) []probe {
		return p.presence.takeDueProbes(state, limit, time.Now(), p.findMembership)
	}
	tick := p.config.getProbeTick()
	repeat(tick, func() { p.sendProbes(ctx, takeDue(placement.Verified, maxPresentProbes)) })
	repeat(tick, func() {
		probes := takeDue(placement.Unknown, max(min(firstProbeCount, maxFirstProbes), maxProbesPerState))
		firstProbeCount = max(firstProbeCount-len(probes), 0)
		p.sendProbes(ctx, probes)
	})
	repeat(tick, func() {
		p.expireReplacedHolders(ctx)
		p.sendProbes(ctx, takeDue(placement.Absent, maxProbesPerState))
	})
	repeat(p.config.GetScanInterval()/2, func() {
		untracked := p.trackHolders()
		p.comparer.forgetFormerCoholders()
		probes := make([]probe, min(len(untracked), maxUntrackedProbes))
		for index := range probes {
			probes[index].contact = newContact(untracked[p.drawIndex(len(untracked))])
		}
		p.sendProbes(ctx, probes)
	})
	loops.Wait()
}

func (p *prober) sendProbes(ctx context.Context, probes []probe) {
	runLimited(ctx, p.endpoint.Throttle, probes, func(due probe) { p.probeHolder(ctx, due) })
}

// probeHolder records whether the holder accepts a probe. A busy answer does not count: the transport's
// is unauthenticated, and a relayed one may be the relay's own.
func (p *prober) probeHolder(ctx context.Context, due probe) {
	if due.contact.ID == p.endpoint.Self.ID {
		p.presence.recordProbe(due, probeResult{route: p.getOwnContact()}, time.Now())
		return
	}
	request := p.newProbe()
	// A build that sends no digest answers this query instead.
	if position, isShared := p.index.findSample(due.contact.Key); isShared {
		if key, isStored := p.findStoredKey(position); isStored {
			request.Query = &key
		}
	}
	called := p.tryRoutes(ctx, due.contact, due.isThorough, request)
	if ctx.Err() != nil {
		return
	}
	answer := called.answer
	result := probeResult{route: called.route, isOutdated: called.isOutdated, membership: p.findMembership(due.contact.ID)}
	if answer != nil {
		result.bootID = answer.BootID
		result.coholderCount = int(min(answer.CoholderCount, maxPacedPeers))
	}
	p.presence.recordProbe(due, result, time.Now())
	if answer != nil && request.Query != nil {
		p.comparer.observeAnswer(due.contact.Key, answer, result.membership.sequence)
	}
}

// expireReplacedHolders ends the wait for each absent co-holder at whose address another node answers.
// That is how a machine returns whose whole data directory was lost, its key included.
func (p *prober) expireReplacedHolders(ctx context.Context) {
	absent := p.presence.listAddresses(true)
	if len(absent) == 0 {
		return
	}
	isSuccessor := func(contact wire.Contact) bool {
		previous, isListed := absent[contact.Address]
		return isListed && previous != contact.Key
	}
	listed := p.endpoint.Table.SampleContacts(maxConcurrentProbes, func(peer routing.Peer) bool { return peer.IsLive() && isSuccessor(peer.Contact) })
	runLimited(ctx, p.endpoint.Throttle, append(listed, p.presence.takeSuccessors(maxConcurrentProbes)...), func(successor wire.Contact) {
		// An alert can be false, and the table's entry can be that of a predecessor.
		if isSuccessor(successor) && p.endpoint.Call(ctx, successor, &wire.Ping{}, &wire.Pong{}) == nil {
			p.expireHolder(absent[successor.Address], successor.Key)
		}
	})
}

// trackHolders returns the recorded holders for which the tracker has no room.
func (p *prober) trackHolders() (untracked []identity.PublicKey) {
	self := p.getOwnContact()
	recorded := p.table.GetIndex().ListHolders()
	untracked = p.presence.setHolders(recorded, append(p.index.listAll(), self.Key))
	p.presence.recordProbe(probe{contact: self}, probeResult{route: self}, time.Now())
	return untracked
}

func (p *prober) findMembership(id identity.NodeID) membership {
	table := p.endpoint.Table
	peer, isKnown := table.Find(id)
	found := membership{sequence: peer.Sequence, isCovered: table.Covers(id)}
	switch {
	case !isKnown:
	case !peer.IsLive():
		found.state = placement.Absent
	case found.isCovered || time.Since(peer.LastSeenAt) < p.config.GetScanInterval()/2:
		found.state = placement.Verified
	}
	return found
}

func (p *prober) isKnownAbsent(holder wire.Contact) bool {
	return p.presence.isAbsent(holder.Key) && p.findMembership(holder.ID).state != placement.Verified
}

// isConnected reports whether the failure of others can be told from this node's own isolation.
func isConnected(endpoint *rpc.Endpoint) bool {
	isRecentlySeen := func(peer routing.Peer) bool {
		return peer.IsLive() && time.Since(peer.LastSeenAt) < maxNeighborIdleTime
	}
	return len(endpoint.Table.Sample(1, isRecentlySeen)) > 0
}

package nat

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	proberCount = 4
	// A verdict needs verdictQuorum probers: one may be cut off, or may have been contacted after all.
	verdictQuorum = 2
	// MappingTTL outlasts the NAT mapping that an earlier contact may have left.
	MappingTTL = 10 * time.Minute
)

// Verdict is the result of a reachability test.
type Verdict uint8

// Verdicts.
const (
	// Inconclusive means that too few peers could run the test, or that they disagree.
	Inconclusive Verdict = iota
	Reachable
	Unreachable
)

// ReachabilityTest asks peers to ping this node from an address that it has never sent to.
type ReachabilityTest struct {
	Endpoint *rpc.Endpoint
	Address  netip.AddrPort
	// Helper is a live peer, which sees this node at Observed. It lists the probers, which are the
	// nodes closest to the random ID Region.
	Helper   wire.Contact
	Observed netip.Addr
	Region   identity.NodeID
	// Expected is the last verdict on Address. One prober that agrees with it is enough.
	Expected Verdict
	// IsAlternate means that few probers may have the family of Address, so that those without it are passed over.
	IsAlternate bool
	// MayHaveOldMappings says that a NAT or firewall may still admit the peers of an earlier process.
	MayHaveOldMappings bool
	// OnUnsolicitedPing, if set, is called if a prober that this node has not contacted reaches it.
	OnUnsolicitedPing func()
}

// Run prefers probers that this node has not contacted, to which the helper relays the request. In a
// small network there are none, and known peers ping from a new port. A NAT that filters by address
// alone lets those through.
func (t ReachabilityTest) Run(ctx context.Context) Verdict {
	var peers wire.Peers
	if t.Endpoint.Call(ctx, t.Helper, &wire.FindNode{Target: t.Region}, &peers) != nil {
		return Inconclusive
	}
	probers := slices.DeleteFunc(peers.Contacts, func(prober wire.Contact) bool {
		return !prober.Address.IsValid() || prober.ID == t.Endpoint.Self.ID || prober.ID == t.Helper.ID
	})
	if t.Observed == t.Address.Addr() {
		verdict := t.pollProbers(ctx, slices.DeleteFunc(slices.Clone(probers), t.wasContacted), func(ctx context.Context, prober wire.Contact) error {
			return t.Endpoint.Call(ctx, t.Helper, &wire.DialBack{Prober: wire.Contacts{prober}, Port: t.Address.Port()}, &wire.Accept{})
		})
		if verdict == Reachable && !t.MayHaveOldMappings && t.OnUnsolicitedPing != nil {
			t.OnUnsolicitedPing()
		}
		if verdict == Reachable && (t.MayHaveOldMappings || t.Expected != Reachable) {
			return t.confirmReachable(ctx, append([]wire.Contact{t.Helper}, probers...))
		}
		if verdict != Inconclusive {
			return verdict
		}
	}
	return t.pollProbers(ctx, append(probers, t.Helper), t.requestPingFromNewSocket)
}

func (t ReachabilityTest) requestPingFromNewSocket(ctx context.Context, prober wire.Contact) error {
	request := &wire.DialBack{Target: wire.Contacts{{Key: t.Endpoint.Self.KeyPair.Public(), Address: t.Address}}, NewSocket: true}
	return t.Endpoint.Call(ctx, prober, request, &wire.Accept{})
}

// confirmReachable repeats a positive test from new ports, which no mapping that wasContacted has missed
// admits. The result stands if no prober can run that test.
func (t ReachabilityTest) confirmReachable(ctx context.Context, probers []wire.Contact) Verdict {
	var isRefuted atomic.Bool
	t.Expected = Reachable
	verdict := t.pollProbers(ctx, probers, func(ctx context.Context, prober wire.Contact) error {
		err := t.requestPingFromNewSocket(ctx, prober)
		if classifyProbe(err) == Unreachable {
			isRefuted.Store(true)
		}
		return err
	})
	if verdict == Inconclusive && !isRefuted.Load() {
		return Reachable
	}
	return verdict
}

func (t ReachabilityTest) wasContacted(prober wire.Contact) bool {
	known, _ := t.Endpoint.Table.Find(prober.ID)
	_, hasSession := t.Endpoint.FindSession(prober.Key)
	// An unanswered dial leaves a mapping too.
	return hasSession || !known.IsLive() || time.Since(known.LastSeenAt) < MappingTTL
}

// pollProbers asks one prober to confirm the expected verdict, and otherwise up to proberCount.
func (t ReachabilityTest) pollProbers(ctx context.Context, probers []wire.Contact, ask func(context.Context, wire.Contact) error) Verdict {
	var counts verdictCounts
	parallelCount := proberCount
	for t.Expected != Inconclusive && len(probers) > 0 {
		err := ask(ctx, probers[0])
		probers = probers[1:]
		if t.IsAlternate && rpc.IsRejected(err, wire.ReasonUnsupported) {
			continue
		}
		verdict := classifyProbe(err)
		if verdict == t.Expected {
			return verdict
		}
		counts[verdict]++
		parallelCount--
		break
	}
	probers = probers[:min(len(probers), parallelCount)]
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts := make(chan Verdict, len(probers))
	for _, prober := range probers {
		calls.Go(func() { verdicts <- classifyProbe(ask(ctx, prober)) })
	}
	for index := 0; index < len(probers) && counts.decide() != Reachable; index++ {
		counts[<-verdicts]++
	}
	return counts.decide()
}

func classifyProbe(err error) Verdict {
	switch {
	case err == nil:
		return Reachable
	case rpc.IsRejected(err, wire.ReasonNoRoute):
		return Unreachable
	}
	return Inconclusive
}

// verdictCounts has the number of probers with each Verdict.
type verdictCounts [Unreachable + 1]int

func (c verdictCounts) decide() Verdict {
	switch {
	case c[Reachable] >= verdictQuorum:
		return Reachable
	case c[Unreachable] >= verdictQuorum && c[Reachable] == 0:
		return Unreachable
	}
	return Inconclusive
}

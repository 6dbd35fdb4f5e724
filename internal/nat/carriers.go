package nat

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// tcpProbeTimeout allows for two lost SYNs.
	tcpProbeTimeout = 4 * time.Second
	// The record's addresses are compared with the tested ones at growing intervals within these bounds.
	minAddressPollInterval, maxAddressPollInterval = 100 * time.Millisecond, 10 * time.Second
	// A test that has not confirmed a listener is repeated at growing intervals, and any test after maxTCPTestInterval.
	minTCPTestInterval, maxTCPTestInterval = time.Second, 10 * time.Minute
)

var errNoTCPProbes = errors.New("this node sends no TCP probes")

// probeTCP connects only to the host that the request has come from.
func (r *Relay) probeTCP(request *rpc.Request, dialBack *wire.DialBack) {
	if r.Carriers == nil || dialBack.Port == 0 {
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errNoTCPProbes))
		return
	}
	release := r.dialGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		ctx, cancel := context.WithTimeout(request.Context(), tcpProbeTimeout)
		defer cancel()
		if r.Carriers.SendProbe(ctx, netip.AddrPortFrom(request.Caller.Address.Addr(), dialBack.Port), *dialBack.TCPToken) != nil {
			request.Reply(&wire.Reject{Reason: wire.ReasonNoRoute})
			return
		}
		request.Reply(&wire.Accept{})
	})
}

// CarrierAdvertiser keeps the Carriers of the node's record. It names a TCP port only while peers can connect to it,
// because a dial to a filtered port costs its caller a timeout.
type CarrierAdvertiser struct {
	Endpoint *rpc.Endpoint
	Server   carrier.Server

	unreachable atomic.Pointer[netip.AddrPort]
}

// GetUnreachable returns the public address of a listener that has failed the latest test, or the zero value.
func (a *CarrierAdvertiser) GetUnreachable() netip.AddrPort {
	if address := a.unreachable.Load(); address != nil {
		return *address
	}
	return netip.AddrPort{}
}

// Start advertises what needs no test, before the node's first handshake.
func (a *CarrierAdvertiser) Start() {
	if tcp := a.Server.GetStatus().TCP; tcp.IsListening() && tcp.Address.Addr().IsLoopback() {
		a.setCarriers(identity.CarriersTCP)
	} else {
		a.setCarriers(identity.CarriersUDP)
	}
}

func (a *CarrierAdvertiser) setCarriers(carriers identity.Carriers) {
	a.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Carriers = carriers })
}

// Run tests the listeners whenever the record's addresses change, until ctx ends.
func (a *CarrierAdvertiser) Run(ctx context.Context) {
	var tested [2]netip.AddrPort
	var nextTestAt time.Time
	testInterval := minTCPTestInterval
	for delay := minAddressPollInterval; rpc.Sleep(ctx, delay); delay = min(delay*5/4, maxAddressPollInterval) {
		record, _ := a.Endpoint.Self.GetRecord()
		if record.Address.Addr().IsLoopback() && !a.Server.GetStatus().HTTPS.IsListening() {
			continue // Start has advertised the listener.
		}
		if addresses := [...]netip.AddrPort{record.Address, record.Alternate}; addresses != tested {
			if tested[0].IsValid() && record.Address != tested[0] {
				a.setCarriers(identity.CarriersUDP)
			}
			tested, nextTestAt, testInterval = addresses, time.Time{}, minTCPTestInterval
			a.unreachable.Store(nil)
		}
		if !record.Address.IsValid() || time.Now().Before(nextTestAt) {
			continue
		}
		if a.testListeners(ctx, record) {
			nextTestAt, testInterval = time.Now().Add(maxTCPTestInterval), minTCPTestInterval
		} else {
			nextTestAt, testInterval = time.Now().Add(testInterval), min(2*testInterval, maxTCPTestInterval)
		}
	}
}

// testListeners advertises the best listener that peers reach. An inconclusive test changes nothing.
func (a *CarrierAdvertiser) testListeners(ctx context.Context, record identity.Record) (isConfirmed bool) {
	status := a.Server.GetStatus()
	var candidates []identity.Carriers
	if status.HTTPS.IsListening() {
		candidates = append(candidates, identity.CarriersHTTPS)
	}
	if status.TCP.IsListening() {
		candidates = append(candidates, identity.CarriersTCP)
	}
	var failed netip.AddrPort
	defer a.unreachable.Store(&failed)
	for _, carriers := range candidates {
		verdict, address := a.testAddresses(ctx, record, carriers)
		switch {
		case verdict == Reachable:
			a.setCarriers(carriers)
			return !failed.IsValid()
		case verdict == Unreachable:
			failed = address
		case record.Carriers == carriers:
			return false
		}
	}
	a.setCarriers(identity.CarriersUDP)
	return len(candidates) == 0
}

// testAddresses requires the record's first address to pass, and the alternate not to fail: few probers may have its family.
func (a *CarrierAdvertiser) testAddresses(ctx context.Context, record identity.Record, carriers identity.Carriers) (Verdict, netip.AddrPort) {
	address, _ := carriers.GetTCPAddress(record.Address)
	verdict := a.testAddress(ctx, address)
	if alternate, isValid := carriers.GetTCPAddress(record.Alternate); isValid && verdict == Reachable && a.testAddress(ctx, alternate) == Unreachable {
		return Unreachable, alternate
	}
	return verdict, address
}

// testAddress believes only the arrival of a token. A prober's acceptance may be that of another server at address.
func (a *CarrierAdvertiser) testAddress(ctx context.Context, address netip.AddrPort) Verdict {
	probers := a.Endpoint.Table.SampleContacts(proberCount, func(peer routing.Peer) bool {
		own, host := address.Addr(), peer.Address.Addr()
		isOutside := rpc.IsDialable(peer.Address, own) && (host != own || own.IsLoopback())
		return peer.IsLive() && peer.Carriers.HasWebRTC() && host.Is4() == own.Is4() && isOutside
	})
	failureCount := 0
	for _, prober := range probers {
		var token carrier.ProbeToken
		rand.Read(token[:])
		arrived := a.Server.ExpectProbe(token)
		callCtx, cancel := context.WithTimeout(ctx, 2*tcpProbeTimeout)
		verdict := classifyProbe(a.Endpoint.Call(callCtx, prober, &wire.DialBack{Port: address.Port(), TCPToken: (*[16]byte)(&token)}, &wire.Accept{}))
		if verdict != Reachable {
			cancel()
		}
		select {
		case <-arrived:
			cancel()
			return Reachable
		case <-callCtx.Done():
			cancel()
		}
		if verdict != Inconclusive {
			failureCount++
		}
		if failureCount == verdictQuorum {
			return Unreachable
		}
	}
	return Inconclusive
}

//go:build linux

package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/bench/internal/rig"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	handshakeClientCount = 64
	handshakeDuration    = 3 * time.Second
)

func (b *benchmark) measureHandshakes(c benchmarkCase, v *rig.Variant) ([]rig.Figure, error) {
	return b.runSingleNode(c, v, func(processID int) ([]rig.Figure, error) {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		cpuStart := rig.GetCPUTime(processID)
		output, err := b.getNearHost(b.peerCores).Command(executable, "handshakes", v.Devnet.GetNetworkPath()).Output()
		cpuTime := rig.GetCPUTime(processID) - cpuStart
		var count float64
		if err == nil {
			_, err = fmt.Sscan(string(output), &count)
		}
		return []rig.Figure{
			{Unit: "a second", Value: count / handshakeDuration.Seconds()},
			{Unit: "µs", Value: float64(cpuTime.Microseconds()) / count},
			{Unit: "cores", Value: cpuTime.Seconds() / handshakeDuration.Seconds()},
		}, err
	})
}

// handshakesCommand opens sessions with the first bootstrap peer of a network, and prints their count.
type handshakesCommand struct {
	NetworkPath string `arg:""`
}

func (c *handshakesCommand) Run() error {
	network, err := identity.LoadNetwork(c.NetworkPath)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), handshakeDuration)
	defer cancel()
	var clients errgroup.Group
	var count atomic.Int64
	for range handshakeClientCount {
		clients.Go(func() error { return openSessions(ctx, network, &count) })
	}
	err = clients.Wait()
	fmt.Println(count.Load())
	return err
}

// openSessions counts the sessions that answer two PINGs. The second one proves that the node has validated the session.
func openSessions(ctx context.Context, network *identity.Network, count *atomic.Int64) error {
	peer := network.Bootstrap[0]
	target := wire.Contact{Key: peer.Key, ID: peer.Key.ID(), Address: netip.MustParseAddrPort(peer.Address)}
	conn, err := udp.Listen(netip.AddrPortFrom(target.Address.Addr(), 0))
	if err != nil {
		return err
	}
	self := rpc.NewSelf(network.ID, identity.GenerateKeyPair(), identity.Record{}, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, 1), 1, transport.Config{Conn: conn})
	if err != nil {
		return err
	}
	endpoint.Serve()
	for ctx.Err() == nil {
		if _, err = endpoint.Ping(ctx, target); err == nil {
			_, err = endpoint.Ping(ctx, target)
		}
		if err == nil {
			count.Add(1)
		}
		endpoint.Transport.DropSessions()
	}
	return endpoint.Close()
}

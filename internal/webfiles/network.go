package webfiles

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/identity"
)

const resolveTimeout = 10 * time.Second

// Resolver is the part of net.Resolver that resolves the names of bootstrap peers.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// formatNetwork returns the network file with IP addresses in place of host names, which a page cannot resolve. It
// leaves out the names that do not resolve, and fails if no peer remains.
func formatNetwork(ctx context.Context, network *identity.Network, resolver Resolver) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	var lookups errgroup.Group
	peers := make([][]identity.BootstrapPeer, len(network.Bootstrap))
	for index, peer := range network.Bootstrap {
		lookups.Go(func() (err error) {
			peers[index], err = resolvePeer(ctx, resolver, peer)
			return err
		})
	}
	err := lookups.Wait()
	resolved := *network
	if resolved.Bootstrap = slices.Concat(peers...); len(resolved.Bootstrap) == 0 {
		return nil, errors.Join(errors.New("the network file lists no bootstrap peer whose address is known"), err)
	}
	return resolved.Format(), nil
}

func resolvePeer(ctx context.Context, resolver Resolver, peer identity.BootstrapPeer) (peers []identity.BootstrapPeer, err error) {
	host, port, err := net.SplitHostPort(peer.Address)
	if err != nil {
		return nil, err
	}
	addresses, err := resolver.LookupNetIP(ctx, "ip", host)
	slices.SortFunc(addresses, netip.Addr.Compare)
	for _, address := range addresses {
		peers = append(peers, identity.BootstrapPeer{Key: peer.Key, Address: net.JoinHostPort(address.Unmap().String(), port)})
	}
	return peers, err
}

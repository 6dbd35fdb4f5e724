//go:build !js

package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMPRouter speaks RFC 6886. Its client has a timeout of its own instead of a context.
type natPMPRouter struct{ client *natpmp.Client }

func findNATPMPRouters(context.Context) ([]router, error) {
	address, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, fmt.Errorf("find the default gateway: %w", err)
	}
	return probeNATPMP(address)
}

func probeNATPMP(address net.IP) ([]router, error) {
	client := natpmp.NewClientWithTimeout(address, requestTimeout)
	if _, err := client.GetExternalAddress(); err != nil {
		return nil, fmt.Errorf("NAT-PMP at %s: %w", address, err)
	}
	return []router{natPMPRouter{client}}, nil
}

func (r natPMPRouter) addMapping(_ context.Context, protocol protocol, internalPort, externalPort uint16) (mapping, error) {
	address, err := r.client.GetExternalAddress()
	if err != nil {
		return mapping{}, fmt.Errorf("NAT-PMP: get the external address: %w", err)
	}
	result, err := r.client.AddPortMapping(strings.ToLower(string(protocol)), int(internalPort), int(externalPort), int(leaseDuration/time.Second))
	if err != nil {
		return mapping{}, fmt.Errorf("NAT-PMP: map port %d: %w", externalPort, err)
	}
	if result.MappedExternalPort == 0 {
		return mapping{}, errors.New("NAT-PMP: the router granted port 0")
	}
	return mapping{
		external: netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), result.MappedExternalPort),
		lease:    time.Duration(result.PortMappingLifetimeInSeconds) * time.Second,
	}, nil
}

func (r natPMPRouter) removeMapping(_ context.Context, protocol protocol, internalPort, _ uint16) error {
	_, err := r.client.AddPortMapping(strings.ToLower(string(protocol)), int(internalPort), 0, 0) // RFC 6886, section 3.4.
	return err
}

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

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

// onlyPermanentLeasesSupported is the error code of routers that accept only a lease of 0.
const onlyPermanentLeasesSupported = 725

// upnpClient is what the three kinds of WAN connection service have in common.
type upnpClient interface {
	GetExternalIPAddressCtx(context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string, internalPort uint16,
		internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

type upnpRouter struct {
	client upnpClient
	// host is that of the router's control URL.
	host string
}

func findUPnPRouters(ctx context.Context) (routers []router, err error) {
	for _, target := range []string{igd.URN_WANConnectionDevice_1, igd.URN_WANConnectionDevice_2} {
		devices, discoveryErr := goupnp.DiscoverDevicesCtx(ctx, target)
		err = errors.Join(err, discoveryErr)
		for _, device := range devices {
			routers = append(routers, listUPnPServices(device)...)
		}
		if len(routers) > 0 {
			return routers, nil
		}
	}
	return nil, err
}

func listUPnPServices(device goupnp.MaybeRootDevice) (routers []router) {
	if device.Root == nil {
		return nil
	}
	device.Root.Device.VisitServices(func(service *goupnp.Service) {
		base := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: device.Root, Service: service}
		switch service.ServiceType {
		case igd.URN_WANIPConnection_1:
			routers = append(routers, upnpRouter{&igd.WANIPConnection1{ServiceClient: base}, service.ControlURL.URL.Hostname()})
		case igd.URN_WANIPConnection_2:
			routers = append(routers, upnpRouter{&igd.WANIPConnection2{ServiceClient: base}, service.ControlURL.URL.Hostname()})
		case igd.URN_WANPPPConnection_1:
			routers = append(routers, upnpRouter{&igd.WANPPPConnection1{ServiceClient: base}, service.ControlURL.URL.Hostname()})
		}
	})
	return routers
}

// findLocalAddress returns this machine's present address on the router's network. It sends nothing.
func (r upnpRouter) findLocalAddress(ctx context.Context) (string, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp4", net.JoinHostPort(r.host, "1900"))
	if err != nil {
		return "", err
	}
	address, _, err := net.SplitHostPort(conn.LocalAddr().String())
	return address, errors.Join(err, conn.Close())
}

func (r upnpRouter) addMapping(ctx context.Context, protocol protocol, internalPort, externalPort uint16) (mapping, error) {
	text, err := r.client.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return mapping{}, fmt.Errorf("UPnP: get the external address: %w", err)
	}
	address, err := netip.ParseAddr(strings.TrimSpace(text))
	if err != nil {
		return mapping{}, fmt.Errorf("UPnP: external address: %w", err)
	}
	localAddress, err := r.findLocalAddress(ctx)
	if err != nil {
		return mapping{}, fmt.Errorf("UPnP: find the local address toward %s: %w", r.host, err)
	}
	addWithLease := func(lease time.Duration) error {
		return r.client.AddPortMappingCtx(ctx, "", externalPort, string(protocol), internalPort, localAddress, true,
			"Lumen", uint32(lease/time.Second))
	}
	err = addWithLease(leaseDuration)
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok && fault.Detail.UPnPError.Errorcode == onlyPermanentLeasesSupported {
		err = addWithLease(0)
	}
	if err != nil {
		return mapping{}, fmt.Errorf("UPnP: map port %d: %w", externalPort, err)
	}
	return mapping{external: netip.AddrPortFrom(address, externalPort), lease: leaseDuration}, nil
}

func (r upnpRouter) removeMapping(ctx context.Context, protocol protocol, _, externalPort uint16) error {
	return r.client.DeletePortMappingCtx(ctx, "", externalPort, string(protocol))
}

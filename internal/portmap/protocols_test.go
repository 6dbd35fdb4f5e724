//go:build !js

package portmap

import (
	"context"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"testing"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
)

// checkLifecycle maps a port with routers, closes the Mapper, and compares what a mock received.
func checkLifecycle(t *testing.T, routers []router, expectedPort uint16, requests chan string, expectedRequests ...string) {
	t.Helper()
	if len(routers) != 1 {
		t.Fatalf("found %d routers, expected 1", len(routers))
	}
	changes := make(chan netip.AddrPort, 1)
	config := Config{Listen: listenAddress, HasTCP: true, OnChange: func(external netip.AddrPort) { changes <- external }}
	mapper := startMapper(config, func(context.Context) ([]router, error) { return routers, nil })
	if external := <-changes; external != netip.AddrPortFrom(publicAddress, expectedPort) {
		t.Errorf("external address %s, expected %s:%d", external, publicAddress, expectedPort)
	}
	var actual []string
	// Two of the expected requests remove the mappings.
	for len(actual) < len(expectedRequests)-2 {
		actual = append(actual, <-requests)
	}
	mapper.Close()
	for len(requests) > 0 {
		actual = append(actual, <-requests)
	}
	if !slices.Equal(actual, expectedRequests) {
		t.Errorf("requests %q, expected %q", actual, expectedRequests)
	}
}

func TestNATPMP(t *testing.T) {
	// The protocol fixes the port, so parallel test runs use different loopback addresses.
	address := net.IPv4(127, 53, rand.N[byte](255), 1+rand.N[byte](254))
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: address, Port: 5351})
	if err != nil {
		t.Skipf("cannot listen on a second loopback address: %v", err)
	}
	defer socket.Close()
	requests := make(chan string, 100)
	go func() {
		for packet := make([]byte, 12); ; {
			_, client, err := socket.ReadFromUDP(packet)
			if err != nil {
				return
			}
			reply := []byte{0, packet[1] | 0x80, 0, 0, 0, 0, 0, 1}
			if packet[1] == 0 {
				reply = append(reply, publicAddress.AsSlice()...)
			} else {
				requests <- fmt.Sprintf("opcode %d: %d from %d for %d s", packet[1],
					binary.BigEndian.Uint16(packet[4:]), binary.BigEndian.Uint16(packet[6:]), binary.BigEndian.Uint32(packet[8:]))
				reply = slices.Concat(reply, packet[4:6], binary.BigEndian.AppendUint16(nil, 50000), packet[8:])
			}
			_, _ = socket.WriteToUDP(reply, client)
		}
	}()
	routers, err := probeNATPMP(address)
	if err != nil {
		t.Fatal(err)
	}
	checkLifecycle(t, routers, 50000, requests,
		"opcode 1: 4100 from 4100 for 3600 s", "opcode 2: 4100 from 50000 for 3600 s", "opcode 1: 4100 from 0 for 0 s", "opcode 2: 4100 from 0 for 0 s")
}

// newUPnPMock returns a router that offers serviceType and grants only permanent leases.
func newUPnPMock(serviceType string, requests chan<- string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
			<serviceType>%s</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>`, serviceType)
	})
	mux.HandleFunc("POST /control", func(w http.ResponseWriter, r *http.Request) {
		var envelope struct {
			Body struct {
				Action struct {
					XMLName                                                           xml.Name
					NewProtocol, NewExternalPort, NewInternalClient, NewLeaseDuration string
				} `xml:",any"`
			}
		}
		if err := xml.NewDecoder(r.Body).Decode(&envelope); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		action := envelope.Body.Action
		body := fmt.Sprintf("<Response><NewExternalIPAddress>%s</NewExternalIPAddress></Response>", publicAddress)
		if action.XMLName.Local != "GetExternalIPAddress" {
			requests <- fmt.Sprint([]string{
				action.XMLName.Local, action.NewProtocol, action.NewExternalPort, action.NewInternalClient, action.NewLeaseDuration,
			})
		}
		if action.NewLeaseDuration != "" && action.NewLeaseDuration != "0" {
			w.WriteHeader(http.StatusInternalServerError)
			body = "<s:Fault><detail><UPnPError><errorCode>725</errorCode></UPnPError></detail></s:Fault>"
		}
		fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, body)
	})
	return mux
}

func TestUPnP(t *testing.T) {
	for _, serviceType := range []string{igd.URN_WANIPConnection_1, igd.URN_WANIPConnection_2, igd.URN_WANPPPConnection_1} {
		requests := make(chan string, 100)
		server := httptest.NewServer(newUPnPMock(serviceType, requests))
		defer server.Close()
		root, err := goupnp.DeviceByURLCtx(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
		if err != nil {
			t.Fatal(err)
		}
		routers := listUPnPServices(goupnp.MaybeRootDevice{Root: root, LocalAddr: net.IPv4(127, 0, 0, 9)}) // The address has changed since the discovery.
		checkLifecycle(t, routers, 4100, requests,
			"[AddPortMapping UDP 4100 127.0.0.1 3600]", "[AddPortMapping UDP 4100 127.0.0.1 0]",
			"[AddPortMapping TCP 4100 127.0.0.1 3600]", "[AddPortMapping TCP 4100 127.0.0.1 0]",
			"[DeletePortMapping UDP 4100  ]", "[DeletePortMapping TCP 4100  ]")
	}
}

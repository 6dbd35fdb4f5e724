package portmap

// No test may call Start or a real finder: they would send packets to the machine's router.

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

var (
	listenAddress = netip.MustParseAddrPort("0.0.0.0:4100")
	publicAddress = netip.MustParseAddr("203.0.113.7")
)

// fakeRouter expires its mappings, and records what the Mapper reports.
type fakeRouter struct {
	mutex          sync.Mutex
	address        netip.Addr
	isDown         bool
	occupiedPort   uint16
	expiries       map[uint16]time.Time
	discoveryCount int
	changes        []netip.AddrPort
}

func (r *fakeRouter) addMapping(_ context.Context, _ protocol, _, port uint16) (mapping, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDown || port == r.occupiedPort {
		return mapping{}, errors.New("refused")
	}
	const lease = 2 * time.Minute
	r.expiries[port] = time.Now().Add(lease)
	return mapping{netip.AddrPortFrom(r.address, port), lease}, nil
}

func (r *fakeRouter) removeMapping(_ context.Context, _ protocol, _, port uint16) error {
	r.update(func() { delete(r.expiries, port) })
	return nil
}

func (r *fakeRouter) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *fakeRouter) start() *Mapper {
	r.expiries = map[uint16]time.Time{}
	onChange := func(external netip.AddrPort) { r.update(func() { r.changes = append(r.changes, external) }) }
	return startMapper(Config{Listen: listenAddress, OnChange: onChange}, func(context.Context) ([]router, error) {
		r.update(func() { r.discoveryCount++ })
		return []router{r}, nil
	})
}

func TestMappingIsRenewedRestoredAndRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := &fakeRouter{address: publicAddress}
		mapper := fake.start()
		for range 180 {
			time.Sleep(time.Minute)
			fake.update(func() {
				if !fake.expiries[4100].After(time.Now()) {
					t.Error("the mapping expired")
				}
			})
		}
		fake.update(func() { fake.isDown = true; clear(fake.expiries) })
		time.Sleep(3 * time.Minute)
		newAddress := publicAddress.Next()
		fake.update(func() { fake.isDown, fake.address = false, newAddress })
		time.Sleep(5 * time.Minute)
		mapper.Close()

		expected := []netip.AddrPort{netip.AddrPortFrom(publicAddress, 4100), {}, netip.AddrPortFrom(newAddress, 4100)}
		if !slices.Equal(fake.changes, expected) || len(fake.expiries) != 0 {
			t.Errorf("changes %v with mappings %v left, expected %v and none", fake.changes, fake.expiries, expected)
		}
	})
}

func TestOccupiedPortIsReplacedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := &fakeRouter{address: publicAddress, occupiedPort: 4100}
		mapper := fake.start()
		time.Sleep(time.Hour)
		mapper.Close()
		if len(fake.changes) != 1 || fake.changes[0].Port() == 4100 {
			t.Errorf("changes %v, expected one with another port", fake.changes)
		}
	})
}

func TestRouterBehindCarrierNATIsRarelyRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := &fakeRouter{address: netip.MustParseAddr("100.64.1.2")}
		mapper := fake.start()
		time.Sleep(24 * time.Hour)
		mapper.Close()
		if len(fake.changes) != 0 || len(fake.expiries) != 0 || fake.discoveryCount > 60 {
			t.Errorf("changes %v, mappings %v, %d discoveries", fake.changes, fake.expiries, fake.discoveryCount)
		}
	})
}

func TestOnlyNodesBehindNATAreEligible(t *testing.T) {
	localAddresses := []netip.Addr{
		netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("192.168.1.5"), netip.MustParseAddr("198.51.100.9"),
	}
	remote, loopback := []string{"127.0.0.1:1", "seed.example:1"}, []string{"127.0.0.9:1", "[::1]:1", "LocalHost:1", "a.localhost.:1"}
	for _, test := range []struct {
		name, listen, observed string
		bootstrap              []string
		expected               bool
	}{
		{"wildcard socket", "[::]:4100", "203.0.113.7", remote, true},
		{"LAN socket", "192.168.1.5:4100", "203.0.113.7", remote, true},
		{"loopback socket", "127.0.0.1:4100", "203.0.113.7", remote, false},
		{"emulated socket", "192.168.7.7:4100", "203.0.113.7", remote, false},
		{"loopback peers", "[::]:4100", "203.0.113.7", loopback, false},
		{"no peers", "[::]:4100", "203.0.113.7", nil, false},
		{"observed on a LAN", "[::]:4100", "10.0.0.1", remote, false},
		{"not observed", "[::]:4100", "", remote, false},
		{"no NAT", "[::]:4100", "198.51.100.9", remote, false},
	} {
		config := Config{Listen: netip.MustParseAddrPort(test.listen)}
		config.Observed, _ = netip.ParseAddr(test.observed)
		for _, address := range test.bootstrap {
			config.Bootstrap = append(config.Bootstrap, identity.BootstrapPeer{Address: address})
		}
		if actual := isBehindNAT(config, localAddresses); actual != test.expected {
			t.Errorf("%s: isBehindNAT = %t, expected %t", test.name, actual, test.expected)
		}
	}
}

// slowRouter applies each request at once, and answers after delay.
type slowRouter struct {
	*fakeRouter
	delay time.Duration
}

func (r slowRouter) addMapping(ctx context.Context, protocol protocol, internalPort, externalPort uint16) (mapping, error) {
	granted, err := r.fakeRouter.addMapping(ctx, protocol, internalPort, externalPort)
	select {
	case <-time.After(r.delay):
		return granted, err
	case <-ctx.Done():
		return mapping{}, errors.New("no answer")
	}
}

func TestSlowRouterGetsOneMapping(t *testing.T) {
	for delay, expectedChangeCount := range map[time.Duration]int{4 * time.Second: 1, time.Minute: 1, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			fake := &fakeRouter{address: publicAddress, expiries: map[uint16]time.Time{}}
			changeCount := 0
			mapper := startMapper(Config{Listen: listenAddress, OnChange: func(netip.AddrPort) { changeCount++ }}, func(context.Context) ([]router, error) {
				return []router{slowRouter{fakeRouter: fake, delay: delay}}, nil
			})
			time.Sleep(10 * time.Minute)
			closeTime := time.Now()
			mapper.Close()
			if changeCount != expectedChangeCount || len(fake.expiries) > 1-expectedChangeCount || time.Since(closeTime) > 10*time.Second {
				t.Errorf("delay %v: %d changes, mappings %v left, and Close took %v", delay, changeCount, fake.expiries, time.Since(closeTime))
			}
		})
	}
}

// splitRouter has a router for each protocol, and adds tcpOffset to the TCP ports that it is asked for.
type splitRouter struct {
	udp, tcp  *fakeRouter
	tcpOffset uint16
}

func (r splitRouter) addMapping(ctx context.Context, protocol protocol, internalPort, externalPort uint16) (mapping, error) {
	if protocol == protocolTCP {
		return r.tcp.addMapping(ctx, protocol, internalPort, externalPort+r.tcpOffset)
	}
	return r.udp.addMapping(ctx, protocol, internalPort, externalPort)
}

func (r splitRouter) removeMapping(ctx context.Context, protocol protocol, internalPort, externalPort uint16) error {
	if protocol == protocolTCP {
		return r.tcp.removeMapping(ctx, protocol, internalPort, externalPort)
	}
	return r.udp.removeMapping(ctx, protocol, internalPort, externalPort)
}

func TestTCPMappingFollowsUDP(t *testing.T) {
	for name, test := range map[string]struct {
		hasTCP, isRefused bool
		tcpOffset         uint16
		expectedCount     int
	}{
		"granted":                   {hasTCP: true, expectedCount: 1},
		"refused":                   {hasTCP: true, isRefused: true},
		"another port":              {hasTCP: true, tcpOffset: 1},
		"another program's service": {},
	} {
		synctest.Test(t, func(t *testing.T) {
			split := splitRouter{
				udp:       &fakeRouter{address: publicAddress, expiries: map[uint16]time.Time{}},
				tcp:       &fakeRouter{address: publicAddress, expiries: map[uint16]time.Time{}, isDown: test.isRefused},
				tcpOffset: test.tcpOffset,
			}
			mapper := startMapper(Config{Listen: listenAddress, HasTCP: test.hasTCP}, func(context.Context) ([]router, error) { return []router{split}, nil })
			time.Sleep(time.Hour + time.Second)
			synctest.Wait()
			isRenewed := split.tcp.expiries[listenAddress.Port()].After(time.Now())
			if len(split.udp.expiries) != 1 || len(split.tcp.expiries) != test.expectedCount || isRenewed != (test.expectedCount == 1) {
				t.Errorf("%s: UDP %v and TCP %v, expected 1 and %d current mappings", name, split.udp.expiries, split.tcp.expiries, test.expectedCount)
			}
			mapper.Close()
			if len(split.udp.expiries)+len(split.tcp.expiries) > 0 {
				t.Errorf("%s: UDP %v and TCP %v remain after Close", name, split.udp.expiries, split.tcp.expiries)
			}
		})
	}
}

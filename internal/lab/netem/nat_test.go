package netem

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestNAT(t *testing.T) {
	for _, natType := range []NATType{NATCone, NATStrict} {
		t.Run(string(natType), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkNAT(t, natType) })
		})
	}
}

func checkNAT(t *testing.T, natType NATType) {
	network := NewTestNetwork(t)
	inside := startRecorder(network.MustAddHost(HostConfig{NAT: NAT{Type: natType, TableLimit: 2}}))
	var peers [3]*recorder
	for index := range peers {
		peers[index] = startRecorder(network.MustAddHost(HostConfig{}))
	}
	observeMapping := func(peer *recorder) netip.AddrPort {
		sendDatagram(t, inside.Host, peer.LocalAddress(), 0, 100)
		if deliveries := peer.collect(); len(deliveries) > 0 {
			return deliveries[0].source
		}
		return netip.AddrPort{}
	}
	canReach := func(peer *recorder, address netip.AddrPort) bool {
		sendDatagram(t, peer.Host, address, 0, 100)
		return len(inside.collect()) == 1
	}

	assertEqual(t, "local address is private", inside.LocalAddress().Addr().IsPrivate(), true)
	first := observeMapping(peers[0])
	assertEqual(t, "mapped address", first.Addr(), inside.GetPublicAddress())
	assertEqual(t, "reply passes", canReach(peers[0], first), true)
	assertEqual(t, "unsolicited datagram passes", canReach(peers[1], first), false)
	assertEqual(t, "second destination has the same port", observeMapping(peers[1]) == first, natType == NATCone)
	assertEqual(t, "hole punching works", canReach(peers[1], first), natType == NATCone)
	assertEqual(t, "mapping beyond the table limit exists", observeMapping(peers[2]).IsValid(), false)

	time.Sleep(defaultNATTimeout)
	assertEqual(t, "reply passes after the timeout", canReach(peers[0], first), false)
	third := observeMapping(peers[2])
	assertEqual(t, "reply passes after the table drained", canReach(peers[2], third), true)
	inside.Rebind()
	assertEqual(t, "reply passes after rebinding", canReach(peers[2], third), false)
	assertEqual(t, "port survives rebinding", observeMapping(peers[2]) == third, false)

	stats := inside.GetStats()
	assertEqual(t, "peak mappings", stats.PeakNATMappings, 2)
	assertEqual(t, "table drops", stats.NATTableDrops, 1)
}

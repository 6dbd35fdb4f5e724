package integration

import (
	"testing"

	"github.com/lumen-archive/lumen"
)

// startHomeNetwork returns a machine behind a home router, and one on a fast link.
func startHomeNetwork(t *testing.T) (home, rented *machine) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount+1, ipv4Only, getIPv4)
	return n.addMachine(n.addHomeHost(coneNAT)), n.addMachine(n.addHost(ipv4Only))
}

func TestSmallMTU(t *testing.T) {
	home, _ := startHomeNetwork(t)
	home.runScript("ip link set wan mtu 1240")
	home.router.runScript("ip link set lan mtu 1240")
	home.assertReadable(home.putFile(5_000_000))
}

// The chunk takes at least 106 s.
func TestPutAt128Kbit(t *testing.T) {
	home, rented := startHomeNetwork(t)
	home.limitRate("128kbit")
	rented.assertReadable(home.putFile(1_700_000))
}

func TestGetAt128Kbit(t *testing.T) {
	home, rented := startHomeNetwork(t)
	home.limitRate("128kbit")
	home.assertReadable(rented.putFile(1_700_000))
}

// Each chunk alone takes longer than the default timeout of 30 s.
func TestGetOfSeveralChunksAt768Kbit(t *testing.T) {
	home, rented := startHomeNetwork(t)
	home.limitRate("768kbit")
	home.assertReadable(rented.putFile(11_500_000))
}

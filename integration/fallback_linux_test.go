package integration

import (
	"bytes"
	"context"
	"flag"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/wsdial/proxytest"
)

const proxyPort = "3128"

var proxyAddress = flag.String("proxy-listen", "", "make TestProxyProcess serve at this address, for another test")

func TestProxyProcess(t *testing.T) {
	if *proxyAddress == "" {
		t.Skip("only startProxy runs it")
	}
	server := http.Server{Addr: *proxyAddress, ReadHeaderTimeout: time.Minute}
	server.Handler = proxytest.Proxy(func(destination string) (net.Conn, error) { return net.Dial("tcp", destination) })
	t.Fatal(server.ListenAndServe())
}

// startProxy returns the address of a CONNECT proxy on a new host.
func (n *network) startProxy() string {
	h := n.addHost(ipv4Only)
	address := net.JoinHostPort(h.ipv4, proxyPort)
	startProcess(n.t, h.buildCommand(context.Background(), os.Args[0], "-test.run", "^TestProxyProcess$", "-proxy-listen", address))
	h.runScript("until ss -ltn | grep -q :%s; do sleep 0.1; done", proxyPort)
	return address
}

// setFirewall makes the router of a home host drop the packets that match, or none if match is empty.
func (h *host) setFirewall(match string) {
	h.router.runScript("nft 'add chain ip router firewall { type filter hook forward priority filter; }; flush chain ip router firewall'")
	if match != "" {
		h.router.runScript("nft add rule ip router firewall iifname lan %s drop", match)
	}
}

const matchUDP = "meta l4proto udp"

func (n *network) addMachineWithoutUDP() *machine {
	m := n.addMachine(n.addHomeHost(strictNAT))
	m.setFirewall(matchUDP)
	return m
}

// startMixedNetwork starts 12 nodes. Five accept no carriers, and run -released-binary if that is set. Two are behind strict NAT.
func startMixedNetwork(t *testing.T) (n *network, withoutCarriers, behindNAT *machine) {
	n = createNetwork(t)
	n.startFounders(lumen.ReplicaCount+1, ipv4Only, getIPv4)
	founders := slices.Clone(n.nodes)
	for _, h := range []*host{n.addHomeHost(strictNAT), n.addHost(ipv4Only), n.addHost(ipv4Only), n.addHost(ipv4Only), n.addHost(ipv4Only)} {
		withoutCarriers = n.addMachine(h)
		if *releasedBinaryPath != "" {
			withoutCarriers.binaryPath = *releasedBinaryPath
		} else {
			withoutCarriers.environment = []string{"LUMEN_CARRIERS=false"}
		}
		withoutCarriers.startNode()
	}
	behindNAT = n.joinNode(n.addHomeHost(strictNAT))
	for _, node := range n.nodes {
		node.waitUntil(time.Minute, "the node has joined, and founders advertise TCP", func(status lumen.Status) bool {
			return status.Joined && (status.Carriers.TCPAddress != "") == slices.Contains(founders, node)
		})
	}
	return n, withoutCarriers, behindNAT
}

func TestCommandsWithoutUDP(t *testing.T) {
	n, _, _ := startMixedNetwork(t)
	writer, proxied, proxy := n.addMachineWithoutUDP(), n.addMachine(n.addHomeHost(strictNAT)), n.startProxy()
	file := writer.putFile(12_000_000)
	n.addMachine(n.addHost(ipv4Only)).assertReadable(file)

	proxied.setFirewall("ip daddr != " + strings.TrimSuffix(proxy, ":"+proxyPort))
	proxied.environment = []string{"HTTPS_PROXY=http://" + proxy}
	if output, err := proxied.buildLumenCommand(t.Context(), "cat", file.cid).Output(); err != nil || !bytes.Equal(output, file.data) {
		t.Fatalf("cat through the proxy wrote %d bytes (error %v), expected the %d that were saved", len(output), err, len(file.data))
	}
	proxied.environment = append(proxied.environment, "NO_PROXY=198.18.0.0/15")
	output, err := proxied.buildLumenCommand(t.Context(), "cat", file.cid, "--timeout=3s").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "over UDP or TCP") || !strings.Contains(string(output), "HTTPS_PROXY") {
		t.Errorf("cat without any path: %v and %.500q, expected the cause and the next step", err, output)
	}

	// The download takes at least 6 s. UDP is blocked after its first byte, and a third of the nodes are killed 3 s later.
	reader := n.addMachine(n.addHomeHost(strictNAT))
	reader.limitRate("16mbit")
	outputPath := filepath.Join(t.TempDir(), "output")
	download := reader.buildCommand(t.Context(), "sh", "-c", `"$0" cat "$1" > "$2"`, reader.binaryPath, file.cid, outputPath)
	download.Env, download.Stderr = reader.buildLumenCommand(t.Context()).Env, os.Stderr
	startProcess(t, download)
	reader.runScript("until [ -s %s ]; do sleep 0.1; done", outputPath)
	reader.setFirewall(matchUDP)
	time.Sleep(3 * time.Second)
	for _, index := range []int{0, 1, 2, 7} {
		n.nodes[index].stopNode(os.Kill)
	}
	err = download.Wait()
	if data, _ := os.ReadFile(outputPath); err != nil || !bytes.Equal(data, file.data) {
		t.Fatalf("cat wrote %d bytes (error %v), expected the %d that were saved", len(data), err, len(file.data))
	}
}

func TestSoleHolderWithoutCarriers(t *testing.T) {
	n, withoutCarriers, _ := startMixedNetwork(t)
	n.addMachineWithoutUDP().assertReadable(n.saveOnlyOn(withoutCarriers))
}

func TestSoleHolderBehindNATWithoutUDP(t *testing.T) {
	n, _, behindNAT := startMixedNetwork(t)
	n.addMachineWithoutUDP().assertReadable(n.saveOnlyOn(behindNAT))
}

func TestStorageNodeWithoutUDP(t *testing.T) {
	n, _, _ := startMixedNetwork(t)
	node := n.addMachineWithoutUDP()
	node.startNode()
	node.waitUntil(time.Minute, "the node is ready over TCP", func(status lumen.Status) bool { return status.IsReady() && status.UsesTCP })
	if status := node.runLumen("status"); !strings.Contains(status, "UDP is blocked") {
		t.Errorf("the status does not say that UDP is blocked:\n%s", status)
	}
	file := n.saveOnlyOn(node)
	n.addMachine(n.addHost(ipv4Only)).assertReadable(file)
	n.addMachineWithoutUDP().assertReadable(file)
	node.setFirewall("")
	node.waitUntil(time.Minute, "the node is ready over UDP", func(status lumen.Status) bool { return status.IsReady() && !status.UsesTCP })
}

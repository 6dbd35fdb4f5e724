package main

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
)

func TestStatusReportsCarriers(t *testing.T) {
	network, _ := lumen.CreateNetwork(true)
	startAndDescribe := func(config lumen.NodeConfig) (netip.AddrPort, string) {
		config.DataDirectory, config.Listen = t.TempDir(), netip.MustParseAddrPort("127.0.0.1:0")
		node, err := lumen.StartNode(network, config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = node.Close() })
		status := node.GetStatus()
		return netip.MustParseAddrPort(status.ListenAddress), formatRows(describeStatus(status, nil))
	}
	address, text := startAndDescribe(lumen.NodeConfig{})
	if !strings.Contains(text, "WebRTC, and TCP at "+address.String()) {
		t.Errorf("by default:\n%s", text)
	}
	if _, text := startAndDescribe(lumen.NodeConfig{HTTPSListen: address}); !strings.Contains(text, "Problem    readers without UDP cannot connect to TCP port") {
		t.Errorf("with a TCP port that is in use:\n%s", text)
	}
	if _, text := startAndDescribe(lumen.NodeConfig{DisableCarriers: true}); !strings.Contains(text, "Carriers   Off") {
		t.Errorf("without carriers:\n%s", text)
	}
}

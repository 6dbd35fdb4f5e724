//go:build unix

package main

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestNetworkSettingAcceptsTheURLOfAGateway(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	server := httptest.NewServer(gateway.New(gateway.Config{Resolver: files.NewResolver(new(filestest.Store), 0), Network: network}))
	defer server.Close()
	u := newUser(t)
	u.writeFile("config.toml", "network = '"+server.URL+"/network.toml'")
	outputs := []string{
		u.run("network", "show", "--network", server.URL),
		u.run("network", "show", "--config", "config.toml"),
		newUser(t, "LUMEN_NETWORK="+server.URL+"/").run("network", "show"),
	}
	server.Close()
	for index, output := range append(outputs, u.run("network", "show", "--network", server.URL)) {
		if !strings.Contains(output, root.Public().String()) {
			t.Errorf("output %d is %q, expected the root key %s", index, output, root.Public())
		}
	}
	u.runExpecting(2, "network", "add-peer", root.Public().String()+"@127.0.0.1:1", "--network", server.URL)
}

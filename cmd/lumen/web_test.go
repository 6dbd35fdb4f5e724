//go:build unix

package main

import (
	"os"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/webfiles"
)

func TestWebWritesTheClientOrNamesItsBuildStep(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	network, key := identity.CreateNetwork(true)
	network.Bootstrap = []identity.BootstrapPeer{{Key: key.Public(), Address: "192.0.2.1:4747"}}
	u.writeFile("network.toml", string(network.Format()))
	arguments := []string{"web", "--network", "network.toml", "--output", "site", "--json"}
	if _, err := webfiles.OpenBundle(); err != nil {
		requireContains(t, u.runExpecting(1, arguments...), "go generate ./internal/webfiles")
		return
	}
	requireContains(t, u.run(arguments...), `"name":"index.html"`, `"sha256"`)
	requireContains(t, string(must(os.ReadFile(u.getPath("site/network.txt")))), "192.0.2.1:4747")
}

//go:build unix

package main

import "testing"

func TestDevnetStartsAfterAFailedFirstStart(t *testing.T) {
	t.Parallel()
	d := &devnet{user: newUser(t)}
	requireContains(t, d.runExpecting(1, "devnet", "--dir", "devnet", "--nodes", "5", "--", "--quota", "much"), "not a size")
	d.startNodes("--nodes", "5")
	d.put("-", "--network", "devnet/network.toml", "--publisher-key", "devnet/publisher.key")
}

//go:build unix

package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen"
)

var massLossNodeCount = flag.Int("mass-loss-nodes", 10, "number of nodes of TestRepairAfterTheLossOfHalfOfTheNodes")

// archive is a network that is set up as docs/publishing.md says, with nodes that a test can restart.
type archive struct {
	*user
	addresses []string
	stops     map[int]func(os.Signal) int
}

func createArchive(t *testing.T, nodeCount int) *archive {
	a := &archive{
		user:  newUser(t, "LUMEN_NETWORK=archive/network.toml", "LUMEN_PUBLISHER_KEY=archive/publisher.key", "LUMEN_PORT_MAPPING=false"),
		stops: make(map[int]func(os.Signal) int),
	}
	a.run("network", "create", "--dir", "archive")
	for index := range nodeCount {
		port := must(reservePort())
		t.Cleanup(func() { port.Close() })
		a.addresses = append(a.addresses, port.Addr().String())
		if index < 5 {
			a.run("network", "add-peer", strings.TrimSpace(a.run("id", "--data-dir", fmt.Sprint("node", index), "--advertise", a.addresses[index])))
		}
	}
	return a
}

// restartNode runs binaryPath, or this build if that is empty.
func (a *archive) restartNode(index int, binaryPath string, flags ...string) {
	if stop := a.stops[index]; stop != nil {
		stop(syscall.SIGTERM)
	}
	command := a.buildCommand(append([]string{"node", "--data-dir", fmt.Sprint("node", index), "--listen", a.addresses[index]}, flags...)...)
	if binaryPath != "" {
		command.Path = binaryPath
	}
	a.stops[index] = a.start(command)
}

func (a *archive) waitForStatus(index int, expected string) {
	a.t.Helper()
	waitUntil(a.t, fmt.Sprintf("the status of node %d contains %s", index, expected), func() bool {
		output, _ := a.buildCommand("status", "--json", "--data-dir", fmt.Sprint("node", index)).Output()
		return strings.Contains(string(output), expected)
	})
}

// putNewFile returns the CID, which is also the file's name.
func (u *user) putNewFile() string {
	u.t.Helper()
	u.writeRandomFile("input", 100_000)
	cid := u.put("input")
	must(0, os.Rename(u.getPath("input"), u.getPath(cid)))
	return cid
}

func (u *user) requireUploadAndNotFound() {
	u.t.Helper()
	cid := u.putNewFile()
	u.run("get", cid, "--output", cid+".copy")
	u.requireSameTree(cid+".copy", cid)
	u.runExpecting(3, "ls", absentCID)
}

func TestLateFoundingAndRepairOfFiveNodes(t *testing.T) {
	t.Parallel()
	a := createArchive(t, 6)
	for index := range 5 {
		a.restartNode(index, "")
		a.waitForStatus(index, "--founder")
	}
	for index := range 5 {
		a.restartNode(index, "", "--founder")
	}
	for index := range 5 {
		a.waitForStatus(index, `"caught_up":true`)
	}
	a.requireUploadAndNotFound()
	requireContains(t, a.run("network", "repair"), "Nothing was changed")
	requireContains(t, a.runExpecting(1, "network", "repair", "--publisher-key", "absent.key"), "--publisher-key")

	a.stops[0](syscall.SIGKILL)
	a.restartNode(5, "")
	a.waitForStatus(5, `"address":"127`)
	requireContains(t, a.runExpecting(1, "network", "repair"), "--yes")
	requireContains(t, a.run("network", "repair", "--yes"), "Repaired 16 of 16 shards")
	a.requireUploadAndNotFound()
}

func TestRepairAfterTheLossOfHalfOfTheNodes(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", fmt.Sprint(*massLossNodeCount))
	d.requireUploadAndNotFound()
	for pair := range slices.Chunk(d.nodes, 2) {
		must(0, syscall.Kill(pair[0].PID, syscall.SIGKILL))
	}
	d.runExpecting(4, "ls", absentCID, "--timeout", "2s")
	requireContains(t, d.run("network", "repair", "--yes", "--json"), fmt.Sprintf(`"node_count":%d`, len(d.nodes)/2))
	d.requireUploadAndNotFound()
}

// In a terminal, the same warning precedes the question.
func TestRepairWarnsOfAPartitionWithoutUnresponsiveVoters(t *testing.T) {
	var stderr strings.Builder
	command := repairNetworkCommand{Yes: true}
	must(0, command.confirmPlan(t.Context(), &console{stderr: &stderr}, lumen.NetworkRepairReport{MayBePartitioned: true}))
	requireContains(t, stderr.String(), "chunks on other nodes get no marks")
}

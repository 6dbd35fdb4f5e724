package runner

import (
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

func TestLayoutGivesEveryNodeItsOwnAddresses(t *testing.T) {
	roles := []trace.Role{trace.RoleStorage, trace.RoleClient, trace.RoleSpare, trace.RoleTransient, trace.RoleSeeder}
	rapid.Check(t, func(t *rapid.T) {
		run := &trace.Trace{}
		for id, role := range rapid.SliceOfN(rapid.SampledFrom(roles), 1, 500).Draw(t, "roles") {
			run.Nodes = append(run.Nodes, trace.Node{ID: id, Role: role})
		}
		machineCount := rapid.IntRange(1, 40).Draw(t, "machineCount")
		l, err := newLayout(run, machineCount)
		if err != nil {
			t.Fatal(err)
		}
		machines := worker.Machines{Addresses: make([]netip.AddrPort, machineCount), PortCount: l.portCount}
		isTaken, nodeCounts := map[netip.Addr]bool{}, map[int]int{}
		for id := range run.Nodes {
			nodeCounts[l.processes[id]]++
			for _, address := range []netip.Addr{l.getAddress(id, false), l.getAddress(id, true)} {
				process, _ := netem.GetProcess(address)
				if real, ok := machines.LocateProcess(process); isTaken[address] || process != l.processes[id] || !ok || real.Port() == 0 {
					t.Fatalf("address %v of node %d is taken, or does not lead to its process", address, id)
				}
				isTaken[address] = true
			}
		}
		for id, node := range run.Nodes {
			if node.Role == trace.RoleStorage && nodeCounts[l.processes[id]] != 1 {
				t.Fatalf("storage node %d shares its process", id)
			}
		}
	})
}

func TestStateCombinesOverlappingFaults(t *testing.T) {
	link := trace.Link{Uplink: 20e6, Downlink: 50e6, Loss: 0.03, Delay: 0.01}
	r, err := newRunner(&trace.Trace{Nodes: []trace.Node{{Role: trace.RoleStorage, Version: 3, Link: link}}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	node := r.nodes[0]
	node.isLaunched = true
	if spec := r.computeState(node).spec; !spec.Founder || spec.Conditions.Link != (trace.Link{Uplink: 20e6, Delay: 0.01}) {
		t.Errorf("in the setup the node is %+v, expected a founder with only its uplink and delay", spec)
	}
	r.isWorkloadRunning = true
	for _, effect := range []trace.Effect{
		{Kind: trace.Crash}, {Kind: trace.Stop}, {Kind: trace.Version, Version: 1}, {Kind: trace.LinkChange, Link: trace.Link{Uplink: 1e6}},
	} {
		node.faults = append(node.faults, &activeFault{Fault: &trace.Fault{Effect: effect}})
	}
	if node.faults = node.faults[1:]; r.computeState(node).isRunning {
		t.Error("the node runs although one of two faults still holds it down")
	}
	node.faults, link.Uplink = node.faults[1:], 1e6
	if state := r.computeState(node); !state.isRunning || state.spec.Founder || state.spec.Version != 1 || state.spec.Conditions.Link != link {
		t.Errorf("the state is %+v, expected a running node of version 1 with the link %+v", state, link)
	}
}

func TestCleanAfterRefusesOtherDirectories(t *testing.T) {
	directory := t.TempDir()
	if err := CleanAfter(strings.NewReader(""), directory); err == nil {
		t.Error("a directory that is not a run's was accepted")
	}
	if _, err := os.Stat(directory); err != nil {
		t.Error(err)
	}
}

func TestCPUTimesCoverOnlyTheUsableCores(t *testing.T) {
	const stat = "cpu  9 9 9 900 0\ncpu0 1 1 1 100 0\ncpu1 1 1 1 200 1\ncpu32 1 1 1 400 0\nintr 1 2 3 4 5\n"
	if actual, expected := parseCPUTimes(stat, "01,00000002"), (cpuTimes{idle: 6010 * time.Millisecond, coreCount: 2}); actual != expected {
		t.Errorf("parsed %+v, expected %+v", actual, expected)
	}
}

func TestBackloggedDownloadTakesTheLinkOfAnEndedClient(t *testing.T) {
	r := &runner{nodeList: []*localNode{
		{Node: trace.Node{ID: 1, Role: trace.RoleSpare}, downloadCount: 1},
		{Node: trace.Node{ID: 2, Role: trace.RoleTransient}},
		{Node: trace.Node{ID: 3, Role: trace.RoleTransient}, exitTime: 1, isLaunched: true},
		{Node: trace.Node{ID: 4, Role: trace.RoleTransient}, exitTime: 1},
	}}
	r.isWorkloadRunning = true
	r.zeroTime = time.Now().Add(-time.Minute)
	if reader := r.findSpareReader(trace.Operation{}); reader != 4 {
		t.Errorf("chose node %d, expected 4", reader)
	}
}

func TestLateSetupUsesTheTimeOfTheCluster(t *testing.T) {
	const lateness = 3 * time.Second
	cluster := &Cluster{Addresses: make([]netip.AddrPort, 2), StartTime: time.Now().Add(-time.Minute - lateness), SetupTime: time.Minute}
	r, err := newRunner(&trace.Trace{Nodes: []trace.Node{{Role: trace.RoleStorage}}}, Options{Cluster: cluster})
	if err != nil {
		t.Fatal(err)
	}
	if actual := r.getTime().Duration(); actual < lateness {
		t.Errorf("an upload that ends %v after other machines began to read gets the time %v", lateness, actual)
	}
}

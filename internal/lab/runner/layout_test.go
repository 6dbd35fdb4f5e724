package runner

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func buildTrace(roles ...trace.Role) *trace.Trace {
	run := &trace.Trace{}
	for id, role := range roles {
		run.Nodes = append(run.Nodes, trace.Node{ID: id, Role: role})
	}
	return run
}

func TestLayoutSpreadsPropertiesThatCycleWithTheID(t *testing.T) {
	const machineCount, period = 8, 4
	for _, role := range []trace.Role{trace.RoleStorage, trace.RoleClient} {
		run := buildTrace(slices.Repeat([]trace.Role{role}, machineCount*period)...)
		l, err := newLayout(run, machineCount)
		if err != nil {
			t.Fatal(err)
		}
		pairs := map[[2]int]bool{}
		for id := range run.Nodes {
			pairs[[2]int{l.getMachine(id), id % period}] = true
		}
		if len(pairs) != machineCount*period {
			t.Errorf("%v: %d distinct pairs of machine and ID modulo %d, expected %d", role, len(pairs), period, machineCount*period)
		}
	}
}

func TestDenseNodesKeepProcessesOfTheirOwn(t *testing.T) {
	run := buildTrace(slices.Repeat([]trace.Role{trace.RoleStorage}, 100)...)
	run.Header.Density.PrefixBits = 1
	l, err := newLayout(run, 7)
	if count := len(slices.Compact(slices.Sorted(slices.Values(l.processes)))); err != nil || count != len(run.Nodes) {
		t.Errorf("%d processes with error %v, expected %d", count, err, len(run.Nodes))
	}
}

func TestEachPartOfAPreloadedFileHasOneMachine(t *testing.T) {
	const machineCount, seederCount = 7, 5
	run := buildTrace(slices.Repeat([]trace.Role{trace.RoleSeeder}, seederCount)...)
	for size, expected := range map[trace.Bytes][]int{0: {0}, maxPartSize: {0}, 2*maxPartSize + 1: {0, 1, 2}, 1e9: {0, 1, 2, 3, 4}} {
		var parts []int
		for machine := range machineCount {
			r, err := newRunner(run, Options{Cluster: &Cluster{Addresses: make([]netip.AddrPort, machineCount), Machine: machine}})
			if err != nil {
				t.Fatal(err)
			}
			if part, ok := r.findLocalPart(trace.File{ID: 9, Size: size}); ok && max(part.PartCount, 1) == len(expected) {
				parts = append(parts, part.Part)
			}
		}
		if slices.Sort(parts); !slices.Equal(parts, expected) {
			t.Errorf("a file of %d bytes has the parts %v, expected %v", size, parts, expected)
		}
	}
}

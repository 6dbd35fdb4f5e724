package scenario

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const scenarioDirectory = "../../../scenarios"

func expand(t *testing.T, name string, seed uint64, overrides ...string) *trace.Trace {
	t.Helper()
	loaded, err := Load(filepath.Join(scenarioDirectory, name+".toml"), overrides)
	if err != nil {
		t.Fatal(err)
	}
	expanded, err := loaded.Expand(seed)
	if err != nil {
		t.Fatal(err)
	}
	return expanded
}

func countIf[T any](values []T, isCounted func(T) bool) (count float64) {
	for _, value := range values {
		if isCounted(value) {
			count++
		}
	}
	return count
}

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %v, expected %v within %v", name, actual, expected, tolerance)
	}
}

func TestEveryScenarioExpands(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(scenarioDirectory, "*.toml"))
	if len(paths) == 0 {
		t.Fatal("no scenario files")
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		// The overrides only shorten the expansion.
		if expanded := expand(t, name, 1, "nodes.count=200", "focus.lookup_rate=0", "timing.measure=5s", "timing.cool_down=0s"); len(expanded.Operations) == 0 {
			t.Errorf("%s has no operation", name)
		}
	}
}

func TestExpansionDependsOnlyOnTheSeed(t *testing.T) {
	first := expand(t, "stale-disk", 5)
	if !reflect.DeepEqual(first, expand(t, "stale-disk", 5)) {
		t.Error("one seed gave two traces")
	}
	if reflect.DeepEqual(first.Nodes, expand(t, "stale-disk", 6).Nodes) {
		t.Error("two seeds gave the same nodes")
	}
}

func TestPeakHasTheArchivesNodes(t *testing.T) {
	peak := expand(t, "peak", 1)
	storage := peak.Nodes[:1000]
	expectNear(t, "storage nodes", countIf(peak.Nodes, func(n trace.Node) bool { return n.Role == trace.RoleStorage }), 1000, 0)
	expectNear(t, "rented nodes", countIf(storage, func(n trace.Node) bool { return n.AlwaysOn && n.NAT.Type == "" && n.Link.Uplink == 100e6 }), 200, 0)
	expectNear(t, "strict NATs", countIf(storage, func(n trace.Node) bool { return n.NAT.Type == trace.NATStrict }), 300, 0)
	expectNear(t, "slowest uplinks", countIf(storage, func(n trace.Node) bool { return n.Link.Uplink == 5e6 }), 200, 0)
	expectNear(t, "old versions", countIf(storage, func(n trace.Node) bool { return n.Version < 3 }), 400, 0)
	expectNear(t, "full tables", countIf(storage, func(n trace.Node) bool { return n.ProviderLimit == 1 }), 50, 0)

	var roundTrips []trace.Seconds
	for index, a := range storage {
		b := storage[(index*7+1)%len(storage)]
		roundTrips = append(roundTrips, 2*(a.Link.Delay+b.Link.Delay+peak.Header.RegionDelays[a.Region][b.Region]))
	}
	slices.Sort(roundTrips)
	expectNear(t, "median round trip", float64(roundTrips[500]), 0.1, 0.01)
	if roundTrips[0] < 0.020 || roundTrips[999] > 0.250 {
		t.Errorf("round trips range from %v to %v, expected 20 to 250 ms", roundTrips[0], roundTrips[999])
	}

	countAffected := func(at trace.Seconds, kinds ...trace.FaultKind) (count float64) {
		for _, fault := range peak.Faults {
			if slices.Contains(kinds, fault.Kind) && fault.At <= at && (fault.Duration == 0 || at < fault.At+fault.Duration) {
				count += float64(len(fault.Nodes))
			}
		}
		return count
	}
	for _, at := range []trace.Seconds{0, 120, 240} {
		expectNear(t, "absent nodes", countAffected(at, trace.Crash, trace.Pause), 160, 35)
		expectNear(t, "overloaded nodes", countAffected(at, trace.LinkChange, trace.DiskStall), 100, 30)
		expectNear(t, "full disks", countAffected(at, trace.DiskFull), 50, 0)
	}
}

func TestPeakHasTheArchivesDownloads(t *testing.T) {
	for seed := range uint64(3) {
		peak := expand(t, "peak", seed)
		topology := trace.NewTopology(peak.Header.RegionDelays, peak.Nodes)
		var readers []trace.Node
		var concurrency, cacheSize float64
		busyUntil, hasRead := map[int]trace.Seconds{}, map[[2]int]bool{}
		for _, operation := range peak.Operations {
			if operation.Kind != trace.Download {
				continue
			}
			reader := peak.Nodes[operation.Node]
			ideal := topology.ComputeIdeal(reader, peak.Files[operation.File].Size)
			if pair := [2]int{reader.ID, operation.File}; hasRead[pair] || operation.At < busyUntil[reader.ID] {
				t.Fatalf("download %d repeats a file on reader %d, or shares its link", operation.ID, reader.ID)
			}
			hasRead[[2]int{reader.ID, operation.File}], busyUntil[reader.ID] = true, operation.At+2*ideal
			if !operation.Background {
				readers = append(readers, reader)
				concurrency += float64(ideal / peak.Header.Timing.Measure)
			}
		}
		for _, node := range peak.Nodes {
			if node.Role != trace.RoleTransient {
				cacheSize += float64(node.CacheSize)
			}
		}
		count := float64(len(readers))
		expectNear(t, "measured downloads", count, 7.6*180, 120)
		expectNear(t, "downloads in progress", concurrency, 100, 12)
		expectNear(t, "share of new readers", countIf(readers, func(n trace.Node) bool { return n.Role == trace.RoleTransient })/count, 0.25, 0.04)
		expectNear(t, "share behind NAT", countIf(readers, func(n trace.Node) bool { return n.NAT.Type != "" })/count, 0.7, 0.05)
		expectNear(t, "total of the caches", cacheSize, 4.75e9, 0.25e9)
	}
}

func TestHotKeyHasHomeNodesAndNeighbors(t *testing.T) {
	loaded, err := Load(filepath.Join(scenarioDirectory, "hot-key.toml"), []string{"nodes.count=300", "focus.lookup_rate=1"})
	if err != nil {
		t.Fatal(err)
	}
	expanded, err := loaded.Expand(1)
	if err != nil {
		t.Fatal(err)
	}
	e := expander{trace: expanded}
	findClosest := func(file int) []trace.Node {
		area := focusArea{key: e.hashFile(expanded.Files[file])}
		distances := map[int]distance{}
		nodes := slices.DeleteFunc(slices.Clone(expanded.Nodes[:300]), func(n trace.Node) bool { return n.NAT.Type != "" })
		for _, node := range nodes {
			distances[node.ID] = area.measureDistance(trace.DeriveNodeKey(1, node.ID).Public().ID())
		}
		slices.SortFunc(nodes, func(a, b trace.Node) int { return compareDistances(distances[a.ID], distances[b.ID]) })
		return nodes[:focusSize]
	}
	closest := findClosest(0)
	expectNear(t, "rented nodes among the closest", countIf(closest, func(n trace.Node) bool { return n.AlwaysOn }), 0, 0)
	expectNear(t, "rented nodes", countIf(expanded.Nodes, func(n trace.Node) bool { return n.AlwaysOn }), 60, 0)
	neighbor := expanded.Operations[slices.IndexFunc(expanded.Operations, func(o trace.Operation) bool { return o.Label == trace.LabelNeighbor })]
	expectNear(t, "shared closest nodes", countIf(findClosest(neighbor.File), func(n trace.Node) bool { return slices.Contains(closest, n) }), 20, 5)
	var rate, newSessionRate float64
	for _, operation := range expanded.Operations {
		if rate += operation.Rate; operation.NewSessions {
			newSessionRate += operation.Rate
		}
	}
	expectNear(t, "request rate", rate, 5000, 0.01)
	expectNear(t, "rate of new sessions", newSessionRate, 1250, 0.01)
}

func TestOverridesAndScale(t *testing.T) {
	expanded := expand(t, "lossy-transfer", 1, "scale=0.5", "crowds.0.size=10MB", "nodes.count=7", "controls.Transport.Controller=reno")
	reader := expanded.Nodes[expanded.Operations[0].Node]
	if reader.ID != 7 || reader.Link.Downlink != 50e6 || expanded.Files[0].Size != 5e6 {
		t.Errorf("reader is %+v and file is %+v", reader, expanded.Files[0])
	}
	if controls := string(expanded.Header.Controls); controls != `{"Transport":{"Controller":"reno"}}` {
		t.Errorf("controls are %s", controls)
	}
}

func TestLoadNamesTheCauseOfAnError(t *testing.T) {
	for override, expected := range map[string]string{
		"nodes.cuont=3":          `unknown field "cuont"`,
		"nodes.count":            "expected KEY=VALUE",
		"nodes.count=many":       "nodes.count",
		"nodes.count.x=1":        `has no field "x"`,
		"nodes.nat_share=2":      "nodes.nat_share is 2",
		"timing.measure=long":    `"long" is not a duration`,
		"faults.9.at=1s":         "not an index",
		"catalog.sizes.min=1GB":  "min <= median <= max",
		"nodes.versions=[0,0,0]": "nodes.versions",
	} {
		_, err := Load(filepath.Join(scenarioDirectory, "smoke.toml"), []string{override})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with %s: error %v, expected %q", override, err, expected)
		}
	}
	path := filepath.Join(t.TempDir(), "cycle.toml")
	if err := os.WriteFile(path, []byte(`extends = "cycle.toml"`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path, nil); err == nil || !strings.Contains(err.Error(), "nested") {
		t.Errorf("a cycle gave the error %v", err)
	}
}

func FuzzDecodeDocument(f *testing.F) {
	f.Add("[nodes]\ncount = 5\n[[faults]]\nkind = \"crash\"\nat = \"1s\"", "faults.0.select.count=2")
	f.Fuzz(func(t *testing.T, text, override string) {
		document := table{}
		if toml.Unmarshal([]byte(text), &document) != nil || applyOverride(document, override) != nil {
			return
		}
		if decoded, err := decodeDocument(document); err == nil && decoded.Nodes.Count < 1 {
			t.Errorf("a scenario with %d nodes was accepted", decoded.Nodes.Count)
		}
	})
}

func TestLaterCrowdReadsTheFileOfReadersThatExit(t *testing.T) {
	expanded := expand(t, "flash-crowd-exit", 1, "nodes.count=50")
	if len(expanded.Files) != 1 {
		t.Fatalf("two crowds have %d files, expected 1", len(expanded.Files))
	}
	for _, operation := range expanded.Operations {
		hasExit := slices.ContainsFunc(expanded.Faults, func(fault trace.Fault) bool {
			return fault.After == operation.ID && fault.Kind == trace.Outage && slices.Equal(fault.Nodes, []int{operation.Node})
		})
		if expected := operation.Label == "crowd" && expanded.Nodes[operation.Node].Role == trace.RoleClient; hasExit != expected {
			t.Errorf("operation %+v has an exit: %v, expected %v", operation, hasExit, expected)
		}
	}
}

func TestDiverseNodesDeclareNothing(t *testing.T) {
	nodes := expand(t, "peak-diverse", 1).Nodes
	expectNear(t, "always-on nodes", countIf(nodes, func(n trace.Node) bool { return n.AlwaysOn }), 0, 0)
	expectNear(t, "fast rented nodes", countIf(nodes, func(n trace.Node) bool { return n.Rented && n.Link.Uplink == 1e9 && n.Link.Downlink == 1e9 }), 100, 0)
	expectNear(t, "share of low-loss links", countIf(nodes, func(n trace.Node) bool { return n.Link.Loss < 0.03 })/float64(len(nodes)), 0.5, 0.05)
}

func TestSurgeMultipliesTheArrivals(t *testing.T) {
	operations := expand(t, "peak-surge", 1).Operations
	expectNear(t, "downloads of the surge", countIf(operations, func(o trace.Operation) bool { return o.Label == trace.LabelSurge }), 6*1.52*180, 130)
}

func TestBridgesBelongToNeitherSideAtFirst(t *testing.T) {
	expanded := expand(t, "two-step-partition", 1)
	first, second := expanded.Faults[0], expanded.Faults[1]
	expectNear(t, "share of bridges", float64(len(first.Bridges))/float64(2*len(second.Nodes)), 0.3, 0.01)
	expectNear(t, "bridges that are cut off", countIf(first.Bridges, func(node int) bool { return slices.Contains(first.Nodes, node) }), 0, 0)
	expectNear(t, "delay of the second step", float64(second.At-first.At), 35, 0)
}

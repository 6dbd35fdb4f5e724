package scenario

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestDrillStartsItsLoadAfterTheCrowd(t *testing.T) {
	drill := expand(t, "drill", 1, "nodes.count=200", "focus.lookup_rate=0", "timing.measure=1s")
	firstStarts := map[trace.OperationKind]trace.Seconds{trace.Download: 1000, trace.Upload: 1000}
	for _, operation := range drill.Operations {
		if operation.Label == "" {
			firstStarts[operation.Kind] = min(firstStarts[operation.Kind], operation.At)
		} else if size := drill.Nodes[operation.Node].CacheSize; (operation.Label == "crowd") != (size == 24<<20) {
			t.Fatalf("a reader of %s has a cache of %d bytes", operation.Label, size)
		}
	}
	expectNear(t, "time of the first download", float64(firstStarts[trace.Download]), 35, 0.1)
	expectNear(t, "time of the first upload", float64(firstStarts[trace.Upload]), 35, 0)
}

func TestDenseLookupsAndFaultsAreInTheDenseRange(t *testing.T) {
	expanded := expand(t, "density-full", 1, "nodes.count=1000", "timing.measure=5s")
	e, lookupCount := expander{trace: expanded}, 0.0
	for _, operation := range expanded.Operations {
		if key := e.hashFile(expanded.Files[operation.File]); operation.Label == trace.LabelDense && key[0] < 256>>5 {
			lookupCount++
		}
	}
	expectNear(t, "lookups in the dense range", lookupCount, 150, 40)
	expectNear(t, "restarts in the dense range", countIf(expanded.Faults, func(fault trace.Fault) bool {
		return fault.Duration == 5 && trace.DeriveNodeKey(1, fault.Nodes[0]).Public().ID()[0] < 256>>5
	}), 10, 0)
}

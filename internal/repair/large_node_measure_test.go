package repair

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
)

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func printDuration(name string, run func()) {
	startTime := time.Now()
	run()
	fmt.Printf("%s: %v\n", name, time.Since(startTime))
}

// TestMeasureLargeNode has what bench/largenode lacks: the 12,000 co-holders of the largest among 100,000 nodes.
// Its chunks lie around 80 positions, each with 150 other holders, and have 5.9 replicas.
func TestMeasureLargeNode(t *testing.T) {
	if flag.Lookup("measure").Value.String() != "true" {
		t.Skip("takes a minute; run with -measure")
	}
	const chunkCount, regionCount, regionNodeCount = 5_000_000, 80, 150
	random, nodes, heapBytes := rand.New(rand.NewPCG(1, 0)), makeHolderKeys(regionCount*regionNodeCount), measureHeap()
	index := newCoholderIndex(isAlwaysStored)
	printDuration("learn all chunks", func() {
		for range chunkCount {
			region, coholders := random.IntN(regionCount), make([]identity.PublicKey, 0, 5)
			for range min(4+random.IntN(10), 5) {
				coholders = append(coholders, nodes[region*regionNodeCount+random.IntN(regionNodeCount)])
			}
			index.setCoholders(makeKeyAt(uint64(region)<<56|random.Uint64N(1<<52)), coholders)
		}
	})
	fmt.Printf("index after learning: %d MB\n", (measureHeap()-heapBytes)/1e6)
	printDuration("save", func() { _ = index.writeIndex(io.Discard) })
	payload := encodePayload(index)
	printDuration(fmt.Sprintf("load %d MB", len(payload)/1e6), func() { index, _ = decodePayload(coholdersFormat, payload, isAlwaysStored) })
	fmt.Printf("index after a start: %d MB\n", (measureHeap()-heapBytes)/1e6)

	heapBytes = measureHeap()
	config := Config{}.WithDefaults()
	s := &assessor{config: config, coholders: index, presence: newPresenceTracker(config), massLosses: newMassLossDetector(config.GetPolicy(), nodes)}
	s.presence.setHolders(nil, nodes)
	for number, node := range nodes {
		s.presence.recordOutcome(node, number%8 > 0)
	}
	fmt.Printf("timers: %d MB\n", (measureHeap()-heapBytes)/1e6)
	printDuration("the timers' work between two scans", func() {
		for range 3 {
			s.presence.setHolders(nil, index.listAll())
		}
		for range 3 * config.GetScanInterval() / config.getProbeTick() {
			s.presence.takeDueProbes(placement.Verified, maxPresentProbes, time.Now(), func(identity.NodeID) membership { return membership{} })
		}
		for range ticksPerScan {
			s.presence.listAbsences()
		}
	})
	// With outages of 8 hours in 40, 3 of 7,200 home nodes leave in a minute.
	worsened := make(holderSet)
	for range 8 {
		worsened[provider.GetHolderTag(nodes[random.IntN(len(nodes))])] = true
	}
	printDuration("assess the chunks of 8 departed holders", func() {
		var a assessment
		for position := range index.iterateHeldBy(worsened) {
			a.keys, _ = index.appendCoholders(a.keys[:0], makeKeyAt(position))
			a.tags = a.tags[:0]
			for _, key := range a.keys {
				a.tags = append(a.tags, provider.GetHolderTag(key))
			}
			s.assessHolders(&a, a.tags)
		}
	})
}

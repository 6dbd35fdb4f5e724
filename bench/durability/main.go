// Command durability models the storage, repair traffic and losses of an archive of 3.2 million files on 20,000 nodes.
//
// It simulates the holders of one chunk in steps of an hour, with the product's repair policy and planner, which gives
// the traffic and the distribution of surviving replicas. The loss in a correlated failure is computed exactly from that
// distribution. Lifetimes and outages are exponential, a repair takes one step and always finds room, and the chunks
// of a file are lost independently of each other.
package main

import (
	"flag"
	"fmt"
	"math"

	"github.com/lumen-archive/lumen/internal/placement"
)

var (
	homeDays     = flag.Float64("home-days", 137, "median lifetime of a home node")
	rentedDays   = flag.Float64("rented-days", 365, "median lifetime of a rented node")
	outageHours  = flag.Float64("outage-hours", 8, "mean outage of a home node")
	yearCount    = flag.Int("years", 8000, "simulated years for each replica count")
	seed         = flag.Uint64("seed", 1, "seed of the simulation")
	isFilled     = flag.Bool("filled", false, "rented nodes keep their remaining space for new chunks, so that an old one has one rented replica")
	evictionDays = flag.Float64("eviction-days", 0, "with -filled, mean time until a rented node evicts that replica too; 0 is never")
	comparesEach = flag.Bool("compare", false, "also print the model with only some of the product's rules")
)

const nodeCount, fileCount = 20_000, 3.2e6

// rules selects which of the product's rules apply.
type rules struct {
	name string
	// Without keepsMix, a copy goes to a rented node while fewer than 3 are online.
	keepsMix, hasSecondParity, hasExtraReplicas bool
}

// failure destroys each rented and each home node with a probability.
type failure struct {
	name                                 string
	rentedRatio, homeRatio, countPerYear float64
}

// Placement does not recognize a provider with several allocations, so its nodes are a random part of the rented ones.
var failures = []failure{
	{"provider with 33% of rented", 1.0 / 3, 0, 0.1},
	{"provider with 15% of rented", 0.15, 0, 0.3},
	{"10% of all nodes", 0.1, 0.1, 0.5},
	{"30% of all nodes", 0.3, 0.3, 0},
	{"all rented nodes", 1, 0, 0},
}

func printModel(r rules, chunks []steadyState) {
	files := listFiles(r)
	smallCount := r.countReplicas(0)
	getLosses := func(computeLoss func(steadyState) float64) (losses chunkValues) {
		for count := placement.ReplicaCount; count <= placement.MaxReplicaCount; count++ {
			losses[count] = computeLoss(chunks[count])
		}
		return losses
	}
	contentBytes := files.computeMean(func(f file) float64 { return f.size })
	computeBytes := func(getValue func(steadyState) float64) float64 {
		values := getLosses(getValue)
		return files.computeMean(func(f file) float64 { return f.sumBytes(values) })
	}
	fmt.Printf("\n%s\n  storage: nominal %.2f, mean %.2f; repair: %.1f GB per node and month; rented replicas of a chunk: %.2f\n", r.name,
		computeBytes(func(s steadyState) float64 { return float64(s.replicaCount) })/contentBytes,
		computeBytes(func(s steadyState) float64 { return s.meanReplicaCount })/contentBytes,
		computeBytes(func(s steadyState) float64 { return s.copiesPerYear })/12*fileCount/nodeCount/1e9,
		chunks[placement.ReplicaCount].meanRentedCount)

	yearlyChunkLosses := getLosses(steadyState.computeChurnLoss)
	yearlyFileLoss := files.computeLoss(yearlyChunkLosses, smallCount)
	for _, f := range failures {
		losses := getLosses(func(s steadyState) float64 { return s.computeLoss(f) })
		fileLoss := files.computeLoss(losses, smallCount)
		yearlyFileLoss += f.countPerYear * fileLoss
		for count := range losses {
			yearlyChunkLosses[count] += f.countPerYear * losses[count]
		}
		fmt.Printf("  %-28s loss of a chunk with parity %.1e, without %.1e; files lost %.2g\n", f.name,
			losses[placement.ReplicaCount], losses[smallCount], fileCount*fileLoss)
	}
	fmt.Printf("  per year: loss of a file %.1e (%.1f nines); of a chunk with parity %.1e, without %.1e (%.1f nines; %.1f replicas)\n",
		yearlyFileLoss, -math.Log10(yearlyFileLoss), yearlyChunkLosses[placement.ReplicaCount], yearlyChunkLosses[smallCount],
		-math.Log10(yearlyChunkLosses[smallCount]), chunks[smallCount].meanReplicaCount)
}

func main() {
	flag.Parse()
	models := []rules{{"the product", true, true, true}}
	if *comparesEach {
		models = append(models,
			rules{name: "5 replicas, and parity from 1 chunk"},
			rules{name: "only the mix of holders", keepsMix: true},
			rules{name: "only the second parity chunk", hasSecondParity: true},
			rules{name: "only the extra replicas", hasExtraReplicas: true})
	}
	fmt.Printf("%.1f million files; median lifetimes of %g and %g days\n", fileCount/1e6, *homeDays, *rentedDays)
	chunks := make(map[bool][]steadyState)
	for _, r := range models {
		if chunks[r.keepsMix] == nil {
			chunks[r.keepsMix] = make([]steadyState, placement.MaxReplicaCount+1)
			for count := placement.ReplicaCount; count <= placement.MaxReplicaCount; count++ {
				chunks[r.keepsMix][count] = simulateChunk(count, r.keepsMix)
			}
		}
		printModel(r, chunks[r.keepsMix])
	}
}

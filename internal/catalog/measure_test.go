package catalog_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/wire"
)

var measuredEntryCount = flag.Int("measure", 0, "number of entries of TestMeasureCatalog; 0 skips it")

// drawOptions returns a link like those of the peak scenario: round trips of 20 to 250 ms, 3% loss and 30% NAT.
func drawOptions(random *rand.Rand, index int) nodetest.Options {
	roundTrip := time.Duration(20+230*math.Pow(random.Float64(), 1.8)) * time.Millisecond
	options := nodetest.Options{Link: netem.NewLink(20e6, 50e6, roundTrip, 0.03)}
	options.Config.AlwaysOn = index%5 == 0
	if index%10 >= 7 {
		options.NAT = netem.NATStrict
	}
	return options
}

func (a archive) measureLatency(label string, operation func(index int)) {
	const sampleCount = 40
	var durations []time.Duration
	for index := range sampleCount {
		startTime := time.Now()
		operation(index)
		durations = append(durations, time.Since(startTime).Round(time.Millisecond))
	}
	slices.Sort(durations)
	a.t.Logf("%s: p50 %v, p90 %v, max %v", label, durations[sampleCount/2], durations[sampleCount*9/10], durations[sampleCount-1])
}

func (a archive) measureListing(label string, client catalog.Client, filter wire.CatalogFilter, expectedCount int) {
	startTime, count := time.Now(), 0
	for entry, err := range client.List(a.t.Context(), filter) {
		must(entry, err)
		count++
	}
	a.t.Logf("%s: %d entries in %v", label, count, time.Since(startTime))
	if count != expectedCount {
		a.t.Errorf("%s: expected %d entries", label, expectedCount)
	}
}

// TestMeasureCatalog has 60 nodes. Its times are virtual, so they leave out CPU time.
func TestMeasureCatalog(t *testing.T) {
	if *measuredEntryCount == 0 {
		t.Skip("needs -measure")
	}
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 60
		random := rand.New(rand.NewPCG(1, 2))
		a := archive{nodetest.NewCluster(t, nodeCount, func(index int) nodetest.Options { return drawOptions(random, index) }), t}
		addClient := func() catalog.Client {
			return catalog.Client{Backend: a.AddClient(nodetest.Options{Link: netem.NewLink(20e6, 50e6, 100*time.Millisecond, 0.03)}), Network: a.Network.ID}
		}
		time.Sleep(2 * time.Minute) // The lists grow to their full length.
		a.writeStatements(*measuredEntryCount)
		client := addClient()
		time.Sleep(time.Minute)
		a.measureLatency("add with a name", func(index int) { a.publish(client, fmt.Sprint("name ", index), index) })
		a.measureLatency("resolve", func(index int) { must(client.Resolve(t.Context(), "test", fmt.Sprint("name ", index))) })
		a.measureLatency("resolve from a new client", func(index int) { must(addClient().Resolve(t.Context(), "test", fmt.Sprint("name ", index))) })
		a.measureLatency("add a second edition", func(index int) { a.publish(client, fmt.Sprint("name ", index), index+1) })
		a.measureLatency("add without a name", func(index int) { a.publish(client, "", *measuredEntryCount+index) })
		a.measureListing("first listing", client, wire.CatalogFilter{}, *measuredEntryCount+120)
		a.measureListing("second listing", client, wire.CatalogFilter{}, *measuredEntryCount+120)
		a.measureListing("search", client, wire.CatalogFilter{Search: "name 17"}, 2)
	})
}

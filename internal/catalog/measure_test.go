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
)

var isMeasuring = flag.Bool("measure", false, "run the measurements of docs/catalog.md")

// TestMeasureLatency uses links like those of the peak scenario: round trips of 20 to 250 ms, 3% loss and 30% NAT.
func TestMeasureLatency(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, sampleCount = 200, 40
		random := rand.New(rand.NewPCG(1, 2))
		drawOptions := func(index int) nodetest.Options {
			roundTrip := time.Duration(20+230*math.Pow(random.Float64(), 1.8)) * time.Millisecond
			options := nodetest.Options{Link: netem.NewLink(20e6, 100e6, roundTrip, 0.03)}
			options.Config.AlwaysOn = index%5 == 0
			if index%10 >= 7 {
				options.NAT = netem.NATStrict
			}
			return options
		}
		a := archive{nodetest.NewCluster(t, nodeCount, drawOptions), t}
		running := catalog.Client{Backend: a.AddClient(nodetest.Options{Link: netem.NewLink(20e6, 100e6, 100*time.Millisecond, 0.03)}), Network: a.Network.ID}
		time.Sleep(time.Minute)
		measure := func(label string, isNewClient bool, operation func(client catalog.Client, index int)) {
			var durations []time.Duration
			for index := range sampleCount {
				client, closeClient := running, func() error { return nil }
				if isNewClient {
					member := a.AddClient(drawOptions(1))
					client.Backend, closeClient = member, member.Close
				}
				start := time.Now()
				operation(client, index)
				durations = append(durations, time.Since(start).Round(time.Millisecond))
				must(0, closeClient())
			}
			slices.Sort(durations)
			t.Logf("%s, new client %t: p50 %v, p90 %v, max %v", label, isNewClient, durations[sampleCount/2], durations[sampleCount*9/10], durations[sampleCount-1])
		}
		for _, isNew := range []bool{false, true} {
			measure("add with a name", isNew, func(client catalog.Client, index int) { a.publish(client, fmt.Sprint(isNew, index), index) })
			measure("add", isNew, func(client catalog.Client, _ int) { a.publish(client, "", random.IntN(1<<30)) })
		}
		for _, isNew := range []bool{false, true} {
			measure("resolve", isNew, func(client catalog.Client, index int) {
				must(client.Resolve(t.Context(), "test", fmt.Sprint(!isNew, index)))
			})
		}
	})
}

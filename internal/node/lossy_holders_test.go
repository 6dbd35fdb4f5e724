package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestHealthySignerDeliversBesideLossyOnes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 12, nil)
		saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(1_500_000))
		for _, signer := range signers[1:] {
			link := netem.NewLink(30e6, 30e6, 40*time.Millisecond, 0)
			link.Up.Loss = 0.5
			if err := signer.Host.SetLink(link); err != nil {
				t.Fatal(err)
			}
		}
		var violation error
		for attempt := 0; attempt < 200 && violation == nil; attempt++ {
			reader, startTime := cluster.AddClient(nodetest.Options{}), time.Now()
			if err := reader.Fetch(saved.Key).Err; time.Since(startTime) > 15*time.Second {
				violation = fmt.Errorf("the fetch took %v, expected under 15s; successful: %t", time.Since(startTime), err == nil)
			}
		}
		knownbug.ExpectFailure(t, "F356", violation)
	})
}

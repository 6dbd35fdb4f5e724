package node_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func getUplinkOptions(uplink int64) nodetest.Options {
	return nodetest.Options{Link: netem.NewLink(uplink, 100e6, 40*time.Millisecond, 0)}
}

// The writer's copy takes 3.6 s, and four copies after it would take another 3.6 s.
func TestForwardingOverlapsTheWritersCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options {
			options := getUplinkOptions(40e6)
			options.Config.AlwaysOn = true
			return options
		})
		writer, data := cluster.AddClient(getUplinkOptions(10e6)), cluster.MakeData(chunk.MaxSize)
		startTime := time.Now()
		_, signers := cluster.Save(writer, data)
		assertFiveDistinctSigners(t, signers)
		if elapsed := time.Since(startTime); elapsed > 6*time.Second {
			t.Errorf("the save took %v, expected at most 6 s", elapsed)
		}
	})
}

func TestSaveSurvivesTheFailureOfAnyStreamingNode(t *testing.T) {
	for failedIndex := range 5 {
		t.Run(strconv.Itoa(failedIndex), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 7, func(int) nodetest.Options { return getUplinkOptions(40e6) })
				// A node that has measured its uplink reports a spare rate, which makes it a second forwarder.
				for _, member := range cluster.Nodes {
					cluster.Save(member, cluster.MakeData(500_000))
				}
				writer, data := cluster.AddClient(getUplinkOptions(10e6)), cluster.MakeData(chunk.MaxSize)
				receivedBefore := make(map[*nodetest.Member]int64)
				for _, member := range cluster.Nodes {
					receivedBefore[member] = member.Host.GetStats().ReceivedBytes
				}
				saved := make(chan error, 1)
				go func() {
					_, err := writer.SaveChunk(t.Context(), data, cluster.Publisher)
					saved <- err
				}()
				time.Sleep(2500 * time.Millisecond)
				receivers := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(member *nodetest.Member) bool {
					return member.Host.GetStats().ReceivedBytes-receivedBefore[member] < 100_000
				})
				if len(receivers) != 5 {
					t.Fatalf("%d nodes are receiving the body, expected 5", len(receivers))
				}
				receivers[failedIndex].SetCutOff(true)
				failureTime := time.Now()
				if err := <-saved; err != nil || time.Since(failureTime) > 14*time.Second {
					t.Fatalf("receiver %d failed: error %v after %v, expected a save before FORWARD times out", failedIndex, err, time.Since(failureTime))
				}
				assertFetched(t, cluster.AddClient(nodetest.Options{}).Fetch(chunk.Sum(data)), data)
			})
		})
	}
}

func TestForwardOfAnArrivingBody(t *testing.T) {
	for name, test := range map[string]struct {
		isCorrupt, isCanceled, hasOtherNonce bool
		expectedReason                       *wire.Reason
	}{
		"valid":       {},
		"corrupt":     {isCorrupt: true, expectedReason: new(wire.ReasonNoRoute)},
		"canceled":    {isCanceled: true, expectedReason: new(wire.ReasonBusy)},
		"other nonce": {isCorrupt: true, hasOtherNonce: true, expectedReason: new(wire.ReasonBusy)},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 5, nil)
				caller, holder := connectScriptedWriter(t, cluster)
				data := cluster.MakeData(chunk.MaxSize)
				store := buildStoreRequest(cluster, data)
				forward := &wire.Forward{Store: *store, Route: wire.Contacts{getContact(cluster.Nodes[1])}}
				if test.hasOtherNonce {
					forward.Store.Nonce = identity.GenerateNonce()
				}
				if test.isCorrupt {
					data[0]++
				}
				forwarded := make(chan error, 1)
				go func() { forwarded <- caller.Call(t.Context(), holder, forward, &wire.Receipt{}) }()
				time.Sleep(200 * time.Millisecond)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if test.isCanceled {
					time.AfterFunc(200*time.Millisecond, cancel)
				}
				storeErr := sendStore(ctx, caller, holder, store, data)
				if (storeErr == nil) != (test.expectedReason == nil) {
					t.Errorf("STORE: unexpected result %v", storeErr)
				}
				err := <-forwarded
				if test.expectedReason == nil && err != nil || test.expectedReason != nil && !rpc.IsRejected(err, *test.expectedReason) {
					t.Errorf("FORWARD: %v, expected the rejection %v", err, test.expectedReason)
				}
			})
		})
	}
}

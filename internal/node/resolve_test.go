package node_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// peersCounter counts the PEERS answers that a node receives.
type peersCounter struct{ atomic.Int32 }

func (c *peersCounter) ObserveMessage(messageType transport.MessageType, _ int, _ bool) {
	if messageType == wire.TypePeers {
		c.Add(1)
	}
}

func (*peersCounter) ObserveRequest(transport.MessageType, func() int) func(transport.Outcome) {
	return func(transport.Outcome) {}
}

func TestSlowFetchSeldomSearchesForDeadHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Version 2 makes no copies, so the fetch stays slow.
		cluster := nodetest.NewCluster(t, 25, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Version: 2}} })
		data := cluster.MakeData(chunk.MaxSize)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for _, signer := range signers[1:] {
			signer.SetCutOff(true)
		}
		if err := signers[0].Host.SetLink(netem.NewLink(netem.Mbit, 50*netem.Mbit, 40*time.Millisecond, 0)); err != nil {
			t.Fatal(err)
		}
		var counter peersCounter
		fetched := cluster.AddClient(nodetest.Options{Config: node.Config{Observer: &counter}}).Fetch(result.Key)
		t.Logf("%d answers in %v", counter.Load(), fetched.Trace.Finish)
		// Each of the 4 dead holders may be searched for 8 times, at 20 answers a search.
		if !bytes.Equal(fetched.Data, data) || counter.Load() > 4*8*20 {
			t.Errorf("the fetch ended with %v after %d answers", fetched.Err, counter.Load())
		}
	})
}

package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The flooding peer asks for the authorization, so the only signer gives it the priority of a copy,
// and redirects readers to it. It serves nothing.
func TestFalseCopyCannotStarveReaders(t *testing.T) {
	for _, uplinkRate := range []int64{5e6, 20e6} {
		for _, copyBlockCount := range []uint16{0, wire.MaxRangeBlocks} {
			t.Run(fmt.Sprintf("uplink=%d/blocks=%d", uplinkRate, copyBlockCount), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) { fetchDuringFalseCopy(t, uplinkRate, copyBlockCount) })
			})
		}
	}
}

func fetchDuringFalseCopy(t *testing.T, uplinkRate int64, copyBlockCount uint16) {
	cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options {
		return nodetest.Options{Link: netem.NewLink(uplinkRate, 50e6, 40*time.Millisecond, 0)}
	})
	writer, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(256<<10)
	result, signers := cluster.Save(writer, data)
	other, _ := cluster.Save(writer, cluster.MakeData(len(data)))
	for _, signer := range signers[1:] {
		signer.SetCutOff(true)
	}
	flooder, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
	target := wire.Contact{Key: signers[0].Key.Public(), Address: signers[0].GetAddress()}
	gets := []*wire.Get{
		{Key: result.Key, BlockCount: copyBlockCount, Authorization: true},
		// Another chunk keeps the uplink congested.
		{Key: other.Key, BlockCount: wire.MaxRangeBlocks},
	}
	go func() {
		for rpc.Sleep(t.Context(), 20*time.Millisecond) {
			for _, get := range gets {
				flooder.Start(target, transport.Call{Message: wire.Encode(get), MaxResponseBody: get.GetMaxBodySize(), OnDone: func(transport.Response, error) {}})
			}
		}
	}()
	time.Sleep(3 * time.Second)
	assertFetched(t, cluster.AddClient(nodetest.Options{}).Fetch(result.Key), data)
}

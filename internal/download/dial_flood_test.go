package download_test

import (
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startDialFlood requests key from holder on dialRate new sessions a second, until the test ends. Each
// caller is a new process, which has no backoff.
func startDialFlood(t *testing.T, cluster *nodetest.Cluster, holder *nodetest.Member, key chunk.Key, dialRate int) {
	target := wire.Contact{Key: holder.Key.Public(), ID: holder.Key.Public().ID(), Address: holder.GetAddress()}
	request := wire.Encode(&wire.Get{Key: key, BlockCount: 1})
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	callers.Go(func() {
		for rpc.Sleep(t.Context(), time.Second/time.Duration(dialRate)) {
			self := rpc.NewSelf(cluster.Network.ID, identity.GenerateKeyPair(), identity.Record{}, time.Now())
			host := cluster.Links.MustAddHost(netem.HostConfig{Link: newCrowdLink(20e6)})
			caller, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, 1), 1, transport.Config{Conn: host})
			if err != nil {
				t.Error(err)
				return
			}
			caller.Serve()
			callers.Go(func() {
				_, _ = caller.Exchange(t.Context(), target, request, chunk.BlockSize) // Most are refused.
				if err := caller.Close(); err != nil {
					t.Error(err)
				}
			})
		}
	})
}

// The flood and the readers request different chunks, of which one holder is the last signer.
func TestLastSignerServesReadersDuringAFloodOfDials(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const readerCount, dialRate = 20, 150
		cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options { return nodetest.Options{Link: newCrowdLink(20e6)} })
		writer, hotData, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(8<<10), cluster.MakeData(1<<10)
		cluster.Save(writer, hotData)
		_, signers := cluster.Save(writer, data)
		for _, signer := range signers[1:] {
			signer.SetCutOff(true)
		}
		if err := signers[0].Host.SetLink(newCrowdLink(256e3)); err != nil {
			t.Fatal(err)
		}
		if failureCount, _ := runCrowd(t, cluster, data, readerCount, time.Second); failureCount > 0 {
			t.Fatalf("%d of %d fetches failed before the flood, expected 0", failureCount, readerCount)
		}
		startDialFlood(t, cluster, signers[0], chunk.Sum(hotData), dialRate)
		time.Sleep(3 * time.Second)
		if failureCount, _ := runCrowd(t, cluster, data, readerCount, time.Second); failureCount > 0 {
			t.Errorf("%d of %d fetches failed, expected 0", failureCount, readerCount)
		}
	})
}

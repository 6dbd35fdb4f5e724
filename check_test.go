package lumen_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/lumentest"
)

func TestCheckFailsOnceItsNodeHasStopped(t *testing.T) {
	network, data := lumentest.Start(t, lumentest.Options{}), make([]byte, lumen.MaxChunkSize+1)
	must(rand.Read(data))
	saved := must(network.Client.Put(t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: network.Publisher}))
	connection := must(lumen.ConnectNode(t.Context(), network.GetDataDirectory(0)))
	for _, test := range []struct {
		client *lumen.Client
		stop   func() error
	}{{network.Client, network.Client.Close}, {connection.NewClient(0), network.Nodes[0].Close}} {
		// The first check caches the manifest, so that the second gets as far as the chunks.
		must(test.client.Check(t.Context(), saved.CID, lumen.CheckOptions{}))
		must(0, test.stop())
		if result, err := test.client.Check(t.Context(), saved.CID, lumen.CheckOptions{}); err == nil || result.ShortCount > 0 {
			t.Errorf("Check = %+v, %v, expected an error and no short chunk", result, err)
		}
	}
}

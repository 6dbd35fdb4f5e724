package lumen_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/lumentest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestClientsOfEveryKind(t *testing.T) {
	connection := must(lumen.ConnectNode(t.Context(), testNetwork.GetDataDirectory(1)))
	for name, client := range map[string]*lumen.Client{
		"standalone": testNetwork.Client, "node": testNetwork.Nodes[0].Client(), "connection": connection.NewClient(0),
	} {
		t.Run(name, func(t *testing.T) {
			ctx, directory, data := t.Context(), t.TempDir(), make([]byte, lumen.MaxChunkSize+1)
			must(rand.Read(data))
			saved := must(client.Put(ctx, bytes.NewReader(data), lumen.PutOptions{Publisher: testNetwork.Publisher, ReceiptDirectory: directory}))
			bundle := must(lumen.OpenReceipts(directory, testNetwork.Network, saved.CID))
			defer bundle.Close()
			if summary := must(lumen.VerifyReceipts(testNetwork.Network, bundle)); summary.ChunkCount != 3 {
				t.Fatalf("summary is %+v", summary)
			}

			output := must(os.Create(filepath.Join(directory, "copy")))
			defer output.Close()
			must(client.Get(ctx, saved.CID, output, lumen.GetOptions{}))
			if !bytes.Equal(must(os.ReadFile(output.Name())), data) {
				t.Fatal("the copy differs")
			}
			if result := must(client.Check(ctx, saved.CID, lumen.CheckOptions{})); result.ChunkCount != 3 || result.ShortCount != 0 {
				t.Fatalf("check result is %+v", result)
			}

			canceled, cancel := context.WithCancel(ctx)
			cancel()
			_, canceledErr := client.Get(canceled, saved.CID, output, lumen.GetOptions{})
			_, absentErr := client.Get(ctx, lumen.CID{Key: lumen.ChunkKey{1}}, output, lumen.GetOptions{})
			_, unauthorizedErr := client.Put(ctx, strings.NewReader("x"), lumen.PutOptions{})
			if !errors.Is(canceledErr, context.Canceled) || !errors.Is(absentErr, lumen.ErrNotFound) || !errors.Is(unauthorizedErr, lumen.ErrRefused) {
				t.Fatalf("errors are %v; %v; %v", canceledErr, absentErr, unauthorizedErr)
			}
		})
	}
}

func TestUploadNeedsFiveReceipts(t *testing.T) {
	network := lumentest.Start(t, lumentest.Options{NodeCount: lumen.ReplicaCount, Configure: func(index int, config *lumen.NodeConfig) {
		if index == 0 {
			config.Quota = 1000
		}
	}})
	_, err := network.Client.Put(t.Context(), bytes.NewReader(make([]byte, 2000)), lumen.PutOptions{Publisher: network.Publisher})
	if refused, ok := errors.AsType[*lumen.RefusedError](err); !ok || refused.ReceiptCount != 4 || !errors.Is(err, lumen.ErrRefused) {
		t.Fatalf("got %v, expected a refusal with 4 receipts", err)
	}
}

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

func TestTimeoutNamesBootstrapPeersOnlyIfNoneAnswered(t *testing.T) {
	network := lumentest.Start(t, lumentest.Options{NodeCount: lumen.ReplicaCount})
	// One node answers, but is too few to deny a key.
	for _, liveCount := range []int{1, 0} {
		for _, node := range network.Nodes[liveCount:] {
			_ = node.Close()
		}
		client := must(lumen.NewClient(network.Network, lumen.ClientOptions{Timeout: 2 * time.Second}))
		_, err := client.Stat(t.Context(), lumen.CID{Key: lumen.ChunkKey{1}}, "")
		must(0, client.Close())
		if !errors.Is(err, lumen.ErrTimeout) || strings.Contains(err.Error(), "no bootstrap peer") != (liveCount == 0) {
			t.Errorf("with %d live nodes, got %v", liveCount, err)
		}
	}
}

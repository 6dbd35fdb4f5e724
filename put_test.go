package lumen_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/lumentest"
)

func TestConcurrentPutsShareAReceiptDirectory(t *testing.T) {
	options := lumen.PutOptions{Publisher: testNetwork.Publisher, ReceiptDirectory: t.TempDir()}
	var uploads errgroup.Group
	for index := range 256 {
		uploads.Go(func() error {
			saved, err := testNetwork.Client.Put(t.Context(), strings.NewReader(fmt.Sprint("upload ", index)), options)
			if err != nil {
				return err
			}
			bundle, err := lumen.OpenReceipts(options.ReceiptDirectory, testNetwork.Network, saved.CID)
			if err != nil {
				return err
			}
			defer bundle.Close()
			_, err = lumen.VerifyReceipts(testNetwork.Network, bundle)
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestUploadThatCannotFitSendsNothing(t *testing.T) {
	network := lumentest.Start(t, lumentest.Options{NodeCount: lumen.ReplicaCount, Configure: func(_ int, config *lumen.NodeConfig) {
		config.Quota = 23e6
		config.ProviderLimit = 1000
	}})
	path, options := filepath.Join(t.TempDir(), "file"), lumen.PutOptions{Publisher: network.Publisher}
	data := make([]byte, 24e6)
	must(rand.Read(data))
	must(0, os.WriteFile(path, data, 0o644))
	_, err := network.Client.PutPath(t.Context(), path, options)
	refused, isRefused := errors.AsType[*lumen.RefusedError](err)
	if !isRefused || refused.Cause != lumen.CauseFull || lumen.IsRetryable(err) || network.Nodes[0].GetStatus().ChunkCount > 0 {
		t.Fatalf("got %v, and a node has %d chunks", err, network.Nodes[0].GetStatus().ChunkCount)
	}

	// The first upload fits only without parity, and the second only because it is stored.
	must(0, os.Truncate(path, 18e6))
	for range 2 {
		if saved, err := network.Client.PutPath(t.Context(), path, options); err != nil || saved.ParityErr == nil {
			t.Fatalf("got %+v, %v", saved, err)
		}
	}
}

func TestOnlyTransientRefusalsAreRetryable(t *testing.T) {
	_, unauthorizedErr := testNetwork.Client.Put(t.Context(), strings.NewReader("x"), lumen.PutOptions{})
	if refused, isRefused := errors.AsType[*lumen.RefusedError](unauthorizedErr); !isRefused || refused.Cause != lumen.CauseUnauthorized {
		t.Fatalf("got %v, expected CauseUnauthorized", unauthorizedErr)
	}
	for err, expected := range map[error]bool{
		unauthorizedErr: false, lumen.ErrNotFound: false, context.Canceled: false, lumen.ErrTimeout: true, lumen.ErrNoNode: true,
		fmt.Errorf("upload: %w", &lumen.RefusedError{Cause: lumen.CauseUnavailable}): true,
	} {
		if lumen.IsRetryable(err) != expected {
			t.Errorf("IsRetryable(%v) is %t", err, !expected)
		}
	}
}

func TestErrorSaysThatNoBootstrapPeerAnswers(t *testing.T) {
	unresponsive := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer unresponsive.Close()
	network := *testNetwork.Network
	network.Bootstrap = []lumen.BootstrapPeer{{Key: network.Bootstrap[0].Key, Address: unresponsive.LocalAddr().String()}}
	client := must(lumen.NewClient(&network, lumen.ClientOptions{Timeout: 200 * time.Millisecond}))
	defer client.Close()
	if _, err := client.Stat(t.Context(), lumen.CID{IsManifest: true}, ""); !lumen.IsRetryable(err) || !strings.Contains(err.Error(), "no bootstrap peer") {
		t.Fatalf("got %v", err)
	}
}

func TestUploadWithParityPublishesOneEdition(t *testing.T) {
	archivetest.Run(t, 5, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		if entry := must(a.NewClient().ResolveName(t.Context(), a.Publisher.Name(), "site")); entry.CID != a.CID || entry.Edition != 1 {
			t.Errorf("the name resolves to %+v, expected edition 1 with CID %s", entry, a.CID)
		}
	})
}

func TestCloseEndsPutWhoseReaderBlocks(t *testing.T) {
	network, _ := lumen.CreateNetwork(true)
	node, err := lumen.StartNode(network, lumen.NodeConfig{DataDirectory: t.TempDir(), Listen: netip.MustParseAddrPort("127.0.0.1:0"), Founder: true})
	if err != nil {
		t.Fatal(err)
	}
	reader, writer := io.Pipe()
	defer writer.Close()
	defer node.Close()
	go func() {
		_, _ = writer.Write([]byte("x"))
		_ = node.Close()
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := node.Client().Put(ctx, reader, lumen.PutOptions{}); err == nil || ctx.Err() != nil {
		t.Errorf("error %v, expected a failure at Close", err)
	}
}

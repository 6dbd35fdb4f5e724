package storeddata_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
)

// releasedTreeCID is the CID that both releases printed for buildReleasedTree.
const releasedTreeCID = "bafyr4ic5puey6lhudx2ftklipagf7vy7m6shd5bh3uptsblf7dzbcnzhu4"

// fixture names a directory of testdata, and has the figures that its release printed for each node.
type fixture struct {
	name                                     string
	chunkCount, recordCount, revocationCount int
}

var (
	secondRelease = fixture{name: "second-release", chunkCount: 20, recordCount: 100, revocationCount: 2}
	thirdRelease  = fixture{name: "third-release", chunkCount: 43, recordCount: 215, revocationCount: 3}
)

func buildReleasedTree() map[string][]byte {
	const line, largeSize = "The large file of the fixture.\n", 4_500_000
	var numbers []byte
	for number := range 5000 {
		numbers = fmt.Appendln(numbers, number+1)
	}
	return map[string][]byte{
		"large.txt":           bytes.Repeat([]byte(line), largeSize/len(line)+1)[:largeSize],
		"letters/numbers.txt": numbers,
		"run.sh":              []byte("#!/bin/sh\n"),
	}
}

// releasedDevnet is a copy of the data directories of a fixture, in virtual time.
type releasedDevnet struct {
	fixture
	t         *testing.T
	directory string
	network   *lumen.Network
	links     *netem.TestNetwork
}

func runEachReleasedDevnet(t *testing.T, test func(*testing.T, *releasedDevnet)) {
	t.Parallel()
	for _, released := range []fixture{secondRelease, thirdRelease} {
		t.Run(released.name, func(t *testing.T) { runReleasedDevnet(t, released, test) })
	}
}

// runReleasedDevnet sets the clock to one minute after the fixture was written, so that its age never changes.
func runReleasedDevnet(t *testing.T, released fixture, test func(*testing.T, *releasedDevnet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		archive := must(zip.OpenReader(filepath.Join("../../testdata", released.name, "devnet.zip")))
		defer archive.Close()
		d := &releasedDevnet{fixture: released, t: t, directory: t.TempDir()}
		must(0, os.CopyFS(d.directory, archive))
		time.Sleep(time.Until(must(fs.Stat(archive, "nodes/000/repair-timers.bin")).ModTime()) + time.Minute)
		d.network = must(lumen.LoadNetwork(filepath.Join(d.directory, "network.toml")))
		d.links = netem.NewTestNetwork(t)
		for index := range d.network.Bootstrap {
			d.network.Bootstrap[index].Address = netip.AddrPortFrom(netem.MakeAddress(0, 1000+index), lumen.DefaultPort).String()
		}
		test(t, d)
	})
}

func (d *releasedDevnet) startMember(host netem.HostConfig, dataDirectory string) *node.Node {
	host.Link = netem.NewLink(100e6, 100e6, 10*time.Millisecond, 0)
	started := must(node.Start(node.Config{Network: d.network, Conn: d.links.MustAddHost(host), DataDirectory: dataDirectory}))
	d.t.Cleanup(func() { must(0, started.Close()) })
	return started
}

func (d *releasedDevnet) startNode(index int) *node.Node {
	address := netip.MustParseAddrPort(d.network.Bootstrap[index].Address)
	return d.startMember(netem.HostConfig{Address: address.Addr(), Port: address.Port()}, filepath.Join(d.directory, "nodes", fmt.Sprintf("%03d", index)))
}

// startNetwork starts every node, and returns a new client.
func (d *releasedDevnet) startNetwork() *archivetest.Client {
	for index := range d.network.Bootstrap {
		d.startNode(index)
	}
	time.Sleep(time.Minute)
	return archivetest.NewClient(d.network, d.startMember(netem.HostConfig{}, ""), 0)
}

func (d *releasedDevnet) loadPublisher(name string) *lumen.Publisher {
	return must(lumen.LoadPublisher(filepath.Join(d.directory, name+".key")))
}

func (d *releasedDevnet) assertTreeIsReadable(client *archivetest.Client) {
	d.t.Helper()
	for path, expected := range buildReleasedTree() {
		if actual, err := fs.ReadFile(client.FS(d.t.Context(), must(lumen.ParseCID(releasedTreeCID))), path); err != nil || !bytes.Equal(actual, expected) {
			d.t.Errorf("%s: read %d bytes with error %v, expected the %d uploaded bytes", path, len(actual), err, len(expected))
		}
	}
}

func computeTextCID(t *testing.T, text string) lumen.CID {
	return must(lumen.Preview(t.Context(), strings.NewReader(text))).CID
}

// Each node runs alone, so that it cannot copy from another what it failed to load.
func TestReleasedDirectoryOpensWhole(t *testing.T) {
	runEachReleasedDevnet(t, func(t *testing.T, d *releasedDevnet) {
		for index, peer := range d.network.Bootstrap {
			started := d.startNode(index)
			time.Sleep(time.Second)
			status := started.GetStatus()
			if status.PublicKey != peer.Key || status.ChunkCount != d.chunkCount || status.DamagedChunkCount != 0 ||
				status.ProviderRecordCount != d.recordCount || status.RevokedPublisherCount != d.revocationCount || status.Traffic.Lifetime.ReceivedBytes < 4e6 {
				t.Errorf("node %d: status %+v, expected key %v, %d intact chunks, %d records, %d revocations and over 4 MB of lifetime traffic",
					index, status, peer.Key, d.chunkCount, d.recordCount, d.revocationCount)
			}
			d.assertTreeIsReadable(archivetest.NewClient(d.network, started, 0))
			must(0, started.Close())
		}
	})
}

func TestReleasedNetworkKeepsItsState(t *testing.T) {
	runEachReleasedDevnet(t, func(t *testing.T, d *releasedDevnet) {
		client, ctx, treeCID := d.startNetwork(), t.Context(), must(lumen.ParseCID(releasedTreeCID))
		d.assertTreeIsReadable(client)
		if result, err := client.Check(ctx, treeCID, lumen.CheckOptions{}); err != nil || result.MinLiveReplicas != lumen.ReplicaCount ||
			result.ParityChunkCount == 0 || result.ShortParityCount != 0 {
			t.Errorf("check: %+v with error %v, expected %d replicas of the content and its parity", result, err, lumen.ReplicaCount)
		}
		bundle := must(lumen.OpenReceipts(filepath.Join(d.directory, "receipts"), d.network, treeCID))
		defer bundle.Close()
		must(lumen.VerifyReceipts(d.network, bundle))

		for text, expectedErr := range map[string]error{
			"The first edition.\n":                           nil,
			"Saved by a publisher that was revoked later.\n": nil,
			"Taken down and restored.\n":                     nil,
			"Taken down.\n":                                  lumen.ErrBlocked,
			"Never saved.\n":                                 lumen.ErrNotFound,
		} {
			if actual, err := readContent(t, client, computeTextCID(t, text)); !errors.Is(err, expectedErr) || err == nil && actual != text {
				t.Errorf("read of %q: %q with error %v, expected error %v", text, actual, err, expectedErr)
			}
		}

		if entry, err := client.ResolveName(ctx, "default", "letters"); err != nil || entry.CID != treeCID {
			t.Errorf("default/letters resolves to %+v with error %v, expected %v", entry, err, treeCID)
		}
		if entry, err := client.ResolveName(ctx, "voided", "void"); !errors.Is(err, lumen.ErrNotFound) {
			t.Errorf("voided/void resolves to %+v with error %v, expected not-found", entry, err)
		}

		// No node is a founder, so an upload needs the stored voter lists.
		result, err := client.Put(ctx, strings.NewReader("The third edition.\n"), lumen.PutOptions{Publisher: d.loadPublisher("publisher"), Name: "letters"})
		if entry, _ := client.ResolveName(ctx, "default", "letters"); err != nil || entry.CID != result.CID || entry.Edition != 3 {
			t.Errorf("put: error %v and entry %+v, expected edition 3", err, entry)
		}
		for _, name := range []string{"former", "voided"} {
			if _, err := client.Put(ctx, strings.NewReader(name), lumen.PutOptions{Publisher: d.loadPublisher(name)}); !errors.Is(err, lumen.ErrRefused) {
				t.Errorf("put with the revoked key %s: %v, expected a refusal", name, err)
			}
		}
	})
}

func readContent(t *testing.T, client *archivetest.Client, cid lumen.CID) (string, error) {
	file, err := client.Open(t.Context(), cid, "")
	if err != nil {
		return "", err
	}
	defer file.Close()
	var content bytes.Buffer
	_, err = content.ReadFrom(file)
	return content.String(), err
}

func TestReleasedParityAndMarksOutliveChunks(t *testing.T) {
	runEachReleasedDevnet(t, func(t *testing.T, d *releasedDevnet) {
		unprotectedCID := computeTextCID(t, "The first edition.\n")
		lastChunkCID := computeTextCID(t, string(buildReleasedTree()["large.txt"][4<<20:]))
		for _, cid := range []lumen.CID{unprotectedCID, lastChunkCID} {
			paths := must(filepath.Glob(filepath.Join(d.directory, "nodes", "*", "chunks", cid.Key.String()+"-*")))
			if len(paths) != lumen.ReplicaCount {
				t.Fatalf("%v has %d replicas, expected %d", cid, len(paths), lumen.ReplicaCount)
			}
			for _, path := range paths {
				must(0, os.Remove(path))
			}
		}
		// Without provider records, only the voters' mark distinguishes the chunk from an absent one.
		for _, path := range must(filepath.Glob(filepath.Join(d.directory, "nodes", "*", "records"))) {
			must(0, os.RemoveAll(path))
		}
		client := d.startNetwork()
		d.assertTreeIsReadable(client)
		for cid, expectedErr := range map[lumen.CID]error{unprotectedCID: lumen.ErrTimeout, computeTextCID(t, "Never saved.\n"): lumen.ErrNotFound} {
			if _, err := readContent(t, client, cid); !errors.Is(err, expectedErr) {
				t.Errorf("read of %v: %v, expected %v", cid, err, expectedErr)
			}
		}
	})
}

func TestTreeKeepsItsReleasedCID(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the tree has an executable bit and a symbolic link")
	}
	directory, tree := t.TempDir(), buildReleasedTree()
	must(0, os.Mkdir(filepath.Join(directory, "letters"), 0o755))
	for path, content := range tree {
		must(0, os.WriteFile(filepath.Join(directory, path), content, 0o644))
	}
	must(0, os.Chmod(filepath.Join(directory, "run.sh"), 0o755))
	must(0, os.Symlink("letters/numbers.txt", filepath.Join(directory, "link")))
	if actual := must(lumen.PreviewPath(t.Context(), directory, lumen.PutOptions{AllowOwnerOnly: true})).CID; actual.String() != releasedTreeCID {
		t.Errorf("the tree has the CID %v, expected %s", actual, releasedTreeCID)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

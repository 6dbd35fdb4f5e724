// Package archivetest runs the public API on an emulated network, in virtual time.
package archivetest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// Archive has a published tree, in virtual time.
type Archive struct {
	*nodetest.Cluster
	T         *testing.T
	Moderator *lumen.Publisher
	Contents  map[string][]byte
	CID       lumen.CID
	Signers   map[lumen.ChunkKey][]*nodetest.Member
}

// Run calls test in parallel with other tests, after publishing files of the given sizes on nodeCount nodes.
func Run(t *testing.T, nodeCount int, sizes map[string]int, test func(*testing.T, *Archive)) {
	runArchive(t, nodeCount, sizes, node.Config{}, test)
}

// RunWithMaxReplicaCount is Run on nodes that keep at most maxReplicaCount replicas of a chunk.
func RunWithMaxReplicaCount(t *testing.T, nodeCount, maxReplicaCount int, sizes map[string]int, test func(*testing.T, *Archive)) {
	runArchive(t, nodeCount, sizes, node.Config{Repair: repair.Config{MaxReplicaCount: maxReplicaCount}}, test)
}

// RunWithoutRebuild is Run for a test that leaves a chunk without a live replica, and decides itself when that is restored.
func RunWithoutRebuild(t *testing.T, nodeCount int, sizes map[string]int, test func(*testing.T, *Archive)) {
	runArchive(t, nodeCount, sizes, node.Config{Controls: node.Controls{DisableRebuild: true}}, test)
}

// RunWithSignersOnly is RunWithoutRebuild for a test that needs the Signers of a chunk to be all of its holders.
// Otherwise they add optional replicas at any time after the upload.
func RunWithSignersOnly(t *testing.T, nodeCount int, sizes map[string]int, test func(*testing.T, *Archive)) {
	config := node.Config{Controls: node.Controls{DisableRebuild: true}, Repair: repair.Config{MaxReplicaCount: lumen.ReplicaCount}}
	runArchive(t, nodeCount, sizes, config, test)
}

func runArchive(t *testing.T, nodeCount int, sizes map[string]int, config node.Config, test func(*testing.T, *Archive)) {
	t.Parallel()
	config.Repair.AbsenceTimeout, config.Repair.UrgentDelay = 5*time.Minute, 5*time.Minute
	synctest.Test(t, func(t *testing.T) {
		a := &Archive{T: t, Contents: make(map[string][]byte), Signers: make(map[lumen.ChunkKey][]*nodetest.Member)}
		a.Cluster = nodetest.NewCluster(t, nodeCount, func(index int) (options nodetest.Options) {
			options.Config = config
			if index >= 12 && index%3 == 0 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		a.Moderator = must(lumen.IssueModerator(a.Network, a.Root, "moderator"))
		for name, size := range sizes {
			a.Contents[name] = a.MakeData(size)
		}
		a.CID = a.PublishContents()
		test(t, a)
	})
}

// NewClient returns a client with a node of its own.
func (a *Archive) NewClient() *Client {
	return NewClient(a.Network, a.AddClient(nodetest.Options{}).Node, 0)
}

// PublishContents uploads Contents as the next edition of the name "site".
func (a *Archive) PublishContents() lumen.CID {
	return a.PublishWithClient(a.NewClient(), lumen.PutOptions{Name: "site"})
}

// PublishWithClient uploads Contents, and records the Signers of each chunk.
func (a *Archive) PublishWithClient(client *Client, options lumen.PutOptions) lumen.CID {
	directory := a.T.TempDir()
	for name, content := range a.Contents {
		must(0, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	options.Publisher, options.AllowOwnerOnly = a.Publisher, true
	options.OnChunk = func(saved lumen.SavedChunk) {
		a.Signers[saved.Key] = slices.DeleteFunc(slices.Clone(a.Nodes), func(member *nodetest.Member) bool {
			return !slices.ContainsFunc(saved.Receipts, func(receipt lumen.Receipt) bool { return receipt.Signer == member.Key.Public() })
		})
	}
	return must(client.PutPath(a.T.Context(), directory, options)).CID
}

func (a *Archive) TakeDown(path string) (undo func()) {
	client := a.NewClient()
	must(0, client.TakeDown(a.T.Context(), must(client.PlanTakedown(a.T.Context(), a.CID, path)), a.Moderator))
	return func() {
		other := a.NewClient()
		must(0, other.UndoTakedown(a.T.Context(), must(other.PlanTakedown(a.T.Context(), a.CID, path)), a.Moderator))
	}
}

// RequireBlocked reads every file, and expects exactly blockedNames to be blocked.
func (a *Archive) RequireBlocked(client *Client, blockedNames ...string) {
	a.T.Helper()
	for name, expected := range a.Contents {
		var actual []byte
		file, err := client.Open(a.T.Context(), a.CID, name)
		if err == nil {
			actual, err = io.ReadAll(file)
		}
		var expectedErr error
		if slices.Contains(blockedNames, name) {
			expected, expectedErr = nil, lumen.ErrBlocked
		}
		if !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
			a.T.Fatalf("%s: %d bytes and %v, expected %d and %v", name, len(actual), err, len(expected), expectedErr)
		}
	}
}

// GroupSizes gives one parity group with one parity chunk. Each file is a chunk of its own.
var GroupSizes = map[string]int{"a": 2 << 20, "b": 2 << 20, "c": 2 << 20, "d": 2 << 20, "e": 2 << 20}

func (a *Archive) RevokePublisher() {
	revoking := *a.Network
	must(0, revoking.Revoke(a.Root, a.Publisher.Public()))
	must(0, a.NewClient().PublishRevocations(a.T.Context(), &revoking))
	time.Sleep(time.Minute)
}

func (a *Archive) ListReplicaPaths(name string) (paths []string) {
	for _, member := range a.Nodes {
		fileName := fmt.Sprintf("%s-%d", chunk.Sum(a.Contents[name]), len(a.Contents[name]))
		paths = append(paths, must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", fileName)))...)
	}
	return paths
}

func (a *Archive) DeleteReplicas(name string) {
	if !a.Nodes[0].Options.Config.Controls.DisableRebuild {
		a.T.Fatal("DeleteReplicas needs RunWithoutRebuild, because a rebuild would race with the test")
	}
	for _, path := range a.ListReplicaPaths(name) {
		must(0, os.Remove(path))
	}
	time.Sleep(30 * time.Second) // The stores close their descriptors.
}

func (a *Archive) RequireIntactReplicas(name string, expectedCount int) {
	a.T.Helper()
	count := 0
	for _, path := range a.ListReplicaPaths(name) {
		if bytes.HasPrefix(must(os.ReadFile(path)), a.Contents[name]) {
			count++
		}
	}
	if count < expectedCount {
		a.T.Fatalf("%s has %d intact replicas, expected %d", name, count, expectedCount)
	}
}

func (a *Archive) RequireMargin(options lumen.CheckOptions, expected int) {
	a.T.Helper()
	if result := must(a.NewClient().Check(a.T.Context(), a.CID, options)); result.MinMargin != expected {
		a.T.Fatalf("check of %s: %+v, expected the margin %d", options.Path, result, expected)
	}
}

func (a *Archive) DenyOnSigners(name string) {
	key := chunk.Sum(a.Contents[name])
	for _, member := range a.Signers[key] {
		member.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(key, 0, chunk.MaxSize)} })
	}
}

// WithholdChunks makes keys unavailable on every node.
func (a *Archive) WithholdChunks(keys ...lumen.ChunkKey) {
	var ranges []takedown.Range
	for _, key := range keys {
		ranges = append(ranges, takedown.NewRange(key, 0, chunk.MaxSize))
	}
	withheld := takedown.NewRanges(ranges)
	for _, member := range a.Nodes {
		member.SetDenylist(func() takedown.Ranges { return withheld })
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

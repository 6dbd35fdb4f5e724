package rebuild_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	memberSize = 40_000
	// urgentDelay is a fifth of the default, and so is the virtual time that a test has to simulate.
	urgentDelay = 2 * time.Minute
	// detectionTime covers a pass that has just missed the loss, the grace period of a chunk without holders, and the rebuild.
	detectionTime = 90 * time.Second
)

// testNetwork has the parity of one manifest. Its publisher is offline.
type testNetwork struct {
	*nodetest.Cluster
	t        *testing.T
	manifest parity.Ref
	lists    []parity.Ref
	groups   []parity.Group
}

type layout struct {
	nodeCount, groupCount, memberCount, parityCount int
	// These default to the constants of the same names.
	memberSize  int
	urgentDelay time.Duration
	// link defaults to that of nodetest.
	link netem.Link
}

var defaultLayout = layout{nodeCount: 10, groupCount: 1, memberCount: 6, parityCount: 2}

func runNetwork(t *testing.T, l layout, test func(*testNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := &testNetwork{t: t}
		// The small members stand for the large ones of real groups, which get no further replicas.
		n.Cluster = nodetest.NewFiveReplicaCluster(t, l.nodeCount, func(index int) (options nodetest.Options) {
			options.Config.Repair.UrgentDelay = cmp.Or(l.urgentDelay, urgentDelay)
			options.Link = l.link
			if index >= 8 && index%3 == 0 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		n.publishGroups(l)
		test(n)
	})
}

func (n *testNetwork) publishGroups(l layout) {
	writer := n.AddClient(nodetest.Options{})
	saveChunk := func(data []byte) parity.Ref {
		saved, _ := n.Save(writer, data)
		return parity.Ref{Key: saved.Key, Size: len(data)}
	}
	builder := &parity.Builder{
		Authorize: func(key chunk.Key) identity.Authorization { return n.Publisher.Authorize(n.Network.ID, key) },
		Save:      func(data []byte) error { saveChunk(data); return nil },
	}
	for range l.groupCount {
		for index := range l.memberCount {
			data := n.MakeData(cmp.Or(l.memberSize, memberSize) - index)
			builder.AddMember(saveChunk(data).Key, data)
		}
		n.groups = append(n.groups, must(builder.SaveGroup(l.parityCount)))
	}
	manifest := n.MakeData(500)
	n.manifest = saveChunk(manifest)
	for _, list := range must(builder.EncodeLists(manifest, n.groups)) {
		n.lists = append(n.lists, saveChunk(list))
	}
	must(0, writer.Close())
}

func getReplicaPath(member *nodetest.Member, ref parity.Ref) string {
	paths := must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d*", ref.Key, ref.Size))))
	if len(paths) == 0 {
		return ""
	}
	return paths[0]
}

func (n *testNetwork) listHolders(refs ...parity.Ref) []*nodetest.Member {
	return slices.DeleteFunc(slices.Clone(n.Nodes), func(member *nodetest.Member) bool {
		return !slices.ContainsFunc(refs, func(ref parity.Ref) bool { return getReplicaPath(member, ref) != "" })
	})
}

// deleteReplicas restarts the holders of refs without those files.
func (n *testNetwork) deleteReplicas(refs ...parity.Ref) {
	holders := n.listHolders(refs...)
	for _, holder := range holders {
		must(0, holder.Close())
		for _, ref := range refs {
			if path := getReplicaPath(holder, ref); path != "" {
				must(0, os.Remove(path))
			}
		}
	}
	for _, holder := range holders {
		n.Start(holder)
	}
}

func (n *testNetwork) countRebuilds() (count int) {
	for _, member := range n.Nodes {
		count += int(member.GetRebuildStats().RebuiltChunks)
	}
	return count
}

func (n *testNetwork) countServedBytes() (count int64) {
	for _, member := range n.Nodes {
		count += member.GetStatus().ServedBytes
	}
	return count
}

// requireRebuilt waits up to timeout for the rebuilds of refs, and then requires that none is repeated.
func (n *testNetwork) requireRebuilt(timeout time.Duration, refs ...parity.Ref) {
	n.t.Helper()
	startTime := time.Now()
	for n.countRebuilds() < len(refs) && time.Since(startTime) < timeout {
		time.Sleep(time.Second)
	}
	n.t.Logf("%d rebuilds after %v", n.countRebuilds(), time.Since(startTime))
	client := n.AddClient(nodetest.Options{})
	for _, ref := range refs {
		if health := must(client.CheckChunk(context.Background(), ref.Key)); health.CountHolders(repair.Verified) < placement.ReplicaCount {
			n.t.Fatalf("chunk %s has the holders %v after %v, expected %d verified ones", ref.Key, health.Holders, timeout, placement.ReplicaCount)
		}
	}
	time.Sleep(detectionTime / 2)
	if count := n.countRebuilds(); count != len(refs) {
		n.t.Errorf("%d rebuilds, expected %d", count, len(refs))
	}
}

func (n *testNetwork) takeDown(ref parity.Ref) {
	statement := takedown.Statement{Subject: takedown.NewSubject(ref.Key.String()), Ranges: takedown.Ranges{takedown.NewRange(ref.Key, 0, ref.Size)}}
	signed := statement.Sign(n.Network.ID, must(identity.IssueModerator(n.Network, n.Root, "moderator")))
	must(n.AddClient(nodetest.Options{}).PublishTakedowns(context.Background(), statement.Subject, []takedown.Signed{signed}))
	time.Sleep(time.Minute)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

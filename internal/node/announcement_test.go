package node_test

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// fillableFS fails to create files while isFull is set.
type fillableFS struct {
	disk.FS
	isFull atomic.Bool
}

func (f *fillableFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if f.isFull.Load() && flag&syscall.O_CREAT != 0 {
		if _, err := f.Stat(path); err != nil {
			return nil, syscall.ENOSPC
		}
	}
	return f.FS.OpenFile(path, flag, mode)
}

// announceBoth publishes a takedown and a revocation, each from a new client.
func announceBoth(t *testing.T, cluster *nodetest.Cluster) (takedownErr, revocationErr error) {
	moderator, err := identity.IssueModerator(cluster.Network, cluster.Root, "moderator")
	requireNoError(t, err)
	statement := takedown.Statement{Subject: takedown.NewSubject("a"), Ranges: takedown.NewRanges([]takedown.Range{takedown.NewRange(chunk.Key{1}, 0, 1)})}
	_, takedownErr = cluster.AddClient(nodetest.Options{}).PublishTakedowns(t.Context(), statement.Subject, []takedown.Signed{statement.Sign(cluster.Network.ID, moderator)})
	revoking := *cluster.Network
	requireNoError(t, revoking.Revoke(cluster.Root, cluster.Publisher.Public()))
	return takedownErr, cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), revoking.Revocations)
}

func TestUnsavedAnnouncementsAreUnconfirmedAndSavedLater(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fileSystem := &fillableFS{FS: disk.OS}
		cluster := nodetest.NewCluster(t, 6, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{FS: fileSystem}} })
		fileSystem.isFull.Store(true)
		for range 2 { // The second attempt finds the revocation in the nodes' memory.
			if takedownErr, revocationErr := announceBoth(t, cluster); takedownErr == nil || revocationErr == nil {
				t.Errorf("on full disks, the takedown gives %v and the revocation %v, expected errors", takedownErr, revocationErr)
			}
		}
		if blocked, err := cluster.AddClient(nodetest.Options{}).GetBlocked(t.Context()); len(blocked) == 0 {
			t.Errorf("a new reader gets no takedown from nodes with full disks: %v", err)
		}
		fileSystem.isFull.Store(false)
		time.Sleep(20 * time.Second)
		fileSystem.isFull.Store(true) // Nothing is saved during the shutdown.
		stopMembers(t, cluster.Nodes...)
		fileSystem.isFull.Store(false)
		restarted := cluster.Nodes[0]
		cluster.Start(restarted)
		if digest, count := restarted.GetTakedownDigest(), restarted.GetStatus().RevokedPublisherCount; digest == 0 || count != 1 {
			t.Errorf("after a restart, the takedown digest is %d and %d keys are revoked, expected both statements", digest, count)
		}
	})
}

func TestAnnouncementsNeedMostOfTheKnownNodes(t *testing.T) {
	for _, test := range []struct {
		reachableCount int
		delay          time.Duration
	}{{1, 0}, {6, 0}, {6, 10 * time.Minute}, {7, 0}, {7, 10 * time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.NewCluster(t, 12, nil)
			for _, member := range cluster.Nodes[test.reachableCount:] {
				member.SetCutOff(true)
			}
			time.Sleep(test.delay)
			takedownErr, revocationErr := announceBoth(t, cluster)
			if hasMajority := test.reachableCount > 6; (takedownErr == nil) != hasMajority || (revocationErr == nil) != hasMajority {
				t.Errorf("%+v of 12 nodes: the takedown gives %v and the revocation %v", test, takedownErr, revocationErr)
			}
		})
	}
}

func TestDrainedNodesCountAgainstNoAnnouncement(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 15, nil)
		returning := cluster.AddClient(nodetest.Options{Config: node.Config{PeerDirectory: t.TempDir()}})
		_, err := returning.PublishTakedowns(t.Context(), takedown.Hash{}, nil)
		requireNoError(t, err)
		requireNoError(t, returning.Close())
		for _, member := range cluster.Nodes[7:] {
			requireNoError(t, member.Drain(t.Context(), 0))
			requireNoError(t, member.Close())
			time.Sleep(3 * time.Second)
		}
		time.Sleep(2 * time.Minute)
		cluster.Start(returning)
		for _, caller := range []*nodetest.Member{cluster.Nodes[0], returning} {
			_, err := caller.PublishTakedowns(t.Context(), takedown.Hash{}, nil)
			requireNoError(t, err)
		}
	})
}

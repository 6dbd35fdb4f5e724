package repair_test

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
)

var fastSettings = repair.Config{AbsenceTimeout: 30 * time.Second, UrgentDelay: 12 * time.Second, Rate: 8 << 20}

// faultFS injects faults into the operations on a node's chunks and records.
type faultFS struct {
	disk.FS
	// hasNoTable makes every file of the provider table fail to open for lack of space.
	hasNoTable           atomic.Bool
	isHung, isReadOnly   atomic.Bool
	directorySyncLatency atomic.Int64
}

func isChunkPath(path string) bool { return filepath.Base(filepath.Dir(path)) == "chunks" }

func (f *faultFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	for isChunkPath(path) && f.isHung.Load() {
		time.Sleep(time.Second)
	}
	if isChunkPath(path) && f.isReadOnly.Load() && flag != os.O_RDONLY {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EROFS}
	}
	if f.hasNoTable.Load() && filepath.Base(filepath.Dir(path)) == node.RecordsDirectoryName {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
	}
	return f.FS.OpenFile(path, flag, mode)
}

func (f *faultFS) Rename(oldPath, newPath string) error {
	if isChunkPath(oldPath) && f.isReadOnly.Load() {
		return syscall.EROFS
	}
	return f.FS.Rename(oldPath, newPath)
}

func (f *faultFS) SyncDirectory(path string) error {
	if filepath.Base(path) == "chunks" {
		time.Sleep(time.Duration(f.directorySyncLatency.Load()))
	}
	return f.FS.SyncDirectory(path)
}

func getFaultFS(member *nodetest.Member) *faultFS { return member.Options.Config.FS.(*faultFS) }

// findChunkPath returns "" if member has no file of key.
func findChunkPath(member *nodetest.Member, key chunk.Key) string {
	paths, _ := filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", key.String()+"*"))
	return append(paths, "")[0]
}

// listHolders reads the nodes' disks.
func (n *network) listHolders(key chunk.Key) []*nodetest.Member {
	return slices.DeleteFunc(slices.Clone(n.Nodes), func(member *nodetest.Member) bool { return findChunkPath(member, key) == "" })
}

// destroyNode removes member from the network without notice.
func (n *network) destroyNode(member *nodetest.Member) {
	member.SetCutOff(true)
	requireSuccess(n.t, member.Close())
	n.Nodes = slices.DeleteFunc(n.Nodes, func(other *nodetest.Member) bool { return other == member })
}

func (n *network) waitForReplicas(key chunk.Key, expected int, timeout time.Duration) {
	n.t.Helper()
	for deadline := time.Now().Add(timeout); len(n.listHolders(key)) < expected; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			n.t.Fatalf("%d replicas after %v, expected %d", len(n.listHolders(key)), timeout, expected)
		}
	}
}

func countReplicas(members []*nodetest.Member) (count int) {
	for _, member := range members {
		count += member.GetStatus().ChunkCount
	}
	return count
}

func TestChunkSurvivesSequentialFailuresWithFullProviderTables(t *testing.T) {
	// Full tables keep the first records. With no tables, only holders can notice a shortage.
	for name, hasNoTables := range map[string]bool{"full": false, "none": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 14, 2, fastSettings, func(n *network) {
				saved, signers := n.Save(n.client, n.MakeData(40_000))
				time.Sleep(fastSettings.UrgentDelay)
				for _, member := range n.Nodes {
					requireSuccess(n.t, member.Close())
					member.Options.Config.ProviderLimit = 5
					if hasNoTables {
						getFaultFS(member).hasNoTable.Store(true)
						requireSuccess(n.t, os.RemoveAll(getTablePath(member)))
					}
				}
				for _, member := range n.Nodes {
					n.Start(member)
				}
				time.Sleep(time.Minute)
				for index := range 7 {
					if index < len(signers) {
						n.destroyNode(signers[index])
					} else {
						n.destroyNode(n.listHolders(saved.Key)[0])
					}
					time.Sleep(4 * fastSettings.AbsenceTimeout)
					if count := len(n.listHolders(saved.Key)); count != 5 {
						n.t.Fatalf("%d replicas after failure %d, expected 5", count, index+1)
					}
				}
			})
		})
	}
}

func TestHoldersWithHungDisksAreReplaced(t *testing.T) {
	runNetwork(t, 10, 0, fastSettings, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(100_000))
		for _, signer := range signers[:4] {
			getFaultFS(signer).isHung.Store(true)
			defer getFaultFS(signer).isHung.Store(false)
		}
		n.waitForReplicas(saved.Key, 9, 10*time.Minute)
		time.Sleep(10 * time.Second)
		if health := n.check(saved.Key); !health.IsHealthy() || health.CountHolders(repair.Busy) > 0 {
			n.t.Errorf("health is %+v", health)
		}
	})
}

func TestReplicaBehindNATIsReplacedBehindNAT(t *testing.T) {
	runNetwork(t, 12, 4, fastSettings, func(n *network) {
		const chunkCount = 20
		for range chunkCount {
			n.Save(n.client, n.MakeData(1000))
		}
		n.destroyNode(n.Nodes[11])
		n.destroyNode(n.Nodes[10])
		time.Sleep(4 * fastSettings.AbsenceTimeout)
		if natCount, total := countReplicas(n.Nodes[8:]), countReplicas(n.Nodes); natCount != chunkCount || total != 5*chunkCount {
			n.t.Errorf("%d of %d replicas are behind NAT, expected %d of %d", natCount, total, chunkCount, 5*chunkCount)
		}
	})
}

func TestLastCopyThatReturnsBehindNATIsReplicatedPromptly(t *testing.T) {
	runNetwork(t, 10, 0, fastSettings, func(n *network) {
		data := n.MakeData(1000)
		saved, signers := n.Save(n.client, data)
		last := signers[0]
		n.destroyNode(last)
		time.Sleep(20 * fastSettings.AbsenceTimeout)
		for range 5 {
			n.WaitUntilReady(n.AddNode(nodetest.Options{Config: node.Config{Repair: fastSettings}}))
		}
		for _, holder := range n.listHolders(saved.Key) {
			n.destroyNode(holder)
		}
		n.updateBootstrapPeers()
		last.Options.NAT = netem.NATStrict
		n.Start(last)
		n.Nodes = append(n.Nodes, last)
		n.waitForReplicas(saved.Key, 3, 2*time.Minute)
		n.waitForReplicas(saved.Key, 5, 2*time.Minute)
		n.assertFetchable(data)
	})
}

// updateBootstrapPeers gives nodes that start from now on a network file that names live nodes.
func (n *network) updateBootstrapPeers() {
	updated := *n.Network
	updated.Bootstrap = nil
	for _, member := range n.Nodes {
		if member.Options.NAT == netem.NATNone && len(updated.Bootstrap) < 5 {
			updated.Bootstrap = append(updated.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
		}
	}
	n.Network = &updated
}

func (n *network) revokePublisher() {
	revoked := *n.Network
	requireSuccess(n.t, revoked.Revoke(n.Root, n.Publisher.Public()))
	requireSuccess(n.t, n.client.PublishRevocations(n.t.Context(), revoked.Revocations))
	n.Network = &revoked
}

func TestRevokedPublishersChunkIsRepairedOntoEmptyNATNodes(t *testing.T) {
	runNetwork(t, 7, 0, fastSettings, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(40_000))
		n.revokePublisher()
		for _, member := range n.Nodes {
			// A drain to the present size leaves the node full.
			requireSuccess(n.t, member.Drain(n.t.Context(), max(member.GetStatus().UsedBytes, 1)))
		}
		for range 3 {
			n.WaitUntilReady(n.AddNode(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Repair: fastSettings}}))
		}
		for _, signer := range signers[:3] {
			n.destroyNode(signer)
			n.waitForReplicas(saved.Key, 5, 5*fastSettings.AbsenceTimeout)
		}
		if _, err := n.client.SaveChunk(n.t.Context(), n.MakeData(10), n.Publisher); !errors.Is(err, upload.ErrRefused) || countReplicas(n.Nodes) != 5 {
			n.t.Errorf("a new chunk of the revoked publisher: error %v, %d replicas in all", err, countReplicas(n.Nodes))
		}
	})
}

func TestConcentratedChunkIsReportedAndSpreadOnceThereIsRoom(t *testing.T) {
	for name, settings := range map[string]repair.Config{"on request": {}, "by itself": fastSettings} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 5, 0, settings, func(n *network) {
				for _, member := range n.Nodes {
					requireSuccess(n.t, member.Drain(n.t.Context(), 1))
				}
				for index := range 6 {
					member := n.CreateMember(nodetest.Options{Config: node.Config{Repair: settings, DataDirectory: n.t.TempDir()}})
					member.Host = n.Links.MustAddHost(netem.HostConfig{Address: netip.AddrFrom4([4]byte{99, 9, 9, byte(1 + index)}), Link: member.Options.Link})
					n.Start(member)
					n.Nodes = append(n.Nodes, member)
				}
				time.Sleep(time.Minute)
				saved, _ := n.Save(n.client, n.MakeData(1000))
				if health, err := n.client.RepairChunk(n.t.Context(), saved.Key); !errors.Is(err, repair.ErrUnrepairable) || !health.IsConcentrated {
					n.t.Fatalf("with no room elsewhere, RepairChunk = %+v, %v", health, err)
				}
				for _, member := range n.Nodes[:5] {
					requireSuccess(n.t, member.CancelDrain(n.t.Context()))
				}
				if settings == (repair.Config{}) {
					_, err := n.client.RepairChunk(n.t.Context(), saved.Key)
					requireSuccess(n.t, err)
				}
				time.Sleep(time.Minute)
				if health := n.check(saved.Key); !health.IsHealthy() || countReplicas(n.Nodes[:5]) != 2 {
					n.t.Errorf("health is %+v with %d replicas outside the subnet, expected 2", health, countReplicas(n.Nodes[:5]))
				}
			})
		})
	}
}

func TestCheckFindsOneFlippedBitAndADeletedFile(t *testing.T) {
	runNetwork(t, 6, 1, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(3_000_000))
		n.assertHolders(saved.Key, 5, 5)
		for _, signer := range signers[1:] {
			content, err := os.ReadFile(findChunkPath(signer, saved.Key))
			requireSuccess(n.t, err)
			content[2_000_000] ^= 1
			requireSuccess(n.t, os.WriteFile(findChunkPath(signer, saved.Key), content, 0o600))
		}
		requireSuccess(n.t, os.Remove(findChunkPath(signers[0], saved.Key)))
		if health := n.check(saved.Key); health.CountHolders(repair.Damaged) != 4 || health.CountHolders(repair.Verified) != 0 {
			n.t.Errorf("health is %+v, expected 4 damaged replicas and no verified one", health)
		}
	})
}

func TestCheckSpaceRefusesOnlyWhatCannotFit(t *testing.T) {
	runNetwork(t, 7, 2, repair.Config{}, func(n *network) {
		// Three nodes have room for everything, so the other four need room for two replicas. Uploads may use 46 MiB of each.
		for _, member := range n.Nodes[3:] {
			requireSuccess(n.t, member.Drain(n.t.Context(), 50<<20))
		}
		requireSuccess(n.t, n.client.CheckSpace(n.t.Context(), 92<<20))
		err := n.client.CheckSpace(n.t.Context(), 93<<20)
		if refusal, isRefused := errors.AsType[*upload.RefusedError](err); !isRefused || refusal.Cause != upload.CauseFull || !strings.Contains(err.Error(), "96468992") {
			n.t.Errorf("CheckSpace = %v, expected a refusal that names the capacity", err)
		}
	})
}

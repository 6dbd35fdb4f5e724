package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// startVotersWithCheckpoints returns voters whose machines are never rebooted.
func startVotersWithCheckpoints(t *testing.T, hostCount int) *checker {
	c := startVotersAndCandidates(t, hostCount)
	c.isRebooted = func() bool { return false }
	return c
}

func runCheckpointFaults(seed uint64) error {
	r := newDerivedRun(seed)
	defer r.stopAll()
	rebootRatio := chooseOne(r.random, 0, 0.1, 0.5)
	r.isRebooted = func() bool { return r.random.Float64() < rebootRatio }
	r.faults = append(r.faults, fault{0.1, r.restartHosts})
	if r.runFaults(); r.failure == nil {
		r.heal()
		r.checkRecovery()
	}
	return r.failure
}

func TestCheckpointsUnderRandomFaults(t *testing.T) { runSeeds(t, runCheckpointFaults) }

func TestNotFoundAfterARestartWhileVotersAreDown(t *testing.T) {
	for _, test := range []struct{ voterCount, downCount, batchLength int }{{20, 1, 19}, {20, 4, 16}, {20, 4, 1}, {12, 1, 11}, {9, 4, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startVotersWithCheckpoints(t, test.voterCount)
			c.stopHosts(c.hosts[:test.downCount])
			for batch := range slices.Chunk(c.hosts[test.downCount:], test.batchLength) {
				c.startHosts(batch, false)
				if slices.ContainsFunc(batch, func(h *host) bool { return !h.process.member.isCaughtUp }) {
					t.Fatal("a restarted voter has not caught up")
				}
			}
			c.expectAvailable()
		})
	}
}

// writeAndRestore has the first quorumSize hosts take writes in a partition. It then stops stopped, and gives restored their earlier disks.
func (c *checker) writeAndRestore(restored, stopped []*host) {
	oldDisks := make(map[*host][]byte)
	for _, h := range restored {
		oldDisks[h] = h.disk
	}
	c.splitNetwork(c.hosts[:c.quorumSize])
	for range 20 {
		c.startWrite()
	}
	c.advanceTime(2 * clientTimeout)
	c.stopHosts(stopped)
	for h, contents := range oldDisks {
		h.disk = contents
	}
	c.splitNetwork(nil)
}

func TestRestoredVotersAreNotIntact(t *testing.T) {
	c := startVotersWithCheckpoints(t, 12)
	c.writeAndRestore(c.hosts[1:QuorumSize], c.hosts)
	for range 2 {
		c.startHosts(c.hosts[1:], false)
		c.checkReadQuorums(probeInterval)
	}
	c.startHosts(c.hosts[:1], false)
	c.expectAvailable()
}

func TestRestoredWriteQuorumDeniesNothingBeforeARepair(t *testing.T) {
	c := startVotersWithCheckpoints(t, 12)
	c.writeAndRestore(c.hosts[:QuorumSize], c.hosts)
	c.startHosts(c.hosts, false)
	c.checkReadQuorums(probeInterval)
	c.isRebooted = nil
	c.startHosts(c.hosts, false)
	if state := c.hosts[0].getShard(); state.getCondition() != ConditionNoReadQuorum || !state.member.isCaughtUp {
		t.Errorf("condition %v and caught up %t, expected no_read_quorum and true", state.getCondition(), state.member.isCaughtUp)
	}
	c.startDrain(c.hosts[0])
	c.checkReadQuorums(3 * probeInterval)
	c.startRepair()
	c.expectAvailable()
}

func TestRestoredVotersRecoverTheirMarksFromOthers(t *testing.T) {
	c := startVotersWithCheckpoints(t, 12)
	c.stopHosts(c.hosts[:8])
	for _, h := range c.hosts[:8] {
		h.disk = nil
	}
	c.startHosts(c.hosts[:8], false)
	c.expectAvailable()
}

func TestEmptiedBootstrapPeersWithCheckpointsDoNotFoundAgain(t *testing.T) {
	c := startVotersWithCheckpoints(t, 12)
	c.stopHosts(c.bootstrapHosts)
	for _, h := range c.bootstrapHosts {
		h.disk = nil
	}
	c.splitNetwork(c.bootstrapHosts)
	c.startHosts(c.bootstrapHosts, true)
	c.checkReadQuorums(probeInterval)
	c.splitNetwork(nil)
	c.checkReadQuorums(probeInterval)
	c.expectAvailable()
}

func TestSecondUpgradeDeniesNothingBeforeARepair(t *testing.T) {
	c := startVotersWithCheckpoints(t, 12)
	c.stopHosts(c.hosts)
	index := c.allocateKey()
	c.savedKeys, c.unmarkedKeys = append(c.savedKeys, index), []int{index}
	for _, h := range c.hosts {
		h.isOldBuild, h.wasRolledBack = true, true
	}
	for _, h := range c.hosts {
		c.startHosts([]*host{h}, false)
	}
	c.checkReadQuorums(2 * probeInterval)
	if !c.canPublishName() {
		t.Error("a name times out")
	}
	c.startRepair()
	c.expectAvailable()
}

func TestVoterIsNotIntactAfterItsKeyHasRunAtAnotherAddress(t *testing.T) {
	c := startVotersWithCheckpoints(t, 12)
	c.stopHosts(c.hosts)
	c.startHosts(c.hosts[:1], false)
	state := c.hosts[0].getShard()
	wasIntact := state.createAnswer().IsIntact
	state.adoptList(state.list.updateSeats(func(s seat) bool { return s.Key == state.key }, func(s *seat) { s.Revision++ }))
	if !wasIntact || state.createAnswer().IsIntact {
		t.Errorf("intact before the revision: %t, and after it: %t, expected true and false", wasIntact, state.createAnswer().IsIntact)
	}
}

func TestCheckpointFileProvesOnlyARecentAndUnchangedJournal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has checkpoints")
	}
	synctest.Test(t, func(t *testing.T) {
		storage := &StorageConfig{FS: disk.OS, Path: filepath.Join(t.TempDir(), FileName), CheckpointDirectory: t.TempDir()}
		network := &identity.Network{Bootstrap: []identity.BootstrapPeer{{Key: identity.PublicKey{1}}}}
		writeJournal := func() {
			if err := disk.WriteFileAtomic(disk.OS, storage.Path, []byte(journalHeader)); err != nil {
				t.Fatal(err)
			}
		}
		expectEvidence := func(description string, hasCheckpoint, isUnchanged bool) {
			evidence, _ := newCheckpointFile(storage, network, identity.PublicKey{}).load(0)
			if (evidence.checkpoint != nil) != hasCheckpoint || evidence.isJournalUnchanged != isUnchanged {
				t.Errorf("%s: %+v, expected a checkpoint: %t, and an unchanged journal: %t", description, evidence, hasCheckpoint, isUnchanged)
			}
		}
		writeJournal()
		expectEvidence("after a reboot", false, false)
		file := newCheckpointFile(storage, network, identity.PublicKey{})
		file.save(checkpoint{{MarkCount: 1}})
		expectEvidence("after a restart", true, true)
		time.Sleep(maxRestartDuration)
		expectEvidence("after a long downtime", true, false)
		file.refresh()
		expectEvidence("after a long run", true, true)
		writeJournal()
		expectEvidence("after a restoration", true, false)
		network.Bootstrap[0].Key[0]++
		expectEvidence("with other bootstrap peers", false, false)
		network.Bootstrap[0].Key[0]--
		storage.Path += ".copy"
		expectEvidence("in another data directory", true, false)
		if entries, err := os.ReadDir(storage.CheckpointDirectory); err != nil || len(entries) != 1 {
			t.Errorf("%d files (error: %v), expected 1", len(entries), err)
		}
	})
}

func TestCheckpointFileResolvesAnInterruptedWrite(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has checkpoints")
	}
	const synced, complete = "synced", "synced, appended"
	for name, test := range map[string]struct {
		offset            int
		found, expected   string
		changeDelay       time.Duration
		expectedMarkCount int
		isUnchanged       bool
	}{
		"complete append":    {len(synced), complete, complete, 0, 2, true},
		"partial append":     {len(synced), synced + ",", synced, 0, 1, true},
		"snapshot":           {0, complete, complete, 0, 2, true},
		"truncated snapshot": {0, synced, synced, 0, 1, false},
		"older journal":      {len(synced), "sync", "sync", 0, 1, false},
		"longer journal":     {len(synced), complete + ".", complete + ".", 0, 1, false},
		"later restoration":  {len(synced), complete, complete, maxWriteDelay, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			storage := &StorageConfig{FS: disk.OS, Path: filepath.Join(t.TempDir(), FileName), CheckpointDirectory: t.TempDir()}
			openFile := func() *checkpointFile { return newCheckpointFile(storage, new(identity.Network), identity.PublicKey{}) }
			err := os.WriteFile(storage.Path, []byte(synced), 0o600)
			openFile().save(checkpoint{{MarkCount: 1}})
			file := openFile()
			file.load(len(synced))
			write := journalWrite{offset: test.offset, data: []byte(complete[test.offset:]), checkpoint: checkpoint{{MarkCount: 2}}}
			if err := errors.Join(err, write.apply(disk.OS, storage.Path, func() { file.savePending(write) })); err != nil {
				t.Fatal(err)
			}
			// The real delay depends on the load of the machine.
			_, changeTime := file.getJournalVersion()
			file.updateContents(func(contents *checkpointContents) {
				contents.PendingUnixNano = changeTime.Add(-test.changeDelay).UnixNano()
			})
			evidence, size := openFile().load(len(test.found))
			replayed := test.found[:size]
			if replayed != test.expected || evidence.isJournalUnchanged != test.isUnchanged || evidence.checkpoint[0].MarkCount != test.expectedMarkCount {
				t.Errorf("load returned %+v and %q, expected %+v", evidence, replayed, test)
			}
		})
	}
}

func TestCheckpointFileSurvivesAChmodWhileTheNodeRuns(t *testing.T) {
	checkCheckpointAfterChmod(t, func(file *checkpointFile) {
		stoppedCtx, cancel := context.WithCancel(t.Context())
		cancel()
		file.runRefreshes(stoppedCtx)
	})
}

func TestCheckpointFileSurvivesACrashSoonAfterAChmod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		checkCheckpointAfterChmod(t, func(file *checkpointFile) {
			go file.runRefreshes(ctx)
			time.Sleep(time.Second)
			synctest.Wait()
		})
	})
}

// checkCheckpointAfterChmod calls runRefreshes between a chmod of the journal and the next start.
func checkCheckpointAfterChmod(t *testing.T, runRefreshes func(*checkpointFile)) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has checkpoints")
	}
	for _, hasPendingWrite := range []bool{false, true} {
		storage := &StorageConfig{FS: disk.OS, Path: filepath.Join(t.TempDir(), FileName), CheckpointDirectory: t.TempDir()}
		file := newCheckpointFile(storage, new(identity.Network), identity.PublicKey{})
		err := os.WriteFile(storage.Path, []byte(journalHeader), 0o600)
		file.save(checkpoint{{MarkCount: 1}})
		if hasPendingWrite {
			file.savePending(journalWrite{data: []byte("snapshot")})
		}
		// The change time advances only with the kernel's clock tick.
		for version := file.saved.JournalVersion; err == nil && version == file.saved.JournalVersion; version, _ = file.getJournalVersion() {
			err = os.Chmod(storage.Path, 0o600)
		}
		runRefreshes(file)
		restarted := newCheckpointFile(storage, new(identity.Network), identity.PublicKey{}) // file still refreshes.
		if evidence, _ := restarted.load(len(journalHeader)); err != nil || evidence.isJournalUnchanged == hasPendingWrite {
			t.Errorf("pending write %t: isJournalUnchanged is %t (error: %v), expected %t", hasPendingWrite, evidence.isJournalUnchanged, err, !hasPendingWrite)
		}
	}
}

package voter

import (
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// writeAndCopyDisks returns the journals of all hosts after further writes.
func (c *checker) writeAndCopyDisks() (disks [][]byte) {
	for range 20 {
		c.startWrite()
	}
	c.advanceTime(2 * clientTimeout)
	for _, h := range c.hosts {
		disks = append(disks, h.disk)
	}
	return disks
}

// restartWithDisks stops all hosts, and starts the first len(disks) with those journals.
func (c *checker) restartWithDisks(disks [][]byte) {
	c.stopHosts(c.hosts)
	for index, contents := range disks {
		c.hosts[index].disk = contents
	}
	c.startHosts(c.hosts[:len(disks)], false)
}

func TestCurrentJournalClosesTheGapOfABackup(t *testing.T) {
	c := startVotersWithCheckpoints(t, 8)
	backups, current := c.writeAndCopyDisks(), c.writeAndCopyDisks()
	for range 2 {
		c.restartWithDisks(backups[:QuorumSize])
	}
	c.restartWithDisks(current)
	c.expectAvailable()
}

// writeToBackupsAndReturn has a write quorum of backups acknowledge writeCount marks, and then starts the current journals.
func writeToBackupsAndReturn(t *testing.T, writeCount int) *checker {
	c := startVotersWithCheckpoints(t, 8)
	backups, current := c.writeAndCopyDisks(), c.writeAndCopyDisks()
	expectedCount := len(c.savedKeys) + writeCount
	// The second start of the backups lacks the marks of the first.
	for _, count := range []int{1, writeCount - 1} {
		c.restartWithDisks(backups[:QuorumSize])
		for range count {
			c.runWorstWriter(c.mergeAllLists())
		}
	}
	if len(c.savedKeys) != expectedCount {
		t.Fatalf("%d keys are saved, expected %d", len(c.savedKeys), expectedCount)
	}
	c.restartWithDisks(current)
	c.checkReadQuorums(probeInterval)
	return c
}

func TestCurrentJournalGetsTheMarksThatABackupHasAcknowledged(t *testing.T) {
	c := writeToBackupsAndReturn(t, maxRecoveryMarkCount)
	c.expectAvailable()
	c.isRebooted = nil
	c.startHosts(c.hosts, false)
	c.expectAvailable()
}

func TestGapRemainsAfterABackupHasAcknowledgedTooManyMarks(t *testing.T) {
	writeToBackupsAndReturn(t, maxRecoveryMarkCount+1).expectWritesOnly()
}

// copyToBackupsAndReturn has a write quorum of backups copy over markCount marks, and then starts the current journals.
func copyToBackupsAndReturn(t *testing.T, markCount int) *checker {
	c := startVotersWithCheckpoints(t, 8)
	older := c.writeAndCopyDisks()
	for range markCount {
		c.startWrite()
	}
	newer, current := c.writeAndCopyDisks(), c.writeAndCopyDisks()
	c.restartWithDisks(slices.Concat(older[:QuorumSize], newer[QuorumSize:][:1]))
	c.restartWithDisks(current)
	return c
}

func TestCurrentJournalClosesTheGapOfABackupThatHasCopiedMarks(t *testing.T) {
	copyToBackupsAndReturn(t, 0).expectAvailable()
}

func TestCurrentJournalClosesTheGapOfABackupThatHasCopiedManyMarks(t *testing.T) {
	knownbug.ExpectFailure(t, "F188", copyToBackupsAndReturn(t, maxRecoveryMarkCount).checkNotFound())
}

func TestCurrentJournalGetsTheMarksThatAnEqualBackupHasAcknowledged(t *testing.T) {
	for _, backupCount := range []int{QuorumSize, 8} {
		c := startVotersWithCheckpoints(t, 8)
		current := c.writeAndCopyDisks()
		for _, h := range c.hosts {
			h.checkpointedDisk = nil // A backup is another file.
		}
		c.restartWithDisks(current[:backupCount])
		c.runWorstWriter(c.mergeAllLists())
		c.restartWithDisks(current)
		c.checkReadQuorums(probeInterval)
		c.expectAvailable()
	}
}

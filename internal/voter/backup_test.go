package voter

import (
	"errors"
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

func TestGapRemainsAfterABackupHasAcknowledgedAMark(t *testing.T) {
	c := startVotersWithCheckpoints(t, 8)
	backups, current := c.writeAndCopyDisks(), c.writeAndCopyDisks()
	c.restartWithDisks(backups[:QuorumSize])
	savedCount := len(c.savedKeys)
	for range 5 {
		c.startWrite()
	}
	c.advanceTime(2 * clientTimeout)
	if len(c.savedKeys) == savedCount {
		t.Fatal("the backups acknowledged no write")
	}
	c.restartWithDisks(current)
	c.checkReadQuorums(probeInterval)
	c.expectWritesOnly()
}

func TestCurrentJournalClosesTheGapOfABackupThatHasCopiedMarks(t *testing.T) {
	c := startVotersWithCheckpoints(t, 8)
	older, newer, current := c.writeAndCopyDisks(), c.writeAndCopyDisks(), c.writeAndCopyDisks()
	c.restartWithDisks(slices.Concat(older[:QuorumSize], newer[QuorumSize:][:1]))
	c.restartWithDisks(current)
	var violation error
	if !c.waitUntilAvailable("not_found") {
		violation = errors.New("an absent key times out, although every voter has all marks")
	}
	knownbug.ExpectFailure(t, "F188", violation)
}

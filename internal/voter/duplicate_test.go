package voter

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// A stopped voter's copy on another machine acknowledges writes in a partition with 4 other voters.
// Those 5 stop, and the original starts among the remaining voters.
func TestNoDenialAfterACopyOfAVoterHasAcknowledgedWrites(t *testing.T) {
	restartOriginal := func(isRebooted bool) error {
		c := startVotersWithCheckpoints(t, 12)
		original := c.hosts[0]
		c.stopHost(original)
		originalState := *original
		original.checkpoint = nil // The copy's machine has none.
		c.splitNetwork(c.hosts[:QuorumSize])
		c.startHosts(c.hosts[:1], false)
		c.writeAndRestore(nil, c.hosts[:QuorumSize])
		*original = originalState
		c.isRebooted = func() bool { return isRebooted }
		c.startHosts(c.hosts[:1], false)
		return c.takeDenial()
	}
	if violation := restartOriginal(true); violation != nil {
		t.Errorf("without a checkpoint: %v", violation)
	}
	knownbug.ExpectFailure(t, "K6", restartOriginal(false))
}

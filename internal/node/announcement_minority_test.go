package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestAnnouncementsNeedAMajorityOfALargeNetwork(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, nil)
		majority := cluster.Nodes[11:]
		for _, member := range majority {
			member.SetCutOff(true)
		}
		time.Sleep(2 * time.Minute)
		takedownErr, revocationErr := announceBoth(t, cluster)
		time.Sleep(2 * time.Minute)
		var violation error
		if takedownErr == nil && revocationErr == nil {
			violation = errors.New("11 of 24 running nodes confirmed a takedown and a revocation")
		}
		knownbug.ExpectFailure(t, "F37", violation)
		for _, member := range majority {
			member.SetCutOff(false)
		}
		time.Sleep(time.Minute)
		for index, member := range cluster.Nodes {
			if digest, count := member.GetTakedownDigest(), member.GetStatus().RevokedPublisherCount; digest == 0 || count != 1 {
				t.Errorf("node %d has takedown digest %d and %d revoked keys, expected both statements", index, digest, count)
			}
		}
	})
}

// The commands get the same answers as in TestAnnouncementsNeedAMajorityOfALargeNetwork.
func TestAnnouncementsSucceedAfterMostNodesOfALargeNetworkStop(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, nil)
		stopMembers(t, cluster.Nodes[11:]...)
		time.Sleep(time.Hour)
		if err := errors.Join(announceBoth(t, cluster)); err != nil {
			t.Error(err)
		}
	})
}

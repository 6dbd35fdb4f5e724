package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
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
		if takedownErr == nil || revocationErr == nil {
			t.Errorf("with 11 of 24 running nodes, the takedown gives %v and the revocation %v, expected errors", takedownErr, revocationErr)
		}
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

// Until the repair, the commands get the same answers as in TestAnnouncementsNeedAMajorityOfALargeNetwork.
func TestAnnouncementsSucceedAfterTheRepairOfANetworkThatLostMostNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, nil)
		stopMembers(t, cluster.Nodes[11:]...)
		time.Sleep(time.Minute)
		_, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: cluster.Publisher, AssumeStopped: true})
		requireNoError(t, err)
		requireNoError(t, errors.Join(announceBoth(t, cluster)))
	})
}

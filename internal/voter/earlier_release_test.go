package voter

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/wire"
)

// An active voter of a5fea08 leads during an outage of the others, and recruits a write quorum of its release.
// A stopped voter may run that release too.
func TestImportBeginsOnlyAfterTheSeatsOfTheEarlierReleaseAreClosed(t *testing.T) {
	for _, test := range []struct{ runningCount, stoppedCount int }{{4, 0}, {3, 1}, {0, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			m := startEarlierVoters(t)
			hosts := slices.SortedFunc(slices.Values(m.hosts), func(a, b *host) int { return bytes.Compare(a.Key[:], b.Key[:]) })
			earlier, upgraded := hosts[seatCount-test.runningCount-test.stoppedCount:], hosts[:seatCount-test.runningCount-test.stoppedCount]
			isActiveEarlier := func(s seat) bool { return s.isActive() && containsKey(listPeers(earlier), s.Key) }
			listRebuilt := m.listRebuilt
			m.listRebuilt = func(session *rebuildSession) []wire.Statement {
				if active := session.shard.list.listNodes(isActiveEarlier); len(active) > 0 {
					t.Errorf("the import began with %d active voters of the earlier release, expected 0", len(active))
				}
				return listRebuilt(session)
			}
			m.stopHosts(earlier[:test.stoppedCount])
			for _, h := range upgraded {
				m.stopHost(h)
				m.upgradeJournal(h)
				m.startHost(h, false)
			}
			m.advanceTime(probeInterval)
			if edition, _ := m.resolveAt(upgraded[0]); edition != 1 {
				t.Errorf("edition %d after the upgrade, expected 1", edition)
			}
			// F551, F563. An answer would let that release's node complete a listing, or recruit.
			for _, h := range upgraded {
				state := h.getShard()
				state.handleRequest(caller{key: earlier[0].Key}, wire.ShardRequest{ListDigest: state.list.digest}, func(answer *wire.ShardAnswer) {
					if answer != nil {
						t.Errorf("voter %s answered the probe of a storage node of the earlier release", h.Key)
					}
				})
			}
			m.startHosts(earlier[:test.stoppedCount], false)
			m.advanceTime(4 * probeInterval)
			if active := m.mergeAllLists().listNodes(isActiveEarlier); len(active) > 0 || m.failure != nil {
				t.Errorf("%d active voters of the earlier release after the import, expected 0 (failure: %v)", len(active), m.failure)
			}
		})
	}
}

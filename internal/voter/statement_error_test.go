package voter

import (
	"errors"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/wire"
)

func TestErrorsMidwayThroughAnUpgradeAdviseNoRepair(t *testing.T) {
	for _, upgradedCount := range []int{1, seatCount / 2, seatCount - QuorumSize} {
		m := startEarlierVoters(t)
		for _, h := range m.hosts[:upgradedCount] {
			m.stopHost(h)
			m.upgradeJournal(h)
			m.startHost(h, false)
		}
		var readErr, listErr, reserveErr error
		duration := m.runClient(m.hosts[0], m.mergeAllLists(), func(t *task, state *clientShard) {
			_, readErr = state.readName(t, makeSubject(0), acceptAllEditions)
			l, _, _ := newListing(state, wire.LogQuery{}, nil)
			_, listErr = l.readPage(t)
			_, reserveErr = state.claimEdition(t, m.sign(0, ownSigner, wire.KindReservation, 2))
		})
		for _, err := range []error{readErr, listErr, reserveErr} {
			if err == nil || !strings.Contains(err.Error(), "finish upgrading") {
				t.Errorf("with %d upgraded voters, the error is %v, expected advice to finish the upgrade", upgradedCount, err)
			}
		}
		if duration > 2*rebuildWaitTimeout {
			t.Errorf("with %d upgraded voters, three errors took %v, expected at most %v", upgradedCount, duration, 2*rebuildWaitTimeout)
		}
	}
}

func TestErrorWithoutAMajorityAdvisesARepair(t *testing.T) {
	m := startCatalog(t, seatCount)
	voters := m.mergeAllLists()
	m.stopHosts(m.hosts[:seatCount/2])
	var err error
	m.runClient(m.getLastHost(), voters, func(t *task, state *clientShard) { _, err = state.readName(t, makeSubject(0), acceptAllEditions) })
	if err == nil || errors.Is(err, ErrEntriesIncomplete) || !strings.Contains(err.Error(), repairAdvice) {
		t.Errorf("the error is %v, expected %q", err, repairAdvice)
	}
}

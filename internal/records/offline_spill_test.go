package records_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestListingReportsAnOutageOfAMinorityOfSpillTargets(t *testing.T) {
	configureVoter := func(_ int, options *nodetest.Options) {
		options.Config.Version, options.Config.AlwaysOn = wire.LatestVersion, true
	}
	runNetwork(t, 16, configureVoter, func(n *network) {
		closest, spillTargets := n.addHomeNodes(routing.NeighborhoodSize, 10), n.addHomeNodes(5, 9)
		time.Sleep(2 * time.Minute)
		n.setDisksFull(closest, true)
		n.announceKey(gapKey, closest, false)
		n.announceKey(gapKey, spillTargets, true)
		n.assertNoFalseClaims(closest)
		n.stopNodes(spillTargets...)
		n.setDisksFull(closest, false)
		time.Sleep(5 * time.Minute)
		page, err := n.fetchPageAt(gapKey)
		var violation error
		if err == nil && !slices.Contains(page.Unavailable, gapKey) && page.UnresponsiveVoterCount+page.OfflineTableCount == 0 {
			violation = errors.New("the page is reported as complete, although only 5 offline tables have a record in it")
		}
		knownbug.ExpectFailure(n.t, "F263", violation)
	})
}

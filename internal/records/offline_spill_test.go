package records_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// checkUnavailableKey returns an error unless the page of key names it as unavailable.
func (n *network) checkUnavailableKey(key chunk.Key) error {
	page, err := n.fetchPageAt(key)
	requireSuccess(n.t, err)
	if !slices.Contains(page.Unavailable, key) {
		return fmt.Errorf("the page is %+v, expected the unavailable chunk %s", page, key)
	}
	return nil
}

func TestListingReportsAnOutageOfAMinorityOfSpillTargets(t *testing.T) {
	configureVoter := func(_ int, options *nodetest.Options) {
		options.Config.Version, options.Config.AlwaysOn = wire.LatestVersion, true
	}
	runNetwork(t, 16, configureVoter, func(n *network) {
		const entrySize = 1023
		closest, spillTargets := n.addHomeNodes(routing.NeighborhoodSize, 10), n.addHomeNodes(5, 9)
		time.Sleep(2 * time.Minute)
		mark := wire.SavedKey{Key: gapKey, Authorization: n.Publisher.Authorize(n.Network.ID, gapKey)}
		requireSuccess(n.t, n.AddClient(nodetest.Options{}).WriteCatalog(n.t.Context(), catalog.Write{Marks: []wire.SavedKey{mark}, IsChunkMark: true}))
		n.setDisksFull(closest, true)
		failedUploadKey := chunk.Key{gapKey[0], 0, 0, 1}
		n.announceChunk(failedUploadKey, entrySize, closest, false)
		n.announceChunk(gapKey, entrySize, closest, false)
		n.assertNoFalseClaims(closest)
		// The online nodes cannot tell whether these have accepted the record. Sending it would race with its replication.
		n.stopNodes(spillTargets...)
		time.Sleep(time.Minute)
		requireSuccess(n.t, n.checkUnavailableKey(gapKey))

		n.setDisksFull(closest, false)
		time.Sleep(5 * time.Minute)
		requireSuccess(n.t, n.checkUnavailableKey(gapKey))
		if page, err := n.fetchPageAt(failedUploadKey); err != nil || len(page.Unavailable) > 0 {
			n.t.Errorf("the page of a failed upload has the unavailable chunks %v and error %v, expected none", page.Unavailable, err)
		}

		n.restartNodes(closest...)
		time.Sleep(5 * time.Minute)
		knownbug.ExpectFailure(n.t, "F263", n.checkUnavailableKey(gapKey))
	})
}

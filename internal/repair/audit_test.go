package repair

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// createIsolatedService returns a service with an empty store, whose only peer does not exist.
func createIsolatedService(t *testing.T) *Service {
	t.Helper()
	chunks, err := store.Open(store.Config{Directory: t.TempDir(), Quota: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = chunks.Close() })
	self := rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{}, time.Now())
	host := netem.NewTestNetwork(t).MustAddHost(netem.HostConfig{})
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 1, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	finder, peerKey := lookup.NewFinder(endpoint), identity.GenerateKeyPair().Public()
	finder.SetBootstrapPeers([]wire.Contact{{Key: peerKey, ID: peerKey.ID(), Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}})
	return New(Config{}, Dependencies{Endpoint: endpoint, Finder: finder, Store: chunks})
}

func TestFailedAuditKeepsTheKeysRemovedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, earlierKey, laterKey := createIsolatedService(t), chunk.Key{1}, chunk.Key{2}
		s.ReportRemoved(earlierKey)
		time.AfterFunc(time.Second, func() { s.ReportRemoved(laterKey) })
		if _, err := s.audit(t.Context()); !errors.Is(err, lookup.ErrNoPeers) {
			t.Fatalf("audit = %v, expected ErrNoPeers", err)
		}
		if !slices.Contains(s.removedKeys, earlierKey) || !slices.Contains(s.removedKeys, laterKey) {
			t.Errorf("the next audit withdraws %v, expected both keys", s.removedKeys)
		}
	})
}

func TestRepairRequestsForAbsentKeysCauseFewLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, removedKey := createIsolatedService(t), chunk.Key{1}
		s.ReportRemoved(removedKey)
		for index := range 20_000 {
			s.enqueue(&wire.Repair{Keys: []chunk.Key{{byte(index), byte(index >> 8), 1}}})
		}
		if isKept := slices.Contains(s.removedKeys, removedKey); len(s.removedKeys) > 8 || !isKept {
			t.Errorf("the next audit looks up %d keys, expected at most 8; the removed key is among them: %t", len(s.removedKeys), isKept)
		}
	})
}

package records

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
)

// createIsolatedService returns a service with an empty store and no peer.
func createIsolatedService(t *testing.T) *Service {
	chunks, storeErr := store.Open(store.Config{Directory: t.TempDir(), Quota: 1 << 30})
	table, tableErr := provider.Open(provider.Config{Directory: t.TempDir()})
	self := rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{}, time.Now())
	host := netem.NewTestNetwork(t).MustAddHost(netem.HostConfig{})
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 1, transport.Config{Conn: host})
	if err := errors.Join(storeErr, tableErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(endpoint.Close(), table.Close(), chunks.Close()) })
	return New(Config{
		Endpoint: endpoint, Finder: lookup.NewFinder(endpoint), Table: table, Store: chunks,
		Random: rand.New(rand.NewPCG(1, 0)), Logger: slog.New(slog.DiscardHandler),
	})
}

func TestFailedAuditKeepsTheKeysRemovedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, keys := createIsolatedService(t), []chunk.Key{{1}, {3}}
		s.ReportRemoved(keys[0])
		time.AfterFunc(time.Second, func() { s.ReportRemoved(keys[1]) })
		if err := s.auditAll(t.Context(), presuming); !errors.Is(err, lookup.ErrNoPeers) {
			t.Fatalf("auditAll = %v, expected ErrNoPeers", err)
		}
		if !s.getSuspect().Covers(keyspace.NewPositionSet(keys)) {
			t.Errorf("the next audit withdraws %v, expected both keys", s.getSuspect())
		}
	})
}

func TestClaimsOfStaleReceiptsAreBoundedAndDisplaceNoRemovedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, removedKey := createIsolatedService(t), chunk.Key{1}
		s.ReportRemoved(removedKey)
		for index := range 20_000 {
			s.ReportStaleReceipts(uint64(index) * 0x9e3779b97f4a7c15)
		}
		if rangeCount := len(s.takeClaimed()); rangeCount > 1<<suspectPrefixBits/2 {
			t.Errorf("the claims have %d ranges, expected at most %d", rangeCount, 1<<suspectPrefixBits/2)
		}
		expected := keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(removedKey), suspectPrefixBits)}
		if suspect := s.getSuspect(); !slices.Equal(suspect, expected) {
			t.Errorf("the next audit covers %v whatever it finds, expected %v", suspect, expected)
		}
	})
}

package catalog

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/voter"
)

func TestListMarkPositionsIncludesTheEntryAtABatchBoundary(t *testing.T) {
	network, publisher := createPublisher(t, false, "test")
	emulated, err := diskem.Open(diskem.Config{SkipHostSync: true})
	if err != nil {
		t.Fatal(err)
	}
	chunks, err := store.Open(store.Config{FS: emulated, Directory: t.TempDir(), Quota: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	defer chunks.Close()
	storeChunk := func(data []byte) {
		reservation, err := chunks.Reserve(len(data))
		if err == nil {
			err = reservation.Commit(chunk.Sum(data), data, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	entry := Entry{Publisher: publisher.Name(), PublicKey: publisher.Public().String(), Name: "letters", Edition: 1}
	entryData := entry.encodeChunk(network.ID, publisher)
	entryKey := chunk.Sum(entryData)
	storeChunk(entryData)

	storedOnlyCtx, cancel := context.WithCancel(t.Context())
	cancel()
	service := &Service{Config: Config{Store: chunks, Authorizer: identity.NewAuthorizer(network)}, verifier: newVerifier(network)}
	for seed, entryIndex := 0, 0; entryIndex < 4097; seed++ {
		data := fmt.Append(nil, seed)
		if key := chunk.Sum(data); bytes.Compare(key[:], entryKey[:]) > 0 {
			continue
		}
		storeChunk(data)
		entryIndex++
		if entryIndex < 4095 {
			continue
		}
		if markCount := len(service.ListMarkPositions(storedOnlyCtx, keyspace.Range{Last: math.MaxUint64}, voter.InventoryQuery{OnProgress: func() {}})); markCount != 4 {
			t.Errorf("ListMarkPositions returned %d marks for an entry at index %d, expected 4", markCount, entryIndex)
		}
	}
}

func TestRevokedEntryRestoresOnlyEditionMarksThatMayBeLost(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	publisher, err := identity.IssuePublisher(network, root, "test")
	if err == nil {
		err = network.Revoke(root, publisher.Public())
	}
	if err != nil {
		t.Fatal(err)
	}
	service := &Service{Config: Config{Authorizer: identity.NewAuthorizer(network)}, verifier: newVerifier(network)}
	entry := Entry{Publisher: publisher.Name(), PublicKey: publisher.Public().String(), Name: "letters", Edition: 2}
	data := entry.encodeChunk(network.ID, publisher)
	stored, err := service.verifier.decodeChunk(chunk.Sum(data), data)
	if err != nil {
		t.Fatal(err)
	}
	if marks := service.listRestorableMarks(&stored, voter.InventoryQuery{}); !slices.Equal(marks, entry.getEditionMarks(2).appendTo(nil)) {
		t.Errorf("after a loss, the holder lists %d marks, expected the 2 edition marks", len(marks))
	}
	if marks := service.listRestorableMarks(&stored, voter.InventoryQuery{RecoveredShards: math.MaxUint16}); len(marks) > 0 {
		t.Errorf("without a loss, the holder lists %d marks, expected none", len(marks))
	}
}

package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/wire"
)

// writeStatements stores count entries without their chunks, which take most of a publication's CPU time.
func (a archive) writeStatements(count int) {
	client := a.addClient()
	var writers errgroup.Group
	writers.SetLimit(256)
	for index := range count {
		writers.Go(func() error {
			statement := client.Sign(a.Publisher, catalog.Entry{Name: fmt.Sprint("bulk ", index), Edition: 1, CID: makeCID(index)})
			return client.Backend.WriteCatalogEntry(a.t.Context(), catalog.Write{Statement: statement})
		})
	}
	must(0, writers.Wait())
}

// F261, F399: neither full provider tables nor files with the size of an entry affect a listing.
func TestListingSelectsEntries(t *testing.T) {
	runArchive(t, 40, node.Config{ProviderLimit: 60}, func(t *testing.T, a archive) {
		entries := a.publishMany(22)
		_, holders := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(1020))
		setCutOff(holders, true)
		a.requireListing(wire.CatalogFilter{}, entries...)
		a.requireListing(wire.CatalogFilter{Search: "test/NAME 17"}, entries[17])
		a.requireListing(wire.CatalogFilter{Search: makeCID(8).String()}, entries[8])
		a.requireListing(wire.CatalogFilter{Publisher: "TEST", Name: "name 3"}, entries[3])
		a.requireListing(wire.CatalogFilter{Publisher: "other"})
		var inParts []catalog.Entry
		for _, keys := range keyspace.All.Split(3) {
			must(0, a.addClient().VisitPages(t.Context(), catalog.Query{Keys: keys}, new(catalog.Progress), func(page catalog.Page) error {
				inParts = append(inParts, page.Entries...)
				return nil
			}))
		}
		a.requireEqualEntries(inParts, entries)
	})
}

// K15, F209, F263, F184: the entries are written while one part of the nodes is away, and listed while another is.
func TestListingIsCompleteOrFails(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
		setCutOff(a.Nodes[11:], true)
		entries := a.publishMany(8)
		setCutOff(a.Nodes[11:], false)
		for downCount := 11; downCount >= 9; downCount -= 2 {
			setCutOff(a.Nodes[:11], false)
			setCutOff(a.Nodes[11-downCount:11], true)
			client := catalog.Client{Backend: a.Nodes[19], Network: a.Network.ID}
			actual, err := a.list(client, wire.CatalogFilter{}, nil)
			if downCount == 9 {
				a.requireEqualEntries(must(actual, err), entries)
			} else if !errors.Is(err, catalog.ErrIncomplete) || !errors.Is(err, download.ErrTimeout) {
				t.Errorf("listed %d of %d entries without any voter that has them: %v; expected ErrIncomplete and ErrTimeout", len(actual), len(entries), err)
			}
		}
	})
}

// unavailableShard times out for shard 0 while isDown.
type unavailableShard struct {
	catalog.Backend
	isDown bool
}

func (b *unavailableShard) ReadCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	if b.isDown && request.Shard == 0 {
		return catalog.Page{}, download.ErrTimeout
	}
	return b.Backend.ReadCatalogPage(ctx, request)
}

// F368.
func TestCursorResumesAListingThatLacksOneShard(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		a.writeStatements(100)
		client := a.addClient()
		entries := must(a.list(client, wire.CatalogFilter{}, nil))
		backend := &unavailableShard{Backend: client.Backend, isDown: true}
		client.Backend = backend
		var progress catalog.Progress
		reachable, err := a.list(client, wire.CatalogFilter{}, &progress)
		if incomplete, _ := errors.AsType[*catalog.IncompleteError](err); incomplete == nil || !slices.Equal(incomplete.Shards, []int{0}) {
			t.Fatalf("error is %v, expected one for shard 0", err)
		}
		a.requireEqualEntries(reachable, slices.DeleteFunc(slices.Clone(entries), func(entry catalog.Entry) bool { return entry.GetKey()[0] < 16 }))
		backend.isDown = false
		a.requireEqualEntries(append(reachable, must(a.list(client, wire.CatalogFilter{}, &progress))...), entries)
	})
}

func TestCursorListsWhatIsNew(t *testing.T) {
	runArchive(t, 12, node.Config{}, func(t *testing.T, a archive) {
		var progress catalog.Progress
		entries := a.publishMany(6)
		a.requireEqualEntries(must(a.list(a.addClient(), wire.CatalogFilter{}, &progress)), entries)
		a.requireEqualEntries(must(a.list(a.addClient(), wire.CatalogFilter{}, &progress)), nil)
		added := []catalog.Entry{a.publish(a.addClient(), "Name 1", 7), a.publish(a.addClient(), "", 8)}
		setCutOff(a.Nodes[8:], true)
		a.requireEqualEntries(must(a.list(a.addClient(), wire.CatalogFilter{}, &progress)), added)

		truncated := catalog.Progress{Cursor: progress.Cursor[1:]}
		for filter, invalid := range map[wire.CatalogFilter]*catalog.Progress{{}: &truncated, {Search: "name"}: &progress} {
			if _, err := a.list(a.addClient(), filter, invalid); !errors.Is(err, catalog.ErrInvalidCursor) {
				t.Errorf("filter %+v: %v, expected %v", filter, err, catalog.ErrInvalidCursor)
			}
		}
	})
}

func TestListingDoesNotWaitForAStoppedVoter(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		const maxDuration = 2 * time.Second // A call to a stopped node fails after 5 s.
		a.writeStatements(100)
		entries := must(a.list(a.addClient(), wire.CatalogFilter{}, nil))
		for index, member := range a.Nodes {
			client := a.addClient()
			member.SetCutOff(true)
			startTime := time.Now()
			a.requireEqualEntries(must(a.list(client, wire.CatalogFilter{}, nil)), entries)
			if duration := time.Since(startTime); duration > maxDuration {
				t.Errorf("without node %d, the listing took %v, expected at most %v", index, duration, maxDuration)
			}
			member.SetCutOff(false)
		}
	})
}

func TestListingOnASlowDownlink(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
		const entryCount = 1500
		a.writeStatements(entryCount)
		for _, timeout := range []time.Duration{download.DefaultTimeout, 20 * time.Second} {
			client := a.addClientWithOptions(nodetest.Options{Link: netem.NewLink(128e3, 128e3, 100*time.Millisecond, 0.03)})
			client.Timeout = timeout
			if entries, err := a.list(client, wire.CatalogFilter{}, nil); err != nil || len(entries) != entryCount {
				t.Errorf("with timeout %v, listed %d entries, expected %d: %v", timeout, len(entries), entryCount, err)
			}
		}
	})
}

func TestConcurrentListingsStayWithinTheDownloadCap(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		const rate, listingCount, entryCount = 16_000, 32, 40
		a.writeStatements(entryCount)
		reader := a.AddClient(nodetest.Options{Config: node.Config{DownloadRate: rate}})
		startTime := time.Now()
		var listings sync.WaitGroup
		for range listingCount {
			listings.Go(func() {
				entries, err := a.list(catalog.Client{Backend: reader}, wire.CatalogFilter{}, nil)
				excessBytes := float64(reader.GetStatus().Transport.ReceivedBytes) - 1.1*rate*time.Since(startTime).Seconds()
				if err != nil || len(entries) != entryCount || excessBytes > catalog.FullPageBytes {
					t.Errorf("%d entries and error %v, with %.0f bytes above the cap; expected %d with at most one page", len(entries), err, excessBytes, entryCount)
				}
			})
		}
		listings.Wait()
	})
}

package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

type archive struct {
	*nodetest.Cluster
	t *testing.T
}

func runArchive(t *testing.T, nodeCount int, config node.Config, test func(*testing.T, archive)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, archive{nodetest.NewCluster(t, nodeCount, func(int) nodetest.Options { return nodetest.Options{Config: config} }), t})
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func makeCID(index int) manifest.CID { return manifest.CID{Key: chunk.Sum(fmt.Append(nil, index))} }

// addClient returns a client with no state.
func (a archive) addClient() catalog.Client {
	return catalog.Client{Backend: a.AddClient(nodetest.Options{}), Network: a.Network.ID}
}

func (a archive) publish(client catalog.Client, name string, index int) catalog.Entry {
	return must(client.Record(a.t.Context(), a.Publisher, name, makeCID(index), int64(index)))
}

// publishMany gives every other entry a name.
func (a archive) publishMany(count int) []catalog.Entry {
	client, entries := a.addClient(), make([]catalog.Entry, count)
	var writers sync.WaitGroup
	for first := range 8 {
		writers.Go(func() {
			for index := first; index < count; index += 8 {
				entries[index] = a.publish(client, []string{"", fmt.Sprint("Name ", index)}[index%2], index)
			}
		})
	}
	writers.Wait()
	return entries
}

func (a archive) requireCurrent(expected catalog.Entry) {
	a.t.Helper()
	if actual, err := a.addClient().Resolve(a.t.Context(), "TEST", expected.Name); err != nil || actual != expected {
		a.t.Fatalf("resolved to %+v, %v; expected %+v", actual, err, expected)
	}
}

func (a archive) requireListing(filter wire.CatalogFilter, expected ...catalog.Entry) {
	a.t.Helper()
	var actual []catalog.Entry
	for entry, err := range a.addClient().List(a.t.Context(), filter) {
		actual = append(actual, must(entry, err))
	}
	slices.SortFunc(actual, catalog.Compare)
	if !slices.Equal(actual, slices.SortedFunc(slices.Values(expected), catalog.Compare)) {
		a.t.Fatalf("filter %+v lists %d entries, which are not the expected %d", filter, len(actual), len(expected))
	}
}

func TestListingCoversTablesThatEachHaveAPart(t *testing.T) {
	runArchive(t, 70, node.Config{}, func(t *testing.T, a archive) {
		entries := a.publishMany(100)
		a.requireListing(wire.CatalogFilter{}, entries...)
		a.requireListing(wire.CatalogFilter{Search: "test/NAME 77"}, entries[77])
		a.requireListing(wire.CatalogFilter{Search: makeCID(8).String()}, entries[8])
		a.requireListing(wire.CatalogFilter{Publisher: "other"})
		if _, err := a.addClient().Resolve(t.Context(), "test", "absent"); !errors.Is(err, download.ErrNotFound) {
			t.Errorf("absent name: %v", err)
		}
		for _, member := range a.Nodes[1:5] {
			member.SetCutOff(true)
		}
		a.requireListing(wire.CatalogFilter{}, entries...)
		a.requireCurrent(entries[1])
	})
}

func TestListingFindsSpilledRecords(t *testing.T) {
	runArchive(t, 60, node.Config{ProviderLimit: 40}, func(_ *testing.T, a archive) {
		entries := a.publishMany(22)
		a.requireListing(wire.CatalogFilter{}, entries...)
		a.requireCurrent(entries[21])
	})
}

type pageCounter struct {
	catalog.Backend
	pageCount int
}

func (c *pageCounter) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	c.pageCount++
	return c.Backend.FetchCatalogPage(ctx, request)
}

func TestNameWithMoreEditionsThanAPage(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client, writes := a.addClient(), make([]catalog.Write, catalog.MaxPageLength+4)
		var entries []catalog.Entry
		var builders sync.WaitGroup
		for index := range writes {
			entry := catalog.Entry{Publisher: "test", PublicKey: a.Publisher.Public().String(), Name: "mirror", Edition: uint64(index + 1), CID: makeCID(index)}
			entries = append(entries, entry)
			builders.Go(func() { writes[index] = client.BuildWrite(a.Publisher, entry) })
		}
		builders.Wait()
		for _, write := range writes {
			must(0, client.Backend.WriteCatalog(t.Context(), write))
		}
		a.requireCurrent(entries[len(entries)-1])
		time.Sleep(15 * time.Minute)
		counter := &pageCounter{Backend: client.Backend}
		client.Backend = counter
		if must(client.Resolve(t.Context(), "test", "mirror")) != entries[len(entries)-1] || counter.pageCount != 1 {
			t.Errorf("a repeated resolution took %d pages, expected the latest edition in 1", counter.pageCount)
		}
		a.requireListing(wire.CatalogFilter{}, entries...)
	})
}

func TestTwoMachinesWithOneKeyLoseNothing(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		clients, entries := []catalog.Client{a.addClient(), a.addClient()}, make([]catalog.Entry, 6)
		var writers sync.WaitGroup
		for first, client := range clients {
			writers.Go(func() {
				for index := first; index < len(entries); index += len(clients) {
					entries[index] = a.publish(client, "letters", index)
				}
			})
		}
		writers.Wait()
		a.requireListing(wire.CatalogFilter{Publisher: "test", Name: "letters"}, entries...)
		a.requireCurrent(slices.MaxFunc(entries, catalog.Compare))
		rollback := a.publish(clients[0], "letters", 0)
		a.requireCurrent(rollback)
		if repeated := a.publish(clients[1], "letters", 0); repeated != rollback {
			t.Errorf("unchanged content became %+v, expected %+v", repeated, rollback)
		}
	})
}

// staleBackend has tables that lack the editions after lastEdition.
type staleBackend struct {
	catalog.Backend
	lastEdition uint64
}

func (b staleBackend) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	request.IsLatestOnly = false
	page, err := b.Backend.FetchCatalogPage(ctx, request)
	page.Entries = slices.DeleteFunc(page.Entries, func(entry catalog.Entry) bool { return entry.Edition > b.lastEdition })
	return page, err
}

func (a archive) addStaleClient(lastEdition uint64) catalog.Client {
	client := a.addClient()
	client.Backend = staleBackend{client.Backend, lastEdition}
	return client
}

func (a archive) requireStaleTimeouts(latest catalog.Entry) {
	a.t.Helper()
	for lastEdition := range latest.Edition {
		if entry, err := a.addStaleClient(lastEdition).Resolve(a.t.Context(), "test", latest.Name); !errors.Is(err, download.ErrTimeout) {
			a.t.Fatalf("with editions up to %d of %d: %+v, %v; expected a timeout", lastEdition, latest.Edition, entry, err)
		}
	}
}

func TestStaleTablesNeverGiveAnOlderEdition(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		a.publish(client, "letters", 1)
		interrupted := client.BuildWrite(a.Publisher, catalog.Entry{Name: "letters", Edition: 2, CID: makeCID(2)})
		interrupted.Marks = nil
		must(0, client.Backend.WriteCatalog(t.Context(), interrupted))
		a.publish(client, "letters", 3)
		a.requireStaleTimeouts(a.publish(client, "letters", 4))

		latest := a.publish(a.addStaleClient(1), "letters", 5)
		if latest.Edition != 5 {
			t.Errorf("a writer with stale tables chose edition %d, expected 5", latest.Edition)
		}
		a.requireCurrent(latest)
	})
}

func TestNetworkRepairRestoresTheMarksOfEditions(t *testing.T) {
	runArchive(t, 30, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		var holders []*nodetest.Member
		var latest catalog.Entry
		for index := 1; index <= 2; index++ { // Saved as plain chunks, the entries are as if their voters were lost.
			latest = catalog.Entry{Publisher: "test", PublicKey: a.Publisher.Public().String(), Name: "letters", Edition: uint64(index), CID: makeCID(index)}
			_, signers := a.Save(a.AddClient(nodetest.Options{}), client.BuildWrite(a.Publisher, latest).Chunk)
			holders = append(holders, signers[0])
		}
		for _, member := range a.Nodes[16:] {
			if !slices.Contains(holders, member) {
				must(0, member.Close())
			}
		}
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true, AssumeStopped: true}))
		a.requireCurrent(latest)
		a.requireStaleTimeouts(latest)
	})
}

func TestEntriesOutliveAllTheirNodes(t *testing.T) {
	config := node.Config{Repair: repair.Config{AbsenceTimeout: time.Minute, UrgentDelay: 30 * time.Second}, VoterExpiry: time.Minute}
	runArchive(t, 12, config, func(_ *testing.T, a archive) {
		entries := a.publishMany(6)
		for departing := range slices.Chunk(slices.Clone(a.Nodes), 3) {
			network := *a.Network
			network.Bootstrap = nil
			for range departing {
				member := a.AddNode(nodetest.Options{Config: config})
				a.WaitUntilReady(member)
				network.Bootstrap = append(network.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
			}
			a.Network = &network
			for _, member := range departing {
				must(0, member.Close())
			}
			time.Sleep(5 * time.Minute)
		}
		a.requireListing(wire.CatalogFilter{}, entries...)
		a.requireCurrent(entries[1])
		a.requireStaleTimeouts(entries[1])
	})
}

func TestReplacementKeyInheritsTheNameFromACompromisedKey(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		client, stolen := a.addClient(), a.Publisher
		original := a.publish(client, "letters", 1)
		must(0, client.Backend.WriteCatalog(t.Context(), client.BuildWrite(stolen, catalog.Entry{Name: "letters", Edition: catalog.MaxEdition, CID: makeCID(2)})))
		// After the revocation, an attacker's own nodes can store an entry, but voters refuse its marks.
		a.Save(a.AddClient(nodetest.Options{}), client.BuildWrite(stolen, catalog.Entry{Name: "letters", Edition: 9, CID: makeCID(3)}).Chunk)
		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, stolen.Public()))
		must(0, a.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), revoking.Revocations))

		original.IsRevoked = true
		a.requireCurrent(original)
		if _, err := client.Record(t.Context(), stolen, "letters", makeCID(4), 0); !errors.Is(err, upload.ErrRefused) {
			t.Errorf("revoked key: %v, expected a refusal", err)
		}
		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
		replacement := a.publish(a.addClient(), "letters", 1)
		a.requireCurrent(replacement)
		if replacement.Edition != 2 {
			t.Errorf("the replacement key chose edition %d, expected 2", replacement.Edition)
		}
	})
}

func (a archive) revoke(elements ...identity.PublicKey) {
	revoking := *a.Network
	must(0, revoking.Revoke(a.Root, elements...))
	must(0, a.AddClient(nodetest.Options{}).PublishRevocations(a.t.Context(), revoking.Revocations))
}

func (a archive) requireNotFound(name string) {
	a.t.Helper()
	if entry, err := a.addClient().Resolve(a.t.Context(), "test", name); !errors.Is(err, download.ErrNotFound) {
		a.t.Fatalf("%q resolved to %+v, %v; expected not-found", name, entry, err)
	}
}

func TestRevocationNamesTheLastValidEditions(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		client, stolen := a.addClient(), a.Publisher
		valid, unaffected := a.publish(client, "letters", 1), a.publish(client, "maps", 2)
		valid.IsRevoked = true
		unaffected.IsRevoked = true
		history := []catalog.Entry{valid}
		for index := range 2 {
			void := a.publish(client, "letters", 3+index)
			void.IsRevoked = true
			void.IsVoid = true
			history = append(history, void)
		}
		a.publish(client, "spam", 5)
		a.revoke(stolen.Public(), catalog.NewCutoff(stolen.Public(), "Letters", 1), catalog.NewCutoff(stolen.Public(), "spam", 0))
		a.requireCurrent(valid)
		a.requireCurrent(unaffected)
		a.requireNotFound("spam")
		a.requireListing(wire.CatalogFilter{Search: "letters"}, history...)

		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
		replacement := a.publish(a.addClient(), "letters", 6)
		a.requireCurrent(replacement)
		a.requireStaleTimeouts(replacement)

		a.revoke(stolen.Public(), catalog.NewCutoff(stolen.Public(), "", 0))
		a.requireNotFound("maps")
		a.requireCurrent(replacement)
	})
}

func TestNamesResolveWhileVotersAreDown(t *testing.T) {
	for _, test := range []struct{ nodeCount, downCount int }{{5, 1}, {5, 4}, {8, 4}, {20, 9}, {30, 9}} {
		t.Run(fmt.Sprintf("%d of %d", test.downCount, test.nodeCount), func(t *testing.T) {
			runArchive(t, test.nodeCount, node.Config{}, func(t *testing.T, a archive) {
				time.Sleep(time.Minute) // The lists grow to their full length.
				latest := a.publish(a.addClient(), "letters", 1)
				_, holders := a.Save(a.AddClient(nodetest.Options{}), a.addClient().BuildWrite(a.Publisher, latest).Chunk)
				others := slices.DeleteFunc(slices.Clone(a.Nodes[1:]), func(member *nodetest.Member) bool { return member == holders[0] && test.downCount > 4 })
				for _, member := range others[len(others)-test.downCount:] {
					member.SetCutOff(true)
				}
				a.requireCurrent(latest)
				a.requireNotFound("absent")
				if test.nodeCount-test.downCount >= voter.QuorumSize {
					latest = a.publish(a.addClient(), "letters", 2)
					a.requireCurrent(latest)
				}
				a.requireStaleTimeouts(latest)
			})
		})
	}
}

func TestNamesIgnoreTheNormalizationForm(t *testing.T) {
	const composed, decomposed = "Luc\u00eda", "Luci\u0301a"
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, decomposed))
		client := a.addClient()
		// Earlier builds stored a name as it was typed.
		latest := catalog.Entry{Publisher: decomposed, PublicKey: a.Publisher.Public().String(), Name: decomposed, Edition: 1, CID: makeCID(0)}
		must(0, client.Backend.WriteCatalog(t.Context(), client.BuildWrite(a.Publisher, latest)))
		var entries []catalog.Entry
		for index, name := range []string{decomposed, composed, decomposed} {
			entries = append(entries, latest)
			for _, typed := range []string{composed, decomposed} {
				if actual, err := client.Resolve(t.Context(), typed, typed); err != nil || actual != latest {
					t.Fatalf("%+q resolved to %+v, %v; expected %+v", typed, actual, err, latest)
				}
				a.requireListing(wire.CatalogFilter{Publisher: typed, Name: typed}, entries...)
				a.requireListing(wire.CatalogFilter{Search: typed}, entries...)
			}
			latest = a.publish(client, name, index+1)
		}
		for stored, typed := range map[string]string{"ΟΔΟΣ": "οδος", "χαρτες": "ΧΑΡΤΕΣ"} {
			expected := a.publish(client, stored, 4)
			if actual, err := client.Resolve(t.Context(), composed, typed); err != nil || actual != expected {
				t.Errorf("%q resolved to %+v, %v; expected %+v", typed, actual, err, expected)
			}
		}
	})
}

func TestListingNamesTheUnavailableEntries(t *testing.T) {
	runArchive(t, 16, node.Config{}, func(t *testing.T, a archive) {
		entries := a.publishMany(4)
		lost, holders := a.Save(a.AddClient(nodetest.Options{}), a.addClient().BuildWrite(a.Publisher, entries[0]).Chunk)
		client := a.addClient()
		time.Sleep(time.Minute)
		for _, holder := range holders {
			holder.SetCutOff(true)
		}
		var actual []catalog.Entry
		var missing *catalog.IncompleteError
		for entry, err := range client.List(t.Context(), wire.CatalogFilter{}) {
			if !errors.As(err, &missing) {
				actual = append(actual, must(entry, err))
			}
		}
		if missing == nil || !slices.Contains(missing.Keys, lost.Key) || len(actual) == 0 || len(actual)+missing.Count != len(entries) {
			t.Errorf("listed %d of %d entries, and reported %#v; expected the key %s", len(actual), len(entries), missing, lost.Key)
		}
	})
}

func TestEntryWaitsForItsContent(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client, errUpload := a.addClient(), errors.New("the upload failed")
		for _, name := range []string{"", "letters"} {
			if _, err := client.RecordWhenSaved(t.Context(), a.Publisher, name, makeCID(1), 1, func() error { return errUpload }); !errors.Is(err, errUpload) {
				t.Errorf("name %q: %v, expected %v", name, err, errUpload)
			}
		}
		a.requireListing(wire.CatalogFilter{})

		// The upload that ends last has the latest edition, although it was prepared first.
		latest := must(client.RecordWhenSaved(t.Context(), a.Publisher, "letters", makeCID(2), 2, sync.OnceValue(func() error {
			a.publish(a.addClient(), "letters", 3)
			return nil
		})))
		a.requireCurrent(latest)
		if latest.Edition != 2 {
			t.Errorf("the later upload has edition %d, expected 2", latest.Edition)
		}
	})
}

func TestRepublishingEndsTheTimeoutOfFalseMarks(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client, other := a.addClient(), must(identity.IssuePublisher(a.Network, a.Root, "other"))
		a.publish(client, "letters", 1)
		marks := client.BuildWrite(a.Publisher, catalog.Entry{Name: "letters", Edition: 2}).Marks
		for index, mark := range marks {
			marks[index].Authorization = other.Authorize(a.Network.ID, mark.Key)
		}
		must(0, client.Backend.WriteCatalog(t.Context(), catalog.Write{Marks: marks}))
		if entry, err := client.Resolve(t.Context(), "test", "letters"); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("resolved to %+v, %v; expected a timeout", entry, err)
		}
		a.requireCurrent(a.publish(client, "letters", 1))
	})
}

func TestListingOnASlowDownlink(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
		entries := a.publishMany(80)
		reader := a.AddClient(nodetest.Options{Link: netem.NewLink(128e3, 128e3, 100*time.Millisecond, 0.03)})
		entryCount := 0
		for _, err := range (catalog.Client{Backend: reader, Network: a.Network.ID}).List(t.Context(), wire.CatalogFilter{}) {
			if err != nil {
				t.Fatal(err)
			}
			entryCount++
		}
		if entryCount != len(entries) {
			t.Errorf("listed %d entries, expected %d", entryCount, len(entries))
		}
	})
}

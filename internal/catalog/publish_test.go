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
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

var letters = wire.CatalogFilter{Publisher: "test", Name: "letters"}

func TestConcurrentWritersGetDistinctEditions(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		entries := make([]catalog.Entry, 12)
		var writers sync.WaitGroup
		for first, spelling := range []string{"letters", "LETTERS", "letterſ", "Letters"} {
			client := a.addClient()
			writers.Go(func() {
				for index := first; index < len(entries); index += 4 {
					entries[index] = a.publish(client, spelling, index)
				}
			})
		}
		writers.Wait()
		slices.SortFunc(entries, catalog.Compare)
		if len(slices.CompactFunc(slices.Clone(entries), func(a, b catalog.Entry) bool { return a.Edition == b.Edition })) < len(entries) {
			t.Errorf("two of %+v share an edition", entries)
		}
		a.requireListing(letters, entries...)
		a.requireCurrent(entries[len(entries)-1])
	})
}

func TestOnlyAChangeAddsAnEntry(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		var entries []catalog.Entry
		for _, name := range []string{"", "letters"} {
			first := a.publish(a.addClient(), name, 1)
			if time.Since(first.PublishedAt).Abs() > time.Minute {
				t.Errorf("published at %v, and the time is %v", first.PublishedAt, time.Now())
			}
			time.Sleep(2 * time.Second)
			if repeated := a.publish(a.addClient(), name, 1); repeated != first {
				t.Errorf("unchanged content became %+v, expected %+v", repeated, first)
			}
			described := a.newPublication(name, 1)
			described.Metadata = must(catalog.NewMetadata(map[string]string{"title": "Letters"}))
			entries = append(entries, first, must(a.addClient().Record(t.Context(), described)))
		}
		if latest := entries[3]; latest.Edition != 2 || latest.Metadata.ToMap()["title"] != "Letters" {
			t.Errorf("new metadata gave %+v, expected edition 2 with a title", latest)
		}
		a.requireCurrent(entries[3])
		a.requireListing(wire.CatalogFilter{}, entries...)
	})
}

var errInterrupted = errors.New("interrupted")

// interruptedBackend stops after the reservation, and keeps the write that it has not sent.
type interruptedBackend struct {
	catalog.Backend
	write catalog.Write
}

func (b *interruptedBackend) WriteCatalogEntry(_ context.Context, write catalog.Write) error {
	must(0, write.WaitUntilReady())
	b.write = write
	b.write.WaitUntilReady = nil
	return errInterrupted
}

func (a archive) interruptPublication(name string, index int) catalog.Write {
	client := a.addClient()
	backend := &interruptedBackend{Backend: client.Backend}
	client.Backend = backend
	if _, err := client.Record(a.t.Context(), a.newPublication(name, index)); !errors.Is(err, errInterrupted) {
		a.t.Fatalf("interrupted publication: %v", err)
	}
	return backend.write
}

// F15, F367, F401.
func TestInterruptedPublicationNeverReplacesALaterOne(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		latest := a.publish(client, "letters", 1)
		for _, laterIndex := range []int{1, 3} {
			delayed := a.interruptPublication("letters", 2)
			a.requireCurrent(latest)
			latest = a.publish(client, "letters", laterIndex)
			must(0, client.Backend.WriteCatalogEntry(t.Context(), delayed))
			a.requireCurrent(latest)
		}
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true}))
		a.requireCurrent(latest)
	})
}

func TestEntryWaitsForItsContent(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		for _, name := range []string{"", "letters"} {
			failed := a.newPublication(name, 1)
			failed.WaitUntilSaved = func() error { return errInterrupted }
			if _, err := client.Record(t.Context(), failed); !errors.Is(err, errInterrupted) {
				t.Errorf("name %q: %v, expected %v", name, err, errInterrupted)
			}
		}
		a.requireListing(wire.CatalogFilter{})

		// The upload that ends last has the latest edition, although it was prepared first. The second one is unchanged.
		for _, expectedEdition := range []uint64{2, 4} {
			slow := a.newPublication("letters", 2)
			slow.WaitUntilSaved = sync.OnceValue(func() error {
				a.publish(a.addClient(), "letters", 3)
				return nil
			})
			latest := must(client.Record(t.Context(), slow))
			a.requireCurrent(latest)
			if latest.Edition != expectedEdition {
				t.Errorf("the later upload has edition %d, expected %d", latest.Edition, expectedEdition)
			}
		}
	})
}

// F190.
func TestConcurrentPublicationsFinishOnTheSlowestUplink(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClientWithOptions(nodetest.Options{Link: netem.NewLink(128e3, 1e6, 100*time.Millisecond, 0)})
		var writers sync.WaitGroup
		for index := range 8 {
			writers.Go(func() {
				if _, err := client.Record(t.Context(), a.newPublication(fmt.Sprint("name ", index), index)); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
	})
}

func TestNamesWorkWhileVotersAreDown(t *testing.T) {
	for _, test := range []struct{ nodeCount, downCount int }{{5, 1}, {5, 4}, {8, 4}, {20, 9}, {30, 9}} {
		t.Run(fmt.Sprintf("%d of %d", test.downCount, test.nodeCount), func(t *testing.T) {
			runArchive(t, test.nodeCount, node.Config{}, func(_ *testing.T, a archive) {
				entries := []catalog.Entry{a.publish(a.addClient(), "letters", 1)}
				setCutOff(a.Nodes[test.nodeCount-test.downCount:], true)
				a.requireCurrent(entries[0])
				a.requireNotFound("absent")
				if test.nodeCount-test.downCount >= voter.QuorumSize {
					entries = append(entries, a.publish(a.addClient(), "letters", 2))
					a.requireCurrent(entries[1])
				}
				a.requireListing(wire.CatalogFilter{}, entries...)
			})
		})
	}
}

// F185.
func TestSpellingsOfANameShareOneHistory(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "I\u0307pek Luci\u0301a"))
		client, spellings := a.addClient(), []string{"İznik ſs", "i\u0307znik SS", "IZNIK ss"}
		var entries []catalog.Entry
		for index, stored := range spellings {
			entries = append(entries, a.publish(client, stored, index))
			for _, typed := range spellings {
				if actual, err := client.Resolve(t.Context(), "ipek lucía", typed); err != nil || actual != entries[index] {
					t.Fatalf("%+q resolved to %+v, %v; expected %+v", typed, actual, err, entries[index])
				}
				a.requireEqualEntries(must(a.list(client, wire.CatalogFilter{Publisher: "İPEK LUCÍA", Name: typed}, nil)), entries)
			}
		}
		if other := a.publish(client, "ıznik ss", 9); other.Edition != 1 {
			t.Errorf("the name with a dotless i has edition %d, expected 1", other.Edition)
		}
	})
}

// F39, F271.
func TestReplacementKeyInheritsTheNameFromACompromisedKey(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		client, stolen := a.addClient(), a.Publisher
		original := a.publish(client, "letters", 1)
		if client.Backend.WriteCatalogEntry(t.Context(), client.BuildWrite(stolen, catalog.Entry{Name: "letters", Edition: catalog.MaxEdition})) == nil {
			t.Error("the last edition number was accepted")
		}
		// Nodes of the key's thief can store a chunk that the voters never see.
		injected := client.BuildWrite(stolen, catalog.Entry{Name: "letters", Edition: 2, CID: makeCID(3)})
		a.Save(a.AddClient(nodetest.Options{}), injected.Chunk)
		a.revoke(stolen.Public())
		for _, index := range []int{1, 4} {
			if _, err := client.Record(t.Context(), a.newPublication("letters", index)); !errors.Is(err, upload.ErrRefused) {
				t.Errorf("revoked key: %v, expected a refusal", err)
			}
		}
		if err := client.Backend.WriteCatalogEntry(t.Context(), injected); !errors.Is(err, upload.ErrRefused) {
			t.Errorf("revoked key without a reservation: %v, expected a refusal", err)
		}
		a.replacePublisher()
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true}))
		original.IsRevoked = true
		a.requireCurrent(original)

		replacement := a.publish(a.addClient(), "letters", 1)
		a.requireCurrent(replacement)
		if replacement.Edition != 2 {
			t.Errorf("the replacement key chose edition %d, expected 2", replacement.Edition)
		}
	})
}

// F187, F271.
func TestRevocationNamesTheLastValidEditions(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(_ *testing.T, a archive) {
		client, stolen := a.addClient(), a.Publisher.Public()
		valid, unaffected := a.publish(client, "letters", 1), a.publish(client, "maps", 2)
		valid.IsRevoked = true
		unaffected.IsRevoked = true
		history := []catalog.Entry{valid}
		for index := range 2 {
			a.interruptPublication("letters", 9) // Its number is skipped.
			void := a.publish(client, "letters", 3+index)
			void.IsRevoked = true
			void.IsVoid = true
			history = append(history, void)
		}
		a.publish(client, "spam", 5)
		a.revoke(stolen, catalog.NewCutoff(stolen, "Letters", 1), catalog.NewCutoff(stolen, "spam", 0))
		a.requireCurrent(valid)
		a.requireCurrent(unaffected)
		a.requireNotFound("spam")
		a.requireListing(letters, history...)

		a.replacePublisher()
		replacement := a.publish(a.addClient(), "letters", 6)
		a.revoke(stolen, catalog.NewCutoff(stolen, "", 0))
		a.requireNotFound("maps")
		a.requireCurrent(replacement)
	})
}

func TestRevokedKeyNeitherPublishesNorRepairsInAnOpenNetwork(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		open := *a.Network
		open.Open = true
		a.Network = &open
		for _, member := range a.Nodes {
			a.Start(member)
		}
		a.WaitUntilReady(a.Nodes...)
		valid := a.publish(a.addClient(), "letters", 1)
		a.revoke(a.Publisher.Public())
		if _, err := a.addClient().Record(t.Context(), a.newPublication("letters", 2)); !errors.Is(err, upload.ErrRefused) {
			t.Errorf("the publication gave %v, expected a refusal", err)
		}
		valid.IsRevoked = true
		a.requireCurrent(valid)
		_, err := a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true})
		if !errors.Is(err, identity.ErrRevoked) && !errors.Is(err, identity.ErrUnauthorized) {
			t.Errorf("the repair gave %v, expected a refusal", err)
		}
	})
}

func TestPublicationTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 400 * time.Millisecond
		a := archive{nodetest.NewCluster(t, 13, func(index int) (options nodetest.Options) {
			if options.Link = netem.NewLink(100e6, 100e6, roundTrip, 0); index >= 10 {
				options.NAT = netem.NATStrict
			}
			return options
		}), t}
		time.Sleep(time.Minute)
		client := a.addClientWithOptions(nodetest.Options{Link: netem.NewLink(100e6, 100e6, roundTrip, 0)})
		a.publish(client, "letters", 0)
		time.Sleep(time.Minute)
		startTime := time.Now()
		a.publish(client, "letters", 1)
		// The read takes 1, the reservation 2, the chunk's copies 1, and its mark 2.
		if duration := time.Since(startTime); duration > 13*roundTrip/2 {
			t.Errorf("the publication took %v, expected 6 round trips of %v", duration, roundTrip)
		}
	})
}

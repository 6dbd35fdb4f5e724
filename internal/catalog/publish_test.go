package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

var errCrash = errors.New("the writer has crashed")

// crashingBackend performs remainingStepCount writes of a chunk or of marks.
type crashingBackend struct {
	catalog.Backend
	remainingStepCount int
}

func (b *crashingBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	if write.WaitUntilReady != nil {
		if err := write.WaitUntilReady(); err != nil {
			return err
		}
	}
	steps := []catalog.Write{{Chunk: write.Chunk, Authorization: write.Authorization}, {Marks: write.Marks}}
	if write.Chunk == nil {
		steps = steps[1:]
	}
	for _, step := range steps {
		if b.remainingStepCount == 0 {
			return errCrash
		}
		b.remainingStepCount--
		if err := b.Backend.WriteCatalog(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// listIndexesByCID returns arguments of makeCID in ascending order of its result.
func listIndexesByCID() []int {
	return slices.SortedFunc(slices.Values([]int{1, 2, 3}), func(a, b int) int { return strings.Compare(makeCID(a).String(), makeCID(b).String()) })
}

func (a archive) makeEntry(name string, edition uint64, index int) catalog.Entry {
	return catalog.Entry{Publisher: a.Publisher.Name(), PublicKey: a.Publisher.Public().String(), Name: name, Edition: edition, CID: makeCID(index)}
}

// saveWithoutMarks returns the holders of the entry's chunk.
func (a archive) saveWithoutMarks(entry catalog.Entry) []*nodetest.Member {
	_, holders := a.Save(a.AddClient(nodetest.Options{}), catalog.Client{Network: a.Network.ID}.BuildWrite(a.Publisher, entry).Chunk)
	return holders
}

func (a archive) writeMarks(client catalog.Client, entry catalog.Entry) {
	must(0, client.Backend.WriteCatalog(a.t.Context(), catalog.Write{Marks: client.BuildWrite(a.Publisher, entry).Marks}))
}

// saveWithoutReservation writes entry as the second release does.
func (a archive) saveWithoutReservation(entry catalog.Entry) catalog.Entry {
	client := a.addClient()
	must(0, client.Backend.WriteCatalog(a.t.Context(), client.BuildWrite(a.Publisher, entry)))
	return entry
}

func TestCrashedPublicationNeverReplacesALaterOne(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, indexes := a.addClient(), listIndexesByCID()
		// The abandoned entries have no provider records yet when the next writer starts.
		stale := a.addStaleClient(1)
		for stepCount, hasCrashed := 0, true; hasCrashed; stepCount++ {
			for _, nextIndex := range append(indexes, 0) {
				name := fmt.Sprint("letters ", stepCount, nextIndex)
				a.publish(client, name, 0)
				crashing := client
				for range 1 + nextIndex%2 {
					crashing.Backend = &crashingBackend{Backend: stale.Backend, remainingStepCount: stepCount}
					_, err := crashing.Record(t.Context(), a.Publisher, name, makeCID(indexes[1]), 0)
					hasCrashed = errors.Is(err, errCrash)
					must(client.Resolve(t.Context(), "test", name))
				}
				expected := a.publish(stale, name, nextIndex)
				if actual := must(client.Resolve(t.Context(), "test", name)); actual != expected {
					t.Fatalf("after a crash at step %d: resolved to %+v, expected %+v", stepCount, actual, expected)
				}
				if _, err := stale.Resolve(t.Context(), "test", name); expected.Edition > 1 && !errors.Is(err, download.ErrTimeout) {
					t.Fatalf("after a crash at step %d, with stale tables: %v, expected a timeout", stepCount, err)
				}
			}
		}
	})
}

func TestAbandonedEntryWithoutAReservationLosesItsEdition(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(_ *testing.T, a archive) {
		indexes := listIndexesByCID()
		acknowledged := a.publish(a.addClient(), "letters", indexes[0])
		a.saveWithoutMarks(a.makeEntry("letters", 1, indexes[1]))
		a.requireCurrent(acknowledged)
	})
}

func TestUndeliveredEntryMakesItsNameTimeOutUntilItIsReplaced(t *testing.T) {
	for label, edition := range map[string]uint64{"equal edition": 1, "later edition without marks": 2} {
		t.Run(label, func(t *testing.T) {
			runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
				client, indexes := a.addClient(), listIndexesByCID()
				time.Sleep(time.Minute)
				a.saveWithoutReservation(a.makeEntry("letters", 1, indexes[0]))
				latest := a.makeEntry("letters", edition, indexes[1])
				holders := a.saveWithoutMarks(latest)
				if edition == 1 {
					a.writeMarks(client, latest)
				}
				setCutOff(holders, true)
				if entry, err := client.Resolve(t.Context(), "test", "letters"); !errors.Is(err, download.ErrTimeout) {
					t.Fatalf("resolved to %+v, %v; expected a timeout", entry, err)
				}
				expected := a.publish(client, "letters", indexes[0])
				if actual := must(client.Resolve(t.Context(), "test", "letters")); actual != expected {
					t.Fatalf("resolved to %+v, expected %+v", actual, expected)
				}
				setCutOff(holders, false)
				time.Sleep(time.Minute)
				a.requireCurrent(expected)
			})
		})
	}
}

// undeliveredBackend has provider records of key, and no holder that answers.
type undeliveredBackend struct {
	catalog.Backend
	key chunk.Key
}

func (b undeliveredBackend) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	page, err := b.Backend.FetchCatalogPage(ctx, request)
	page.Unavailable = append(page.Unavailable, b.key)
	return page, err
}

func TestUndeliveredEntryOfACrashedWriterDoesNotBlockItsName(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		crashing := client
		crashing.Backend = &crashingBackend{Backend: client.Backend, remainingStepCount: 1}
		if _, err := crashing.Record(t.Context(), a.Publisher, "letters", makeCID(1), 0); !errors.Is(err, errCrash) {
			t.Fatal(err)
		}
		// Its first copy gets provider records only after the next publication.
		expected := a.publish(client, "letters", 2)
		abandoned := client.BuildWrite(a.Publisher, a.makeEntry("letters", 1, 1)).Chunk
		client.Backend = undeliveredBackend{Backend: client.Backend, key: chunk.Sum(abandoned)}
		if actual, err := client.Resolve(t.Context(), "test", "letters"); actual != expected {
			t.Errorf("resolved to %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func setCutOff(members []*nodetest.Member, isCutOff bool) {
	for _, member := range members {
		member.SetCutOff(isCutOff)
	}
}

func TestSpellingsOfANameShareOneHistory(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		for _, spellings := range [][]string{
			{"a/χάρτες", "a/ΧΆΡΤΕΣ", "a/χάρτεσ"}, {"a/ΟΔΟΣ", "a/οδος"}, {"a/5µm", "a/5ΜM", "a/5μm"}, {"a/Geſchichte", "a/GESCHICHTE"},
			{"a/οδός.pdf", "a/ΟΔΌΣ.PDF"}, {"a/yazılar", "a/Yazılar"}, {"Yıldız/maps", "yıldız/maps"},
			{"a/İzmir", "a/I\u0307ZMIR", "a/izmir"},
			{"Luc\u00eda/maps", "Luci\u0301a/maps", "LUC\u00cdA/maps"},
		} {
			for index, written := range spellings {
				publisher, name, _ := strings.Cut(written, "/")
				a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, publisher))
				expected := a.publish(client, name, index)
				expected.Edition = uint64(index + 1)
				for _, typed := range spellings {
					publisher, name, _ := strings.Cut(typed, "/")
					if actual, err := client.Resolve(t.Context(), publisher, name); err != nil || actual != expected {
						t.Errorf("%+q resolved to %+v, %v; expected %+v", typed, actual, err, expected)
					}
				}
			}
		}
	})
}

func TestForkedSpellingsResolveUntilAPublicationJoinsThem(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		forks := []catalog.Entry{a.saveWithoutReservation(a.makeEntry("χάρτες", 1, 1)), a.saveWithoutReservation(a.makeEntry("ΧΆΡΤΕΣ", 1, 2))}
		for _, fork := range forks {
			a.requireCurrent(fork)
		}
		client := a.addClient()
		expected := a.publish(client, "χάρτες", 3)
		for _, fork := range forks {
			if actual := must(client.Resolve(t.Context(), "test", fork.Name)); actual != expected {
				t.Errorf("%q resolved to %+v, expected %+v", fork.Name, actual, expected)
			}
		}
	})
}

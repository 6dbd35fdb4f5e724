package catalog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestEachReleaseContinuesTheSpellingOfTheOther(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		for _, name := range []string{"kayıtlar", "5µm-scans", "χάρτες.pdf", "Garc\u0131\u0301a", "Geſchichte"} {
			a.saveWithoutReservation(a.makeEntry(name, 1, 1))
			if entry := a.publish(client, name, 2); entry.Name != name || entry.Edition != 2 {
				t.Errorf("published %+v after edition 1 of %q", entry, name)
			}
		}
		for _, name := range []string{"kitapları", "7µm-scans", "οδός.pdf", "Mar\u0131\u0301a"} {
			if entry := a.publish(client, name, 1); entry.Name != name {
				t.Errorf("%q was stored as %q, where the second release does not continue it", name, entry.Name)
			}
		}
	})
}

func TestDotlessAndDottedIAreDifferentLetters(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(_ *testing.T, a archive) {
		client := a.addClient()
		a.publish(client, "sinir", 1)
		a.requireNotFound("sınır")
		dotless := a.publish(client, "sınır", 2)
		dotted := a.publish(client, "sinir", 3)
		a.requireCurrent(dotless)
		a.requireCurrent(dotted)
	})
}

func TestPublicationEndsTheTimeoutOfAnotherEncoding(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		time.Sleep(time.Minute)
		first := a.makeEntry("χάρτες", 1, 1)
		holders := a.saveWithoutMarks(first)
		a.writeMarks(client, first)
		setCutOff(holders, true)
		expected := a.publish(client, "ΧΆΡΤΕΣ", 2)
		if actual, err := client.Resolve(t.Context(), "test", "χάρτες"); actual != expected {
			t.Errorf("resolved to %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func TestRepairGivesNoOtherEncodingPrecedence(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		a.saveWithoutReservation(a.makeEntry("ΧΆΡΤΕΣ", 1, 1))
		a.saveWithoutReservation(a.makeEntry("ΧΆΡΤΕΣ", 2, 2))
		expected := a.saveWithoutReservation(a.makeEntry("χάρτες", 1, 3))
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true}))
		a.requireCurrent(expected)

		// After a loss of marks, either encoding may have the later publication.
		client := a.addClient()
		var lossMarks []wire.SavedKey
		for shard := range 16 {
			for _, key := range voter.GetLossMarks(chunk.Key{byte(shard << 4)}) {
				lossMarks = append(lossMarks, wire.SavedKey{Key: key, Authorization: a.Publisher.Authorize(a.Network.ID, key)})
			}
			must(0, client.Backend.WriteCatalog(t.Context(), catalog.Write{Marks: lossMarks[2*shard:]}))
		}
		if entry, err := client.Resolve(t.Context(), "test", "χάρτες"); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("resolved to %+v, %v; expected a timeout", entry, err)
		}
		expected = a.publish(client, "ΧΆΡΤΕΣ", 4)
		if actual, err := client.Resolve(t.Context(), "test", "χάρτες"); actual != expected {
			t.Errorf("resolved to %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func TestPublicationOfTheSecondReleaseFollowsARewrittenSpelling(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(_ *testing.T, a archive) {
		client := a.addClient()
		a.publish(client, "Geſchichte", 1)
		a.publish(client, "Geſchichte", 2)
		a.requireCurrent(a.saveWithoutReservation(a.makeEntry("Geſchichte", 1, 3)))
		a.requireCurrent(a.publish(client, "Geſchichte", 4))
	})
}

func TestGreekNameResolvesUnderTheLowestDownloadCap(t *testing.T) {
	runArchive(t, 22, node.Config{}, func(t *testing.T, a archive) {
		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "Μουσείο Αθήνας"))
		client := a.addClient()
		expected := a.publish(client, "χάρτες μικρές.pdf", 1)
		client.Backend = a.AddClient(nodetest.Options{Config: node.Config{DownloadRate: 16_000}})
		if actual, err := client.Resolve(t.Context(), expected.Publisher, expected.Name); actual != expected {
			t.Errorf("resolved to %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func TestTurkishUpperCaseFindsItsLowerCase(t *testing.T) {
	for _, spellings := range [][2]string{
		{"a/kitaplık", "a/KITAPLIK"}, {"a/kitaplıkları", "a/KİTAPLIKLARI"}, {"a/YAZILAR", "a/yazılar"}, {"a/Işık", "a/ışık"}, {"Yıldız/maps", "YILDIZ/maps"},
	} {
		t.Run(spellings[1], func(t *testing.T) {
			runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
				written, typed := must(catalog.ParseReference(spellings[0])), must(catalog.ParseReference(spellings[1]))
				a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, written.Publisher))
				client := a.addClient()
				a.publish(client, written.Name, 1)
				must(client.Resolve(t.Context(), written.Publisher, written.Name))
				_, err := client.Resolve(t.Context(), typed.Publisher, typed.Name)
				knownbug.ExpectFailure(t, "F148", err)
			})
		})
	}
}

func TestEachSpellingBelongsToOneName(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		upper := a.publish(client, "SINIR", 1)
		a.requireNotFound("sınır")
		dotless := []catalog.Entry{a.publish(client, "sınır", 2), a.publish(client, "Sınır", 3)}
		a.requireCurrent(upper)
		dotted := a.publish(client, "sinir", 4)
		a.requireCurrent(dotless[1])
		if actual, err := client.Resolve(t.Context(), "test", "SINIR"); actual != dotted {
			t.Errorf("resolved to %+v, %v; expected %+v", actual, err, dotted)
		}
		for _, publisher := range []string{"", "test"} {
			a.requireListing(wire.CatalogFilter{Publisher: publisher, Name: "sınır"}, dotless...)
			a.requireListing(wire.CatalogFilter{Publisher: publisher, Name: "SINIR"}, upper, dotted)
		}
		a.requireListing(wire.CatalogFilter{Search: "sınır"}, append(dotless, upper, dotted)...)
	})
}

func TestCombiningDotKeepsTheAddressOfTheSecondRelease(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, name := a.addClient(), "i\u0307zmir"
		if entry := a.publish(client, name, 1); entry.Name != name {
			t.Fatalf("%+q was stored as %+q", name, entry.Name)
		}
		dotted := a.saveWithoutReservation(a.makeEntry(name, 2, 2))
		requireUpperCase := func(expected catalog.Entry, expectedErr error) {
			for _, typed := range []string{"İzmir", "I\u0307ZMIR"} {
				if actual, err := client.Resolve(t.Context(), "test", typed); actual != expected || !errors.Is(err, expectedErr) {
					t.Errorf("%+q resolved to %+v, %v; expected %+v, %v", typed, actual, err, expected, expectedErr)
				}
			}
		}
		requireUpperCase(catalog.Entry{}, download.ErrNotFound)
		_, err := client.Resolve(t.Context(), "test", "İzmir") // The second release resolves it to dotted.
		knownbug.ExpectFailure(t, "F185", err)
		requireUpperCase(a.publish(client, "izmir", 3), nil)
		a.requireCurrent(dotted)
		a.requireListing(wire.CatalogFilter{Name: name, Search: dotted.CID.String()}, dotted)
	})
}

func TestRareEncodingsShareTheHistoryOfTheirName(t *testing.T) {
	for _, spellings := range [][2]string{{"a/İzmir", "a/i\u0307zmir"}, {"a/Geschichte", "a/Geſchichte"}, {"izmir/maps", "I\u0307zmir/maps"}} {
		t.Run(spellings[1], func(t *testing.T) {
			runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
				common, rare := must(catalog.ParseReference(spellings[0])), must(catalog.ParseReference(spellings[1]))
				a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, rare.Publisher))
				client := a.addClient()
				a.publish(client, common.Name, 1)
				a.saveWithoutReservation(a.makeEntry(rare.Name, 2, 2))
				expected := must(client.Resolve(t.Context(), rare.Publisher, rare.Name))
				actual, err := client.Resolve(t.Context(), common.Publisher, common.Name)
				if err == nil && actual != expected {
					err = errors.New("resolved to the replaced edition")
				}
				knownbug.ExpectFailure(t, "F185", err)
			})
		})
	}
}

func TestRepeatedPublicationInAnotherCaseAddsNoEntry(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(_ *testing.T, a archive) {
		client := a.addClient()
		first := a.publish(client, "Letters", 1)
		repeated := a.publish(client, "letters", 1)
		a.requireListing(wire.CatalogFilter{}, first)
		a.requireCurrent(repeated)
	})
}

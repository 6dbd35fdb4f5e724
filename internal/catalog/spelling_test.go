package catalog_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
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

func TestRepairKeepsTheEncodingsOfANameJoined(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		// Saved as plain chunks, the entries are as if their voters were lost.
		a.saveWithoutMarks(a.makeEntry("χάρτες", 1, 1))
		expected := a.makeEntry("ΧΆΡΤΕΣ", 2, 2)
		a.saveWithoutMarks(expected)
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true}))
		if actual, err := a.addClient().Resolve(t.Context(), "test", "χάρτες"); actual != expected {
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

func TestManyCapitalsFindAMixedSpelling(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		a.publish(client, "kitaplıkları", 1)
		must(client.Resolve(t.Context(), "test", "KİTAPLIKLARI"))
		_, err := client.Resolve(t.Context(), "test", "KITAPLIKLARI")
		knownbug.ExpectFailure(t, "F148", err)
	})
}

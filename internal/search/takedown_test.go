package search_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
)

func TestTakedownHidesEmptyFilesInLaterEditionsToo(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"may letter": 0, "june letter": 0}, func(t *testing.T, a *archivetest.Archive) {
		client, directory := a.NewClient(), t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(directory, "july letter"), nil, 0o644))
		addFile := func(target string) lumen.CID {
			result, err := client.PutPath(t.Context(), directory, lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true, Onto: "test/site/" + target})
			requireNoError(t, err)
			return result.CID
		}
		requirePaths := func(expected ...string) {
			t.Helper()
			index, err := a.NewClient().OpenSearchIndex(t.TempDir(), lumen.SearchIndexOptions{})
			requireNoError(t, err)
			defer index.Close()
			page, err := index.Search(t.Context(), lumen.SearchQuery{Text: "letter"})
			requireNoError(t, err)
			var actual []string
			for _, result := range page.Results {
				actual = append(actual, result.Path)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Fatalf("found %q, expected %q", actual, expected)
			}
		}
		a.CID = addFile("1921/summer")
		undo := a.TakeDown("may letter")
		plan, err := client.PlanTakedown(t.Context(), a.CID, "1921")
		requireNoError(t, err)
		_, err = client.FindAffectedEntries(t.Context(), plan)
		requireNoError(t, err)
		requireNoError(t, client.TakeDown(t.Context(), plan, a.Moderator))
		requirePaths("june letter")
		undo()
		addFile("1922")
		requirePaths("1922/july letter", "june letter", "may letter")
	})
}

package moderation_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// writeCopies returns a directory with a new file, and with each named file of the archive as "copy of NAME".
func writeCopies(a *archivetest.Archive, names ...string) string {
	directory := a.T.TempDir()
	must(0, os.WriteFile(filepath.Join(directory, "another"), a.MakeData(100), 0o644))
	for _, name := range names {
		must(0, os.WriteFile(filepath.Join(directory, "copy of "+name), a.Contents[name], 0o644))
	}
	return directory
}

// requireRefusedCopies uploads path, and expects that exactly the files named expected stop it, before a chunk is saved.
func requireRefusedCopies(a *archivetest.Archive, path string, options lumen.PutOptions, expected ...string) {
	a.T.Helper()
	savedCount := 0
	options.Publisher, options.AllowOwnerOnly, options.OnChunk = a.Publisher, true, func(lumen.SavedChunk) { savedCount++ }
	_, err := a.NewClient().PutPath(a.T.Context(), path, options)
	if len(expected) == 0 {
		must(0, err)
		return
	}
	var actual []string
	if scanErr, isScanError := errors.AsType[*lumen.ScanError](err); isScanError {
		for _, finding := range scanErr.Findings {
			actual = append(actual, filepath.Base(finding.Path))
		}
	}
	if !errors.Is(err, lumen.ErrBlocked) || !slices.Equal(actual, expected) || savedCount > 0 {
		a.T.Fatalf("%v after %d saved chunks, expected ErrBlocked for %q and none", err, savedCount, expected)
	}
}

func TestTakenDownSmallFileCannotBeUploadedAgain(t *testing.T) {
	for _, setSize := range []int{0, lookupSetSize} {
		t.Run(fmt.Sprint("setSize=", setSize), func(t *testing.T) {
			archivetest.Run(t, 5, map[string]int{"a": 1, "b": 10, "c": manifest.MaxPackedSize}, func(t *testing.T, a *archivetest.Archive) {
				undo := a.TakeDown("a")
				a.TakeDown("c")
				if setSize > 0 {
					publishLargeSet(a, setSize)
				}
				directory := writeCopies(a, "a", "b", "c")
				for _, options := range []lumen.PutOptions{{}, {Include: []string{"*"}}, {Onto: "test/site/new"}, {Onto: "test/site", DryRun: true}} {
					requireRefusedCopies(a, directory, options, "copy of a", "copy of c")
				}
				requireRefusedCopies(a, filepath.Join(directory, "copy of c"), lumen.PutOptions{Onto: "test/site"}, "copy of c")
				requireRefusedCopies(a, directory, lumen.PutOptions{Onto: "test/site", Exclude: []string{"copy of [ac]"}})

				separate := must(a.NewClient().Put(t.Context(), bytes.NewReader(a.Contents["a"]), lumen.PutOptions{Publisher: a.Publisher}))
				if _, err := a.NewClient().Open(t.Context(), separate.CID, ""); !errors.Is(err, lumen.ErrBlocked) {
					t.Errorf("the file's own CID gives %v, expected ErrBlocked", err)
				}
				undo()
				requireRefusedCopies(a, directory, lumen.PutOptions{}, "copy of c")
			})
		})
	}
}

func TestTakedownOfAFileByItsOwnCIDStopsItsUploadInATree(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		a.CID = must(a.NewClient().Put(t.Context(), bytes.NewReader(a.Contents["a"]), lumen.PutOptions{Publisher: a.Publisher})).CID
		a.TakeDown("")
		requireRefusedCopies(a, writeCopies(a, "a", "b"), lumen.PutOptions{}, "copy of a")
	})
}

func TestTakedownOfADirectoryHashesItsReadableFilesUnlessItAllowsCopies(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 40_000, "c": 20_000, "d": 10}, func(t *testing.T, a *archivetest.Archive) {
		client, directory := a.NewClient(), writeCopies(a, "a", "b", "c", "d")
		plan := must(client.PlanTakedown(t.Context(), a.CID, "b"))
		plan.AllowCopies()
		must(0, client.TakeDown(t.Context(), plan, a.Moderator))
		requireRefusedCopies(a, directory, lumen.PutOptions{})

		plan = must(client.PlanTakedown(t.Context(), a.CID, ""))
		if plan.HashedCount != 3 || plan.UnhashedCount != 1 {
			t.Errorf("HashedCount is %d and UnhashedCount %d, expected 3 and 1", plan.HashedCount, plan.UnhashedCount)
		}
		must(0, client.TakeDown(t.Context(), plan, a.Moderator))
		requireRefusedCopies(a, directory, lumen.PutOptions{}, "copy of a", "copy of c", "copy of d")
		if repeated := must(a.NewClient().PlanTakedown(t.Context(), a.CID, "")); repeated.Size != plan.Size || repeated.RangeCount != 2 {
			t.Errorf("the takedown in force has %d bytes in %d ranges, expected %d in the root and the pack", repeated.Size, repeated.RangeCount, plan.Size)
		}
	})
}

// F862.
func TestTakedownOfADirectoryInheritsTheHashesOfItsBlockedFiles(t *testing.T) {
	for _, setSize := range []int{0, lookupSetSize} {
		t.Run(fmt.Sprint("setSize=", setSize), func(t *testing.T) {
			archivetest.Run(t, 5, map[string]int{"a": 200_000, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
				a.Contents["c"] = a.MakeData(30)
				a.CID = must(a.NewClient().PutPath(t.Context(), writeCopies(a, "c"), lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true, Onto: "test/site/d/e"})).CID
				undoFile, undoDirectory := a.TakeDown("a"), a.TakeDown("d")
				if setSize > 0 {
					publishLargeSet(a, setSize)
				}
				client := a.NewClient()
				plan := must(client.PlanTakedown(t.Context(), a.CID, ""))
				if plan.HashedCount != 4 || plan.UnhashedCount != 0 {
					t.Errorf("HashedCount is %d and UnhashedCount %d, expected 4 and 0", plan.HashedCount, plan.UnhashedCount)
				}
				must(0, client.TakeDown(t.Context(), plan, a.Moderator))
				undoFile()
				undoDirectory()
				requireRefusedCopies(a, writeCopies(a, "a", "b", "c"), lumen.PutOptions{}, "copy of a", "copy of b", "copy of c")
			})
		})
	}
}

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
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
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

// F900: the hash of such a file is the key of a chunk that the other tree needs.
func TestTakedownDoesNotHashCopiesOfAnotherTreesMetadata(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 6, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client, directory := a.NewClient(), writeCopies(a)
		head := must(a.Nodes[0].ReadCatalogHead(t.Context(), catalog.HeadRequest{Publisher: "test", Name: "site"}))
		list := must(a.Nodes[0].FindParityLists(t.Context(), parity.Query{Manifest: a.CID.Key}))[0]
		for name, data := range map[string][]byte{
			"root": a.Nodes[0].Fetch(a.CID.Key).Data, "list": a.Nodes[0].Fetch(list.Key).Data, "entry": must(catalog.EncodeChunk(head.Statement)),
		} {
			must(0, os.WriteFile(filepath.Join(directory, name), data, 0o644))
		}
		copies := must(client.PutPath(t.Context(), directory, lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true}))
		plan := must(client.PlanTakedown(t.Context(), copies.CID, ""))
		if plan.HashedCount != 1 || plan.UnhashedCount != 3 {
			t.Errorf("HashedCount is %d and UnhashedCount %d, expected 1 and 3", plan.HashedCount, plan.UnhashedCount)
		}
		must(0, client.TakeDown(t.Context(), plan, a.Moderator))
		a.RequireBlocked(a.NewClient())
	})
}

// F900: a file that is alone in its pack has that chunk as its range.
func TestPreviewReportsATreeWhoseRootManifestIsACoveredFile(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		client, directory := a.NewClient(), t.TempDir()
		must(0, os.WriteFile(filepath.Join(directory, "root"), a.Nodes[0].Fetch(a.CID.Key).Data, 0o644))
		copies := must(client.PutPath(t.Context(), directory, lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true}))
		impact := must(client.FindAffectedEntries(t.Context(), must(client.PlanTakedown(t.Context(), copies.CID, ""))))
		if impact.SharingCount != 1 || impact.Sharing[0].FileCount != 2 {
			t.Errorf("the preview has %+v, expected both files of %s", impact.Sharing, a.CID)
		}
	})
}

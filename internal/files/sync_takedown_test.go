package files_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestSyncReportsATakedownAndNeitherWritesNorDeletesItsFile(t *testing.T) {
	for _, isMirrored := range []bool{false, true} {
		tree, directory := putSmallFileTree(t), t.TempDir()
		options := output.SyncOptions{Delete: true, IndexDirectory: t.TempDir()}
		if isMirrored {
			must(output.Sync(t.Context(), tree, tree.cid, directory, options))
		}
		tree.isTakenDown.Store(true)
		var skippedPaths []string
		options.OnSkip = func(path string, _ error) { skippedPaths = append(skippedPaths, path) }
		result, err := output.Sync(t.Context(), tree, tree.cid, directory, options)
		if !errors.Is(err, takedown.ErrBlocked) || !slices.Equal(skippedPaths, []string{failedFileName}) || result.WrittenCount+result.UnchangedCount != packedFileCount-1 {
			t.Errorf("isMirrored %t: got %+v, %v and %q, expected all files but %s", isMirrored, result, err, skippedPaths, failedFileName)
		}
		if _, err := os.Stat(filepath.Join(directory, failedFileName)); (err == nil) != isMirrored {
			t.Errorf("isMirrored %t: the blocked file gives %v", isMirrored, err)
		}
	}
}

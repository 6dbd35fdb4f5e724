//go:build 386 || arm

package output

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestFileAbove2GiBOn32Bits(t *testing.T) {
	store, sourcePath, outputPath := new(filestest.Store), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	source := must(os.Create(filepath.Join(sourcePath, "large")))
	defer source.Close()
	must(source.WriteAt([]byte("end"), 1<<31))
	cid := putTree(t, store, sourcePath)
	// The second download reads the old copy.
	for _, overwrites := range []bool{false, true} {
		if _, err := GetPath(t.Context(), store, cid, outputPath, GetOptions{Overwrite: overwrites}); err != nil {
			t.Fatalf("download with Overwrite %t: %v", overwrites, err)
		}
		if actual := putTree(t, store, outputPath); actual != cid {
			t.Fatalf("the copy has CID %s, expected %s", actual, cid)
		}
	}
}

package contenttest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/source"
)

func PutBytes(t *testing.T, store *filestest.Store, data []byte) ingest.PutResult {
	return must(ingest.PutReader(t.Context(), store, bytes.NewReader(data), ingest.PutOptions{}))
}

func PutTree(t *testing.T, store *filestest.Store, sourcePath string) manifest.CID {
	return must(ingest.PutPath(t.Context(), store, sourcePath, ingest.PutOptions{Selection: source.Selection{Include: []string{"*"}}, OmitParity: true})).CID
}

func PutContents(t *testing.T, saver ingest.Saver, contents map[string][]byte) manifest.CID {
	sourcePath := t.TempDir()
	for name, data := range contents {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(sourcePath, name)), 0o755))
		must(0, os.WriteFile(filepath.Join(sourcePath, name), data, 0o644))
	}
	return must(ingest.PutPath(t.Context(), saver, sourcePath, ingest.PutOptions{})).CID
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package output

import (
	"bytes"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/source"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func putBytes(t *testing.T, store *filestest.Store, data []byte) ingest.PutResult {
	return must(ingest.PutReader(t.Context(), store, bytes.NewReader(data), ingest.PutOptions{}))
}

func putTree(t *testing.T, store *filestest.Store, sourcePath string) manifest.CID {
	return must(ingest.PutPath(t.Context(), store, sourcePath, ingest.PutOptions{Selection: source.Selection{Include: []string{"*"}}, OmitParity: true})).CID
}

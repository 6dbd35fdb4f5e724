package files_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
)

func TestWrappedEOFDoesNotEndAnUpload(t *testing.T) {
	input := io.MultiReader(strings.NewReader("half"), iotest.ErrReader(filestest.ErrConnectionLost))
	if _, err := ingest.PutReader(t.Context(), new(filestest.Store), input, ingest.PutOptions{}); !errors.Is(err, filestest.ErrConnectionLost) {
		t.Fatalf("got %v, expected the reader's error", err)
	}
}

func TestFailedFetchIsNeverTheEndOfTheFile(t *testing.T) {
	for _, cause := range []error{io.EOF, filestest.ErrConnectionLost} {
		store := new(filestest.Store)
		reader := openReader(t, store, addRepeatedFile(store, 2))
		store.BeforeFetch.Set(func(context.Context, download.Request) error { return cause })
		_, readErr := reader.Read(make([]byte, 1))
		_, readAtErr := reader.ReadAt(make([]byte, 1), 0)
		_, writeToErr := reader.WriteTo(io.Discard)
		for method, err := range map[string]error{"Read": readErr, "ReadAt": readAtErr, "WriteTo": writeToErr} {
			if err == nil || errors.Is(err, io.EOF) {
				t.Errorf("%s after the fetch error %q: got %v, expected an error other than io.EOF", method, cause, err)
			}
		}
	}
}

package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/upload"
)

var errConnectionLost = fmt.Errorf("connection lost: %w", io.EOF)

// An errgroup cancels its context with the error of the first upload that fails.
func TestUploadCanceledByAnotherRefusalFails(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	store := &filestest.Store{BeforeSave: func(context.Context, chunk.Key) error {
		cancel(upload.ErrRefused)
		return ctx.Err()
	}}
	if result, err := PutReader(ctx, store, strings.NewReader("unsaved"), PutOptions{}); !errors.Is(err, upload.ErrRefused) {
		t.Fatalf("got %s, %v, expected the context's cause", result.CID, err)
	}
}

func TestWrappedEOFDoesNotEndAnUpload(t *testing.T) {
	input := io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errConnectionLost))
	if _, err := PutReader(t.Context(), new(filestest.Store), input, PutOptions{}); !errors.Is(err, errConnectionLost) {
		t.Fatalf("got %v, expected the reader's error", err)
	}
}

func TestFailedFetchIsNeverTheEndOfTheFile(t *testing.T) {
	for _, cause := range []error{io.EOF, errConnectionLost} {
		store := new(filestest.Store)
		reader := openReader(t, store, addRepeatedFile(store, 2))
		store.BeforeFetch = func(context.Context, download.Request) error { return cause }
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

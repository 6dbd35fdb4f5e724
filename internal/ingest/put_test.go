package ingest_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/upload"
)

func TestPutReturnsWhileItsInputBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, writer := io.Pipe()
		defer writer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := ingest.PutReader(ctx, new(filestest.Store), input, ingest.PutOptions{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, expected the context's error", err)
		}
		refusing := new(filestest.Store)
		refusing.BeforeSave.Set(func(context.Context, chunk.Key) error { return upload.ErrRefused })
		_, err := ingest.PutReader(t.Context(), refusing, io.MultiReader(bytes.NewReader(filestest.MakeData(chunk.MaxSize, 1)), input), ingest.PutOptions{})
		if !errors.Is(err, upload.ErrRefused) {
			t.Fatalf("got %v, expected the refusal", err)
		}
	})
}

func TestEachRefusedChunkIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(filestest.Store)
		store.BeforeSave.Set(func(ctx context.Context, key chunk.Key) error {
			rpc.Sleep(ctx, time.Duration(1+int(key[0]))*time.Second)
			return cmp.Or[error](context.Cause(ctx), &upload.RefusedError{Key: key, Reason: "full"})
		})
		data := filestest.MakeData(4*chunk.MaxSize, 1)
		_, err := ingest.PutReader(t.Context(), earlyStore{store}, bytes.NewReader(data), ingest.PutOptions{})
		for part := range slices.Chunk(data, chunk.MaxSize) {
			if strings.Count(err.Error(), chunk.Sum(part).String()) != 1 || strings.Count(err.Error(), "\n") != 3 {
				t.Fatalf("expected one line for each of 4 chunks:\n%v", err)
			}
		}
	})
}

func TestTruncatedInputIsNotPublished(t *testing.T) {
	input := io.MultiReader(bytes.NewReader([]byte("half")), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := ingest.PutReader(t.Context(), new(filestest.Store), input, ingest.PutOptions{}); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("got %v, expected the reader's error", err)
	}
}

type earlyStore struct{ *filestest.Store }

func (s earlyStore) SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error) {
	if err := waitUntilReady(); err != nil {
		return upload.Result{}, err
	}
	return s.SaveChunk(ctx, data, publisher)
}

func TestManifestWaitsForItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := filestest.MakeData(2*chunk.MaxSize+1, 2)
		root := contenttest.PutBytes(t, new(filestest.Store), data).CID
		store := new(filestest.Store)
		store.BeforeSave.Set(func(_ context.Context, key chunk.Key) error {
			if key == chunk.Sum(data[:chunk.MaxSize]) {
				time.Sleep(time.Minute)
				return upload.ErrRefused
			}
			return nil
		})
		for _, saver := range []ingest.Saver{store, earlyStore{store}} {
			_, err := ingest.PutReader(t.Context(), saver, bytes.NewReader(data), ingest.PutOptions{})
			if _, isSaved := store.Get(root.Key); !errors.Is(err, upload.ErrRefused) || isSaved {
				t.Fatalf("%T: error %v, manifest saved %t", saver, err, isSaved)
			}
		}
	})
}

// An errgroup cancels its context with the error of the first upload that fails.
func TestUploadCanceledByAnotherRefusalFails(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	store := new(filestest.Store)
	store.BeforeSave.Set(func(context.Context, chunk.Key) error {
		cancel(upload.ErrRefused)
		return ctx.Err()
	})
	if result, err := ingest.PutReader(ctx, store, strings.NewReader("unsaved"), ingest.PutOptions{}); !errors.Is(err, upload.ErrRefused) {
		t.Fatalf("got %s, %v, expected the context's cause", result.CID, err)
	}
}

// limitedSaver refuses the chunks that exceed its free bytes, and stores nothing.
type limitedSaver struct{ freeBytes atomic.Int64 }

func (s *limitedSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	if s.freeBytes.Add(-int64(len(data))) < 0 {
		s.freeBytes.Add(int64(len(data)))
		return upload.Result{}, upload.ErrRefused
	}
	return upload.Result{Size: len(data)}, nil
}

func TestParityOfAPipeLeavesTheSpaceOfItsContent(t *testing.T) {
	const size = (parity.MaxMemberCount + 2) * chunk.MaxSize
	saver := new(limitedSaver)
	saver.freeBytes.Store(size + chunk.MaxSize + chunk.MaxSize/2)
	result, err := ingest.PutReader(t.Context(), saver, io.LimitReader(rand.NewChaCha8([32]byte{}), size), ingest.PutOptions{})
	if err != nil || result.ParityErr == nil || result.ParitySize < chunk.MaxSize {
		t.Fatalf("got %+v, %v, expected saved content and some of its parity", result, err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

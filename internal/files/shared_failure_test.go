package files_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestCallIgnoresDenialThatBeganBeforeIt(t *testing.T) {
	for _, isRootDenied := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := new(filestest.Store)
			cid := must(ingest.PutReader(t.Context(), store, bytes.NewReader(filestest.MakeData(chunk.MaxSize+1, 1)), ingest.PutOptions{OmitParity: true})).CID
			savedAt := time.Now().Add(time.Second)
			store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
				if time.Now().Before(savedAt) && (request.Key == cid.Key) == isRootDenied {
					rpc.Sleep(ctx, 25*time.Second)
					return download.ErrNotFound
				}
				return nil
			})
			resolver := files.NewResolver(store, 0)
			readByte := func() error {
				item, err := resolver.Stat(t.Context(), cid, "")
				if err == nil {
					_, err = must(resolver.Open(t.Context(), item)).ReadAt(make([]byte, 1), 0)
				}
				return err
			}
			go func() { _ = readByte() }() // It overlaps the save, so either result is right.
			time.Sleep(2 * time.Second)
			if err := readByte(); err != nil {
				t.Errorf("call after the save: %v", err)
			}
		})
	}
}

func TestStreamRetriesFailedReadAhead(t *testing.T) {
	for _, failure := range []error{download.ErrTimeout, errors.New("no running node")} {
		synctest.Test(t, func(t *testing.T) {
			store := new(filestest.Store)
			reader, outageEnd := openReader(t, store, contenttest.PutBytes(t, store, filestest.MakeData(chunk.MaxSize+1, 1)).CID), time.Now().Add(time.Second)
			store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
				if request.Size == 1 && time.Now().Before(outageEnd) {
					return failure
				}
				return nil
			})
			reader.SetReadAheadLimit(reader.Size())
			must(reader.Read(make([]byte, 1)))
			time.Sleep(2 * time.Second)
			if _, err := io.Copy(io.Discard, reader); err != nil {
				t.Errorf("read after the outage: %v", err)
			}
		})
	}
}

// refusingStore has a blocklist that returns err.
type refusingStore struct {
	*filestest.Store
	err error
}

func (s *refusingStore) GetBlocked(context.Context, ...chunk.Key) ([]takedown.Ranges, error) {
	return nil, s.err
}

func TestStreamChecksBlocklistForPinnedRanges(t *testing.T) {
	store := &refusingStore{Store: new(filestest.Store)}
	reader := openPath(t, files.NewResolver(store, 0), contenttest.PutBytes(t, store.Store, filestest.MakeData(1000, 1)).CID, "")
	defer reader.Close()
	must(reader.Read(make([]byte, 1)))
	store.err = takedown.ErrBlocked
	if count, err := reader.Read(make([]byte, 1)); !errors.Is(err, takedown.ErrBlocked) {
		t.Errorf("read %d bytes with error %v, expected ErrBlocked", count, err)
	}
}

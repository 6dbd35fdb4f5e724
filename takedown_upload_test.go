package lumen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// putExtendedFile uploads the file "a", followed by 4 more chunks.
func (a *emulatedArchive) putExtendedFile(client *Client) PutResult {
	contents := append(bytes.Clone(a.contents["a"]), a.MakeData(3*MaxChunkSize)...)
	return must(client.Put(a.t.Context(), bytes.NewReader(append(contents, a.MakeData(1<<20)...)), PutOptions{Publisher: a.Publisher}))
}

func TestUploadJustAfterATakedownHasParity(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"a": MaxChunkSize}, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		a.requireBlocked(client)
		a.takeDown("a")
		result := a.putExtendedFile(client)
		if check := must(a.addClient().Check(t.Context(), result.CID, CheckOptions{})); check.MinMargin < 1 || result.ParityErr != nil {
			t.Errorf("MinMargin is %d and ParityErr %v, expected 1 and nil", check.MinMargin, result.ParityErr)
		}
	})
}

// entryHookBackend calls wrapWrite in place of the write of a catalog entry, once the content is saved.
type entryHookBackend struct {
	backend
	wrapWrite func(writeEntry func() error) error
}

func (b entryHookBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	if err := write.WaitUntilReady(); err != nil {
		return err
	}
	return b.wrapWrite(func() error { return b.backend.WriteCatalog(ctx, write) })
}

func TestUploadWithATakedownJustBeforeItsEntryHasParity(t *testing.T) {
	for _, nodeCount := range []int{7, 60} {
		t.Run(fmt.Sprint("nodeCount=", nodeCount), func(t *testing.T) {
			runEmulatedArchive(t, nodeCount, map[string]int{"a": MaxChunkSize}, func(_ *testing.T, a *emulatedArchive) {
				result := a.putExtendedFile(newClient(a.Network, entryHookBackend{a.addClient().backend, func(writeEntry func() error) error {
					a.takeDown("a")
					return writeEntry()
				}}, 0))
				a.cid = must(result.CID, result.ParityErr)
				a.requireMargin(CheckOptions{}, 1)
			})
		})
	}
}

func TestUploadReplacesParityOnceForAKnownTakedown(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"a": MaxChunkSize}, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		if result := a.putExtendedFile(a.addClient()); result.ParitySize >= 3*MaxChunkSize {
			t.Errorf("ParitySize is %d, expected at most 2 parity chunks", result.ParitySize)
		}
	})
}

func TestOutageAfterAnUploadGivesAParityErrOnlyIfNoPeerAnswers(t *testing.T) {
	for _, test := range []struct {
		offlineCount int
		maxDelay     time.Duration
		expectedErr  error
	}{{0, 200 * time.Millisecond, nil}, {4, time.Second, nil}, {11, 3 * time.Second, nil}, {12, 21 * time.Second, ErrTimeout}} {
		t.Run(fmt.Sprint("offlineCount=", test.offlineCount), func(t *testing.T) {
			runEmulatedArchive(t, 12, map[string]int{"a": MaxChunkSize}, func(t *testing.T, a *emulatedArchive) {
				var entryTime time.Time
				result := a.putExtendedFile(newClient(a.Network, entryHookBackend{a.addClient().backend, func(writeEntry func() error) error {
					err := writeEntry()
					for _, member := range a.Nodes[:test.offlineCount] {
						member.SetCutOff(true)
					}
					entryTime = time.Now()
					return err
				}}, 0))
				if delay := time.Since(entryTime); delay > test.maxDelay || !errors.Is(result.ParityErr, test.expectedErr) {
					t.Errorf("ParityErr is %v after %v, expected %v within %v", result.ParityErr, delay, test.expectedErr, test.maxDelay)
				}
			})
		})
	}
}

func TestTakedownRefreshSucceedsAmongFirstReleasePeers(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		for _, member := range a.Nodes {
			must(0, member.Close())
			member.Options.Config.Version = 1
			a.Start(member)
		}
		must(0, a.AddClient(nodetest.Options{}).RefreshTakedowns(t.Context()))
	})
}

// The handlers lack methodConfirms, as those of the second release do.
func TestTakedownRefreshThroughANodeUpdatesTheCachedBlocklist(t *testing.T) {
	var digest atomic.Uint64
	backend, _ := serveHandlers(t, map[string]control.Handler{
		methodTakedowns: control.NewHandler(func(context.Context, any, []byte) (any, error) {
			digest.Store(1)
			return nil, nil
		}),
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) {
			return blocklistUpdate{Digest: digest.Load(), Blocked: make([]takedown.Ranges, digest.Load())}, nil
		}),
	})
	must(backend.GetBlocked(t.Context()))
	must(0, backend.RefreshTakedowns(t.Context()))
	if blocked := must(backend.GetBlocked(t.Context())); len(blocked) != 1 {
		t.Errorf("GetBlocked returned %d lists, expected 1", len(blocked))
	}
}

func TestParityOfAnUploadWithATakenDownChunkIsWithinItsBudget(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F319", violation) })
	runEmulatedArchive(t, 7, map[string]int{"a": MaxChunkSize}, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		result := a.putExtendedFile(a.addClient())
		a.cid = result.CID
		a.requireMargin(CheckOptions{}, 1)
		if 4*result.ParitySize > result.Size {
			violation = fmt.Errorf("ParitySize is %d, expected at most 25%% of %d", result.ParitySize, result.Size)
		}
	})
}

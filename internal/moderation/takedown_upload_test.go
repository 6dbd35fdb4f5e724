package moderation_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// putExtendedFile uploads the file "a", followed by 4 more chunks.
func putExtendedFile(a *archivetest.Archive, client *archivetest.Client) lumen.PutResult {
	contents := append(bytes.Clone(a.Contents["a"]), a.MakeData(3*lumen.MaxChunkSize)...)
	return must(client.Put(a.T.Context(), bytes.NewReader(append(contents, a.MakeData(1<<20)...)), lumen.PutOptions{Publisher: a.Publisher}))
}

func TestUploadJustAfterATakedownHasParity(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": lumen.MaxChunkSize}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		a.RequireBlocked(client)
		a.TakeDown("a")
		result := putExtendedFile(a, client)
		if check := must(a.NewClient().Check(t.Context(), result.CID, lumen.CheckOptions{})); check.MinMargin < 1 || result.ParityErr != nil {
			t.Errorf("MinMargin is %d and ParityErr %v, expected 1 and nil", check.MinMargin, result.ParityErr)
		}
	})
}

// entryHookBackend calls wrapWrite in place of the write of a catalog entry, once the content is saved.
type entryHookBackend struct {
	backend.Backend
	wrapWrite func(writeEntry func() error) error
}

func (b entryHookBackend) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	if err := write.WaitUntilReady(); err != nil {
		return err
	}
	write.WaitUntilReady = nil
	return b.wrapWrite(func() error { return b.Backend.WriteCatalogEntry(ctx, write) })
}

func TestUploadWithATakedownJustBeforeItsEntryHasParity(t *testing.T) {
	for _, nodeCount := range []int{7, 60} {
		t.Run(fmt.Sprint("nodeCount=", nodeCount), func(t *testing.T) {
			archivetest.Run(t, nodeCount, map[string]int{"a": lumen.MaxChunkSize}, func(_ *testing.T, a *archivetest.Archive) {
				result := putExtendedFile(a, archivetest.NewClient(a.Network, entryHookBackend{a.NewClient().Backend, func(writeEntry func() error) error {
					a.TakeDown("a")
					return writeEntry()
				}}, 0))
				a.CID = must(result.CID, result.ParityErr)
				a.RequireMargin(lumen.CheckOptions{}, 1)
			})
		})
	}
}

func TestUploadReplacesParityOnceForAKnownTakedown(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": lumen.MaxChunkSize}, func(t *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		if result := putExtendedFile(a, a.NewClient()); result.ParitySize >= 3*lumen.MaxChunkSize {
			t.Errorf("ParitySize is %d, expected at most 2 parity chunks", result.ParitySize)
		}
	})
}

func TestOutageAfterAnUploadGivesAParityErrOnlyIfNoPeerAnswers(t *testing.T) {
	for _, test := range []struct {
		offlineCount int
		maxDelay     time.Duration
		expectedErr  error
	}{{0, 200 * time.Millisecond, nil}, {4, time.Second, nil}, {11, 3 * time.Second, nil}, {12, 21 * time.Second, lumen.ErrTimeout}} {
		t.Run(fmt.Sprint("offlineCount=", test.offlineCount), func(t *testing.T) {
			archivetest.Run(t, 12, map[string]int{"a": lumen.MaxChunkSize}, func(t *testing.T, a *archivetest.Archive) {
				var entryTime time.Time
				result := putExtendedFile(a, archivetest.NewClient(a.Network, entryHookBackend{a.NewClient().Backend, func(writeEntry func() error) error {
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
	archivetest.Run(t, 7, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		for _, member := range a.Nodes {
			must(0, member.Close())
			member.Options.Config.Version = 1
			a.Start(member)
		}
		must(0, a.AddClient(nodetest.Options{}).RefreshTakedowns(t.Context()))
	})
}

// One group protects the chunk after an undo, and the other protects the rest until then.
func TestParityOfAnUploadWithATakenDownChunkIsWithinTwiceItsBudget(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": lumen.MaxChunkSize}, func(t *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		result := putExtendedFile(a, a.NewClient())
		a.CID = result.CID
		a.RequireMargin(lumen.CheckOptions{}, 1)
		if 2*result.ParitySize > result.Size {
			t.Errorf("ParitySize is %d, expected at most 50%% of %d", result.ParitySize, result.Size)
		}
	})
}

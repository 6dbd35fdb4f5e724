//go:build unix

package audit_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/upload"
)

// packedTree has one group with one parity chunk. packs has the names in each pack.
type packedTree struct {
	*moderatedStore
	cid      manifest.CID
	contents map[string][]byte
	packs    [][]string
	firstKey chunk.Key
}

func putPackedTree(t *testing.T) packedTree {
	p := packedTree{moderatedStore: newModeratedStore(), contents: map[string][]byte{"large": filestest.MakeData(chunk.MaxSize, 3)}}
	for index := range 160 {
		p.contents[fmt.Sprintf("%03d", index)] = contenttest.GetProtectedData()[index*100_000:][:100_000]
	}
	p.cid = contenttest.PutContents(t, p, p.contents)
	resolver, lastKey := files.NewResolver(p, 0), chunk.Key{}
	for index := range 160 {
		item := must(resolver.Stat(t.Context(), p.cid, fmt.Sprintf("%03d", index)))
		if item.Content.Link.CID.Key != lastKey {
			lastKey = item.Content.Link.CID.Key
			p.packs = append(p.packs, nil)
		}
		if index == 0 {
			p.firstKey = lastKey
		}
		p.packs[len(p.packs)-1] = append(p.packs[len(p.packs)-1], item.Name)
	}
	return p
}

// listWritten returns the files of the first pack that a download with OnSkip writes. The audit must call just those readable.
func (p packedTree) listWritten(t *testing.T, excluded string) (names []string) {
	destination := filepath.Join(t.TempDir(), "output")
	_, _ = output.GetPath(t.Context(), p, p.cid, destination, output.GetOptions{OnSkip: func(string, error) {}})
	files := must(contenttest.RunAudit(t, files.NewResolver(p, 0), p.Store, p.cid, "", false))
	for _, name := range p.packs[0] {
		data, err := os.ReadFile(filepath.Join(destination, name))
		if name != excluded && (err == nil) != (files[name].Margin >= 0) {
			t.Errorf("%s has margin %d, but reading the output returned %v", name, files[name].Margin, err)
		}
		if bytes.Equal(data, p.contents[name]) {
			names = append(names, name)
		}
	}
	return names
}

func TestSecondTakedownKeepsTheParityOfAPack(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := putPackedTree(t)
			first, second := p.packs[0][len(p.packs[0])-1], p.packs[1][2]
			if isLarge {
				second = "large"
			}
			oldKeys := p.listKeys()
			for _, name := range []string{first, second} {
				p.takeDown(t, p.cid, name)
				must(audit.ReplaceBlockedParity(t.Context(), files.NewResolver(p, 0), p.cid, p.getBlocklist(), p, ingest.PutOptions{}))
			}
			// A repair restores the new parity, and adds no more.
			newKeys := slices.DeleteFunc(p.listKeys(), func(key chunk.Key) bool { return slices.Contains(oldKeys, key) })
			pack, _ := p.Get(p.firstKey)
			for _, key := range newKeys {
				if data, _ := p.Get(key); len(data) == len(pack) {
					p.Remove(key)
				}
			}
			must(contenttest.RunAudit(t, files.NewResolver(p, 0), p.Store, p.cid, "", true))
			if savedBytes := must(audit.ReplaceBlockedParity(t.Context(), files.NewResolver(p, 0), p.cid, p.getBlocklist(), p, ingest.PutOptions{})); savedBytes > 0 {
				t.Errorf("a repetition saved %d bytes", savedBytes)
			}

			p.Remove(p.firstKey)
			if written := p.listWritten(t, first); len(written) != len(p.packs[0])-1 {
				t.Errorf("isLarge %t: wrote %d files of the pack, expected %d", isLarge, len(written), len(p.packs[0])-1)
			}
			// The new parity does not have the blocked bytes, so it does not cover them after an undo.
			p.blocked = p.blocked[1:]
			if written := p.listWritten(t, ""); slices.Contains(written, first) == isLarge {
				t.Errorf("isLarge %t: after the undo, wrote %v", isLarge, written)
			}
			must(contenttest.RunAudit(t, files.NewResolver(p, 0), p.Store, p.cid, "", !isLarge))
			if _, isStored := p.Get(p.firstKey); isStored == isLarge {
				t.Errorf("isLarge %t: the pack is restored: %t", isLarge, isStored)
			}
		})
	}
}

func TestKeepGoingWritesTheFilesThatParityStillCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := putPackedTree(t)
		p.takeDown(t, p.cid, p.packs[1][2])
		p.Remove(p.firstKey)
		if written := p.listWritten(t, ""); len(written) < len(p.packs[0])-3 {
			t.Errorf("wrote %d of the pack's %d files", len(written), len(p.packs[0]))
		}
	})
}

func TestKeepGoingWritesTheIntactFilesOfAPack(t *testing.T) {
	store, data := new(filestest.Store), filestest.MakeData(10*chunk.BlockSize, 4)
	cid := contenttest.PutContents(t, store, map[string][]byte{"a": data[:4*chunk.BlockSize], "b": data[4*chunk.BlockSize:]})
	store.BeforeBlock.Set(func(_ context.Context, _ chunk.Key, index int) error {
		if index == 9 {
			return download.ErrTimeout
		}
		return nil
	})
	var skipped []string
	destination := filepath.Join(t.TempDir(), "output")
	_, err := output.GetPath(t.Context(), store, cid, destination, output.GetOptions{OnSkip: func(path string, _ error) { skipped = append(skipped, path) }})
	if written, _ := os.ReadFile(filepath.Join(destination, "a")); !errors.Is(err, output.ErrIncomplete) || !slices.Equal(skipped, []string{"b"}) || !bytes.Equal(written, data[:4*chunk.BlockSize]) {
		t.Errorf("skipped %v, and wrote %d bytes of a: %v", skipped, len(written), err)
	}

	resolver, margins := files.NewResolver(store, 0), make(map[string]int)
	must(0, audit.Run(t.Context(), resolver, must(resolver.Stat(t.Context(), cid, "")), audit.Options{
		Concurrency: 1, OnFile: func(health audit.FileHealth) { margins[health.Path] = health.Margin },
		CheckChunk: func(context.Context, audit.AuditedChunk) (audit.ChunkState, error) {
			return audit.ChunkState{HasUnprovedReplica: true}, nil
		},
	}))
	if margins["a"] != 0 || margins["b"] != -1 {
		t.Errorf("the margins are %v", margins)
	}
}

func TestReconstructionWaitsForASlowMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		f.RemoveAll(f.Members[0], f.Parity[0])
		failAbsent := f.BeforeFetch.Get()
		f.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			if request.Key == f.Members[5].Key {
				request.OnLate()
			}
			return failAbsent(ctx, request)
		})
		f.BeforeBlock.Set(func(ctx context.Context, key chunk.Key, _ int) error {
			if key == f.Members[5].Key {
				rpc.Sleep(ctx, time.Minute/chunk.MaxBlockCount)
			}
			return ctx.Err()
		})
		f.Download(t)
	})
}

func TestLostMemberCostsNoOtherItsReplacementParity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := putPackedTree(t)
		p.takeDown(t, p.cid, "large")
		p.Remove(p.firstKey)
		if _, err := audit.ReplaceBlockedParity(t.Context(), files.NewResolver(p, 0), p.cid, p.getBlocklist(), p, ingest.PutOptions{}); !files.IsUnavailable(err) {
			t.Errorf("got %v, expected the error of the lost member", err)
		}
		name := p.packs[1][0]
		if health := must(contenttest.RunAudit(t, files.NewResolver(p, 0), p.Store, p.cid, name, false))[name]; health.Margin != 1 {
			t.Errorf("got %+v, expected margin 1", health)
		}
	})
}

// sizeLimitedSaver refuses each chunk of over 1 MiB, as nearly full nodes do.
type sizeLimitedSaver struct{ ingest.Saver }

func (s sizeLimitedSaver) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	if len(data) > 1<<20 {
		return upload.Result{}, &upload.RefusedError{Cause: upload.CauseFull}
	}
	return s.Saver.SaveChunk(ctx, data, publisher)
}

func TestRepeatedReplacementSavesRefusedParity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := putPackedTree(t)
		p.takeDown(t, p.cid, "large")
		if _, err := audit.ReplaceBlockedParity(t.Context(), files.NewResolver(p, 0), p.cid, p.getBlocklist(), sizeLimitedSaver{p}, ingest.PutOptions{}); !errors.Is(err, upload.ErrRefused) {
			t.Fatalf("got %v, expected %v", err, upload.ErrRefused)
		}
		must(audit.ReplaceBlockedParity(t.Context(), files.NewResolver(p, 0), p.cid, p.getBlocklist(), p, ingest.PutOptions{}))
		if health := must(contenttest.RunAudit(t, files.NewResolver(p, 0), p.Store, p.cid, "000", false))["000"]; health.Margin != 1 {
			t.Errorf("got %+v, expected margin 1", health)
		}
	})
}

package receipts

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/upload"
)

var testNetwork = identity.NetworkID{1}

// signingSaver signs one receipt with each seed.
type signingSaver []byte

func (seeds signingSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	result := upload.Result{Key: chunk.Sum(data), Size: len(data)}
	for _, seed := range seeds {
		receipt := identity.NewKeyPair([32]byte{seed}).SignReceipt(testNetwork, result.Key, uint32(len(data)), 1<<63, identity.Nonce{seed})
		result.Receipts = append(result.Receipts, receipt)
	}
	return result, nil
}

var fiveSigners = signingSaver{1, 2, 3, 4, 5}

// makeBundle returns the bundle of a file of two chunks.
func makeBundle(t testing.TB, saver signingSaver) string {
	directory := t.TempDir()
	journal := OpenJournal(directory, testNetwork)
	result, err := ingest.PutReader(t.Context(), saver, bytes.NewReader(make([]byte, chunk.MaxSize+1)), ingest.PutOptions{Journal: journal})
	if err != nil {
		t.Fatal(err)
	}
	commitErr := journal.Commit(result.CID)
	journal.Close()
	bundle, err := os.ReadFile(GetBundlePath(directory, testNetwork, result.CID))
	remaining, _ := filepath.Glob(filepath.Join(directory, "*", "uploads", "*"))
	if err != nil || commitErr != nil || len(remaining) > 0 {
		t.Fatal(err, commitErr, remaining)
	}
	return string(bundle)
}

func TestVerify(t *testing.T) {
	bundle := makeBundle(t, fiveSigners)
	summary, err := Verify(testNetwork, strings.NewReader(strings.ReplaceAll(bundle, "\n", "\r\n\r\n")))
	if err != nil || summary != (Summary{CID: summary.CID, ChunkCount: 3, ReceiptCount: 15, SignerCount: 5}) {
		t.Fatalf("got %+v, %v", summary, err)
	}
	lines := strings.SplitAfter(bundle, "\n")
	dropLine := func(index int) string { return strings.Join(slices.Delete(slices.Clone(lines), index, index+1), "") }
	for name, damaged := range map[string]string{
		"no header":       dropLine(0),
		"missing chunk":   dropLine(1),
		"missing root":    dropLine(3),
		"no manifest":     strings.Replace(bundle, `"manifest"`, `"other"`, 1),
		"other size":      strings.Replace(bundle, `"size":1,`, `"size":2,`, 1),
		"other nonce":     strings.Replace(bundle, `"nonce":"01`, `"nonce":"02`, 1),
		"other network":   strings.Replace(bundle, `"network":"01`, `"network":"02`, 1),
		"newer format":    strings.Replace(bundle, `"lumen_receipts":1`, `"lumen_receipts":2`, 1),
		"repeated signer": makeBundle(t, signingSaver{1, 2, 3, 4, 4}),
		"empty":           "",
	} {
		if _, err := Verify(testNetwork, strings.NewReader(damaged)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v, expected ErrInvalid", name, err)
		}
	}
}

func TestFailedJournalStoresNoBundle(t *testing.T) {
	directory := t.TempDir()
	unwritable := OpenJournal(directory, testNetwork)
	_ = unwritable.file.Close()
	for _, journal := range []*Journal{OpenJournal(unwritable.file.Name(), testNetwork), unwritable} {
		result, err := ingest.PutReader(t.Context(), fiveSigners, strings.NewReader("content"), ingest.PutOptions{Journal: journal})
		if err != nil {
			t.Fatalf("the upload failed with its journal: %v", err)
		}
		commitErr := journal.Commit(result.CID)
		journal.Close()
		if _, err := os.Stat(GetBundlePath(directory, testNetwork, result.CID)); commitErr == nil || err == nil {
			t.Fatalf("Commit returned %v, and the bundle's status is %v", commitErr, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(makeBundle(f, fiveSigners))
	f.Fuzz(func(t *testing.T, bundle string) {
		if _, err := Verify(testNetwork, strings.NewReader(bundle)); err != nil && !errors.Is(err, ErrInvalid) {
			t.Fatalf("error %v is not ErrInvalid", err)
		}
	})
}

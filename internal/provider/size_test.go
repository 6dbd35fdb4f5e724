package provider

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestFileStaysWithinMaxBytes(t *testing.T) {
	config := Config{Path: filepath.Join(t.TempDir(), "providers.db"), MaxBytes: 512 << 10}
	table, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	signer := identity.NewKeyPair([32]byte{})
	var keys []chunk.Key
	for err == nil && len(keys) < 10_000 {
		var groups []Group
		for range 5 {
			key := chunk.Sum([]byte(strconv.Itoa(len(keys))))
			keys = append(keys, key)
			groups = append(groups, Group{Key: key, Records: []Record{{Receipt: signer.SignReceipt(identity.NetworkID{}, key, 1, 1, identity.Nonce{})}}})
		}
		_, err = table.Merge(groups)
	}
	if !errors.Is(err, ErrFull) || table.CountRecords() != len(keys)-5 {
		t.Fatalf("%d of %d records stored with error %v, expected ErrFull for the last 5", table.CountRecords(), len(keys), err)
	}
	t.Logf("%d records", table.CountRecords())
	if err := errors.Join(table.AddSpillFlag(keys[0], 3), table.Prune(keys[:5], time.Now())); err != nil {
		t.Fatalf("a full table refused a spill flag or a deletion: %v", err)
	}
	info, err := os.Stat(config.Path)
	if err != nil {
		t.Fatal(err)
	}
	if info.Size() > int64(config.MaxBytes) {
		t.Fatalf("file has %d bytes, expected at most %d", info.Size(), config.MaxBytes)
	}
}

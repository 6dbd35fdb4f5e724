package provider

import (
	"bytes"
	"os"
	"testing"
)

// bbolt panics on a damaged freelist, and leaves the file mapped. Windows then refuses to delete it.
func TestDatabaseWithADamagedFreelistIsReplacedWithinAQuota(t *testing.T) {
	table := openTable(t, Config{MaxBytes: 1 << 20})
	requireSuccess(t, table.Add(makeReceipts(makeKey(0), 5)))
	requireSuccess(t, table.Close())
	contents, err := os.ReadFile(table.config.Path)
	requireSuccess(t, err)
	copy(contents[2*os.Getpagesize():], bytes.Repeat([]byte{0xa5}, len(contents)))
	requireSuccess(t, os.WriteFile(table.config.Path, contents, 0o600))

	reopened := openTable(t, table.config)
	if reopened.GetGeneration() != 1 || reopened.CountRecords() != 0 {
		t.Errorf("generation %d with %d records, expected 1 with 0", reopened.GetGeneration(), reopened.CountRecords())
	}
	requireSuccess(t, reopened.Add(makeReceipts(makeKey(0), 5)))
}

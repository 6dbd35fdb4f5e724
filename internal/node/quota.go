package node

import (
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/provider"
)

const (
	// minDividedQuota is the smallest quota that holds a provider table. Smaller ones model a full
	// chunk store in tests.
	minDividedQuota = 1 << 20
	// bytesPerRecord is twice the usual size of a record, which leaves room for keys with a single
	// record and for the pages that a commit copies.
	bytesPerRecord = 512
	minTableBytes  = 512 << 10
	// smallFileBytes covers the key, the markers, the revocations and the directories.
	smallFileBytes = 128 << 10
)

// diskBudget is the division of Config.Quota. A tableBytes of 0 means no cap.
type diskBudget struct {
	chunkBytes              int64
	tableBytes, recordLimit int
}

// divideQuota reserves the provider table's space in advance, so that a node that is full of chunks
// still accepts records. With an explicit ProviderLimit the table is outside the quota.
func divideQuota(config *Config) diskBudget {
	if config.ProviderLimit != 0 || config.Quota < minDividedQuota {
		return diskBudget{chunkBytes: config.Quota, recordLimit: config.ProviderLimit}
	}
	tableBytes := min(max(config.Quota/8, minTableBytes), provider.DefaultLimit*bytesPerRecord)
	recordLimit := int(tableBytes / bytesPerRecord)
	// The file never shrinks, so one from a larger quota keeps its space.
	if info, err := os.Stat(filepath.Join(config.DataDirectory, ProvidersFileName)); err == nil {
		tableBytes = max(tableBytes, info.Size())
	}
	return diskBudget{chunkBytes: max(config.Quota-tableBytes-smallFileBytes, 0), tableBytes: int(tableBytes), recordLimit: recordLimit}
}

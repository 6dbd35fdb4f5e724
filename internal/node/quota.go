package node

import (
	"math"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	// minDividedQuota is the smallest quota that holds a provider table. Smaller ones model a full
	// chunk store in tests.
	minDividedQuota = 1 << 20
	// bytesPerRecord is three times the usual size of a record, which leaves room for keys with a single
	// record, for withdrawals and for compaction.
	bytesPerRecord = 512
	minTableBytes  = 512 << 10
	// smallFileBytes covers the key, the markers, the revocations, the voter lists and the directories.
	smallFileBytes = 256 << 10
	// A voter's marks and catalog entries get one part in markQuotaRatio, up to maxMarkBytes.
	markQuotaRatio = 256
	maxMarkBytes   = 1 << 30
	// takedownBytes is the room for takedowns beyond those that are stored at the start. A quota below minTakedownQuota cannot spare that.
	takedownBytes    = 2 * takedown.MaxWholeSize
	minTakedownQuota = 256 << 20
)

// diskBudget is the division of Config.Quota. A tableBytes of 0 means no cap.
type diskBudget struct {
	chunkBytes              int64
	tableBytes, recordLimit int
}

// divideQuota reserves the provider table's space in advance, so that a node that is full of chunks
// still accepts records. With an explicit ProviderLimit the table is outside the quota.
func divideQuota(config *Config) diskBudget {
	availableBytes := config.Quota - smallFileBytes - min(config.Quota/markQuotaRatio, maxMarkBytes)
	switch {
	case config.Quota >= minTakedownQuota:
		availableBytes -= takedownBytes + sumFileSizes(config.FS, filepath.Join(config.DataDirectory, takedownsDirectoryName))
	case config.ProviderLimit != 0 || config.Quota < minDividedQuota:
		return diskBudget{chunkBytes: config.Quota, recordLimit: config.ProviderLimit}
	}
	if config.ProviderLimit != 0 {
		return diskBudget{chunkBytes: availableBytes, recordLimit: config.ProviderLimit}
	}
	share := computeTableShare(config.Quota)
	// The table of e0607f3 takes up to half of the share, and the rest from chunks.
	legacyBytes := getFileSize(config.FS, filepath.Join(config.DataDirectory, ProvidersFileName))
	tableBytes := max(share-legacyBytes, share/2)
	// A table from a larger quota keeps its space.
	recordBytes := legacyBytes + max(tableBytes, sumFileSizes(config.FS, filepath.Join(config.DataDirectory, RecordsDirectoryName)))
	return diskBudget{chunkBytes: max(availableBytes-recordBytes, 0), tableBytes: int(tableBytes), recordLimit: int(share / bytesPerRecord)}
}

// computeTableShare returns an eighth of a small quota, and a thirty-second of a large one, up to provider.DefaultLimit.
func computeTableShare(quota int64) int64 {
	const mediumShare = 2_000_000 * bytesPerRecord
	return min(max(min(quota/8, mediumShare), quota/32, minTableBytes), provider.DefaultLimit*bytesPerRecord, math.MaxInt)
}

// getFileSize returns 0 for a missing file.
func getFileSize(fileSystem disk.FS, path string) int64 {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// sumFileSizes returns 0 for a missing directory.
func sumFileSizes(fileSystem disk.FS, directory string) (size int64) {
	names, _ := disk.ListNames(fileSystem, directory)
	for _, name := range names {
		size += getFileSize(fileSystem, filepath.Join(directory, name))
	}
	return size
}

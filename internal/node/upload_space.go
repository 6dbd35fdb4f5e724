package node

import (
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/store"
)

// UploadSpace is the part of a quota that holds chunks, and the part of that which uploads may use.
type UploadSpace struct{ ChunkBytes, UploadBytes int64 }

// ComputeUploadSpace returns the space of a new data directory with the given Config.Quota and Config.ProviderLimit.
func ComputeUploadSpace(quota int64, providerLimit int) UploadSpace {
	chunkBytes := divideQuota(&Config{Quota: quota, ProviderLimit: providerLimit, FS: disk.OS}).chunkBytes
	return UploadSpace{ChunkBytes: chunkBytes, UploadBytes: store.ComputeUploadLimit(chunkBytes)}
}

package node

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestQuotaLeavesSpaceForTheTakedowns(t *testing.T) {
	checkQuota := func(quota int64, providerLimit int) error {
		budget := divideQuota(&Config{FS: disk.OS, DataDirectory: t.TempDir(), Quota: quota, ProviderLimit: providerLimit})
		freeBytes := quota - budget.chunkBytes - int64(budget.tableBytes) - min(quota/markQuotaRatio, maxMarkBytes)
		if freeBytes < 2*takedown.MaxWholeSize {
			return fmt.Errorf("quota %d leaves %d bytes, expected space for two copies of the largest set", quota, freeBytes)
		}
		return nil
	}
	for _, quota := range []int64{256 << 20, 64 << 30} {
		if err := errors.Join(checkQuota(quota, 0), checkQuota(quota, 1000)); err != nil {
			t.Error(err)
		}
	}
	knownbug.ExpectFailure(t, "F251", checkQuota(64<<20, 0))
}

package download

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestUndelayedDownloadStatesExactlyItsRemainingBytes(t *testing.T) {
	s := stream{totalBytes: chunk.MaxSize, followingBytes: 1e9}
	for _, missingBytes := range []int64{chunk.MaxSize, chunk.MaxSize / 2, chunk.BlockSize} {
		if priority, expected := s.computePriority(missingBytes, float64(s.totalBytes-missingBytes)), s.followingBytes+missingBytes; priority != expected {
			t.Errorf("%d bytes missing: priority %d, expected %d", missingBytes, priority, expected)
		}
	}
}

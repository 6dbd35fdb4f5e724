package repair

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestBacklogCountsTheMissingCopies(t *testing.T) {
	for level, expectedBytes := range map[uint8]int64{userLevel: 100, 1: 400, 4: 100} {
		q := newQueue()
		q.pushTask(chunk.Key{}, repairTask{size: 100, level: level, targetCount: 5})
		if _, byteCount := q.measureBacklog(); byteCount != expectedBytes {
			t.Errorf("a task of level %d has a backlog of %d bytes, expected %d", level, byteCount, expectedBytes)
		}
	}
}

package hotkey

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// F885
func TestReadersThatShareARelayArriveOnceEach(t *testing.T) {
	const readerCount, requestsPerReader = 2 * readersPerCopy, 3
	spreader, relay := &Spreader{askedAt: newLRU[readerID, time.Time](maxTrackedKeys)}, identity.NodeID{1}
	arrivalCount := 0
	for index := range uint32(readerCount * requestsPerReader) {
		if spreader.isArrivalLocked(relay, &wire.Get{RemainingBytes: chunk.MaxSize, ReaderTag: 1 + index%readerCount}, chunk.MaxSize, time.Now()) {
			arrivalCount++
		}
	}
	if arrivalCount != readerCount {
		t.Errorf("%d arrivals, expected %d", arrivalCount, readerCount)
	}
}

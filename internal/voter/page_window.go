package voter

import "time"

const (
	// minPageWindow admits 3 first pages. With a sender for each of the 16 shards, a downlink of 128 kbit/s drops so
	// many packets that sessions time out.
	minPageWindow = 3 * minPageSize
	maxPageWindow = maxOpenListingCount * minPageSize
	// estimatedStatementSize, in bytes, lets the pages of a small catalog share one round trip.
	estimatedStatementSize = 256
)

// pageWindow limits the concurrent page requests of all listings of a client, which share its downlink. A request
// costs at most minPageSize, since a listing enlarges its pages only while they arrive quickly.
type pageWindow struct {
	// The limit of pendingCost is minPageWindow + growth.
	pendingCost, growth int
	lastReleaseTime     time.Duration
}

func estimatePageCost(statementCount uint32) int {
	return int(min(statementCount, minPageSize/estimatedStatementSize)) * estimatedStatementSize
}

func (w *pageWindow) hasCapacity() bool { return w.pendingCost < minPageWindow+w.growth }

// acquire restarts an idle window, whose growth may be due to a filter that left the pages empty.
func (w *pageWindow) acquire(cost int, now time.Duration) {
	if w.pendingCost == 0 && now-w.lastReleaseTime > targetPageDuration {
		w.growth = 0
	}
	w.pendingCost += cost
}

// release takes the duration of the request, and whether it has yielded a page. One round trip of fast pages opens
// the window to all shards.
func (w *pageWindow) release(cost int, now, duration time.Duration, isDelivered bool) {
	w.pendingCost -= cost
	w.lastReleaseTime = now
	if isDelivered && duration < targetPageDuration/2 {
		w.growth = min(w.growth+4*cost, maxPageWindow-minPageWindow)
	} else if duration > targetPageDuration {
		w.growth = max(w.growth-cost, 0)
	}
}

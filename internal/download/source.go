package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

type sourceState uint8

const (
	sourceUnconfirmed sourceState = iota // Not asked yet, or it has only rejected.
	sourceProbing                        // Its first request is open.
	sourceConfirmed                      // It answered DATA.
	sourceDenied                         // It answered PEERS.
	sourceUnreachable                    // Its route failed.
	sourceFaulty                         // It sent something that failed verification.
)

// source is one route to a node that may have the chunk of a fetch. A holder with two relays is two
// sources, each with its own rate, so the scheduler also chooses among relays.
type source struct {
	contact wire.Contact
	path    *path
	state   sourceState
	// isListed is set if an answer named the node as a replica or a cache.
	isListed bool
	// size is the chunk's size according to a confirmed source.
	size              int
	sizeAdoptionCount int
	hasDelivered      bool
	// isProbed is set by a request and cleared for a redial, and failureCount counts the failures of its route.
	isProbed     bool
	failureCount int
	failedAt     time.Time
	// wasConfirmed is set if it has ever answered DATA.
	wasConfirmed bool
	// damaged are the blocks that it has said it lacks, the latest at damagedAt.
	damaged   blockSet
	damagedAt time.Time
	// After rejectionCount rejections in a row, the fetch waits backoff longer than the path does, so
	// that other chunks get their turns.
	rejectionCount int
	backoff        time.Duration
	// queuePosition is its wire.Reject.QueuePosition, or 0 after a block. requeueCount counts the rises of that position.
	queuePosition uint32
	requeueCount  int
	// wasAdmitted is set if it has sent the header of a body since it stated that position.
	wasAdmitted bool
	// partialBytes is the most that a response has brought since its last block, up to the size of one.
	partialBytes int
	// streakCount counts its blocks since its last rejection.
	streakCount int
	// openCount counts the fetch's open exchanges with it, and overdueCount those of them that are overdue.
	openCount, overdueCount int
}

func (s *source) isRelayed() bool { return s.contact.Via != nil }

// mayHaveChunk is false once s has denied the chunk or failed.
func (s *source) mayHaveChunk() bool { return s.state <= sourceConfirmed }

func (s *source) isOverdue() bool { return s.overdueCount > 0 }

func (s *source) getRetryTime() time.Time { return s.path.retryAt.Add(s.backoff) }

// hasRoom reports whether s may get another request.
func (s *source) hasRoom(now time.Time) bool {
	return !now.Before(s.getRetryTime()) && s.path.hasRoom()
}

// canServe reports whether s has the chunk, at the assumed size.
func (f *fetch) canServe(s *source) bool {
	return s.state == sourceConfirmed && s.size == f.assembly.size
}

// mayDeliver reports whether s has answered as a holder, busy or not, and has a block that f lacks.
func (f *fetch) mayDeliver(s *source) bool {
	if s.state != sourceConfirmed && (s.rejectionCount == 0 || !s.mayHaveChunk()) {
		return false
	}
	return s.damaged.isEmpty() || f.assembly != nil && !f.assembly.getMissing().subtract(s.damaged).isEmpty()
}

// damageReportTTL is how long a stalled fetch waits before it asks for damaged blocks again.
const damageReportTTL = 3 * time.Second

// expireDamageReports lets f use a replica that its holder has rewritten meanwhile.
func (f *fetch) expireDamageReports(now time.Time) {
	// Request.OnMissing needs an interval in which no source may deliver.
	isPending := func(s *source) bool { return !s.damaged.isEmpty() && now.Sub(s.damagedAt) < damageReportTTL }
	if f.clock.stallTime < damageReportTTL || slices.ContainsFunc(f.sources, isPending) {
		return
	}
	for _, s := range f.sources {
		s.damaged = blockSet{}
	}
}

// isServing reports whether s has the chunk, and is neither rejecting nor late.
func (f *fetch) isServing(s *source) bool {
	return f.canServe(s) && f.mayDeliver(s) && s.rejectionCount == 0 && !s.isOverdue()
}

// isRedundant reports whether s would use an uplink that serves f directly: its own node's or its relay's.
func (f *fetch) isRedundant(s *source) bool {
	return slices.ContainsFunc(f.sources, func(other *source) bool {
		sharesUplink := other.contact.ID == s.contact.ID || s.isRelayed() && other.contact.ID == s.contact.Via.ID
		return sharesUplink && !other.isRelayed() && (f.isServing(other) || s.isRelayed() && f.isLimitedByUplink(other))
	})
}

// isLimitedByUplink reports whether s is sending its blocks slowly, while f has no reason to expect a timeout.
func (f *fetch) isLimitedByUplink(s *source) bool {
	if f.clock.risksTimeout() || !f.canServe(s) || !f.mayDeliver(s) {
		return false
	}
	isSlow := s.path.rate < minDirectRate && f.clock.tickedAt.Sub(s.path.deliveredAt) < 2*stallThreshold
	return isSlow || f.hasExchange(func(x *exchange) bool { return x.source == s && x.isOverdue && x.isAdmitted() })
}

package takedown

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// maxReportCount is how many peers' digests decide whether this node is behind.
	maxReportCount = 8
	// claimTTL removes the claim of a peer that has gone, once another peer contradicts it.
	claimTTL = 2 * time.Minute
)

// digestReport is a peer's latest digest. It is a claim to have other statements, unless isMerged.
type digestReport struct {
	peer     identity.NodeID
	digest   uint64
	isMerged bool
	time     time.Time
}

// peerDigests decides whether this node lacks statements. It follows most of the peers that have reported
// since the first open claim, so one peer can neither stop reads nor hide statements. The zero value is ready to use.
type peerDigests struct {
	mutex sync.Mutex
	// reports is empty unless a claim is open. The oldest is first.
	reports []digestReport
	// behindSince is nil unless most reports are claims. It is never before the last merge of a claim.
	behindSince atomic.Pointer[time.Time]
}

// recordDigest takes the digest of a pong, and that of this node.
func (p *peerDigests) recordDigest(peer identity.NodeID, digest, ownDigest uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addReportLocked(digestReport{peer: peer, digest: digest, isMerged: digest == ownDigest}, ownDigest)
}

// recordMerge notes that this node has all statements of peer, and so of every peer with the same digest.
func (p *peerDigests) recordMerge(peer identity.NodeID, ownDigest uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	merged := digestReport{peer: peer, digest: ownDigest, isMerged: true}
	if index := slices.IndexFunc(p.reports, func(r digestReport) bool { return r.peer == peer && !r.isMerged }); index >= 0 {
		merged.digest = p.reports[index].digest
		if p.behindSince.Load() != nil {
			p.behindSince.Store(new(time.Now()))
		}
	}
	p.addReportLocked(merged, ownDigest)
}

func (p *peerDigests) addReportLocked(added digestReport, ownDigest uint64) {
	added.time = time.Now()
	p.reports = slices.DeleteFunc(p.reports, func(r digestReport) bool {
		return r.peer == added.peer || added.isMerged && time.Since(r.time) > claimTTL
	})
	p.reports = append(p.reports[max(len(p.reports)+1-maxReportCount, 0):], added)
	claimCount := 0
	for index := range p.reports {
		r := &p.reports[index]
		r.isMerged = r.isMerged || r.digest == ownDigest || added.isMerged && r.digest == added.digest
		if !r.isMerged {
			claimCount++
		}
	}
	if 2*claimCount > len(p.reports) {
		p.behindSince.CompareAndSwap(nil, &added.time)
		return
	}
	p.behindSince.Store(nil)
	if 2*claimCount < len(p.reports) {
		p.reports = nil
	}
}

func (p *peerDigests) hasOpenClaim() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.reports) > 0
}

// isBehindFor reports whether most peers have had other statements for at least duration.
func (p *peerDigests) isBehindFor(duration time.Duration) bool {
	since := p.behindSince.Load()
	return since != nil && time.Since(*since) >= duration
}

// peerSizes has the sizes of the sets of the last few peers, so that one peer does not decide how this node
// reads. The zero value is ready to use.
type peerSizes struct {
	mutex sync.Mutex
	// reports has the oldest first.
	reports []sizeReport
	median  atomic.Uint64
}

type sizeReport struct {
	peer identity.NodeID
	size uint64
}

func (p *peerSizes) recordSize(peer identity.NodeID, size uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reports = slices.DeleteFunc(p.reports, func(r sizeReport) bool { return r.peer == peer })
	p.reports = append(p.reports[max(len(p.reports)+1-maxReportCount, 0):], sizeReport{peer: peer, size: size})
	sorted := slices.SortedFunc(slices.Values(p.reports), func(a, b sizeReport) int { return cmp.Compare(a.size, b.size) })
	p.median.Store(sorted[len(sorted)/2].size)
}

// getMedian returns the larger of the two middle sizes, or 0 before the first report.
func (p *peerSizes) getMedian() uint64 { return p.median.Load() }

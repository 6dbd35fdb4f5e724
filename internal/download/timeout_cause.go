package download

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// TimeoutCause says what a fetch was waiting for when it ended without its data. docs/reading.md lists the values.
type TimeoutCause string

// The first three are the reader's own. Each of the others implies that no holder got further.
const (
	CauseCPU                TimeoutCause = "reader_cpu"
	CauseDialLimit          TimeoutCause = "reader_dial_limit"
	CauseDownlink           TimeoutCause = "reader_downlink"
	CauseHoldersSilent      TimeoutCause = "holders_silent"
	CauseHoldersBusy        TimeoutCause = "holders_busy"
	CauseHoldersDamaged     TimeoutCause = "holders_damaged"
	CauseHoldersUnreachable TimeoutCause = "holders_unreachable"
	CauseNoHolder           TimeoutCause = "no_holder"
	CauseNoPeer             TimeoutCause = "no_peer"
)

func newTimeoutCounts() map[TimeoutCause]int64 {
	return map[TimeoutCause]int64{
		CauseCPU: 0, CauseDialLimit: 0, CauseDownlink: 0, CauseHoldersSilent: 0, CauseHoldersBusy: 0, CauseHoldersDamaged: 0,
		CauseHoldersUnreachable: 0, CauseNoHolder: 0, CauseNoPeer: 0,
	}
}

// findLocalCause returns the reader's own resource that has taken most of the time since the last block, or "".
func (c *progressClock) findLocalCause() TimeoutCause {
	switch majority := c.idleTime / 2; {
	case c.cpuBoundTime > majority:
		return CauseCPU
	case c.dialTime > majority:
		return CauseDialLimit
	case c.backlogTime > majority:
		return CauseDownlink
	}
	return ""
}

// classifyHolder returns why s has not delivered, or "" if nothing says that it has the chunk.
func (f *fetch) classifyHolder(s *source) TimeoutCause {
	switch {
	case s.state == sourceFaulty, !s.damaged.isEmpty() && !f.mayDeliver(s):
		return CauseHoldersDamaged
	case s.state == sourceDenied, !s.isListed && !s.wasConfirmed:
		return ""
	case s.rejectionCount > 0 && s.mayHaveChunk():
		return CauseHoldersBusy
	case s.state == sourceConfirmed:
		return CauseHoldersSilent
	}
	return CauseHoldersUnreachable
}

func (f *fetch) findTimeoutCause() TimeoutCause {
	if cause := f.clock.findLocalCause(); cause != "" {
		return cause
	}
	for _, cause := range []TimeoutCause{CauseHoldersSilent, CauseHoldersBusy, CauseHoldersDamaged, CauseHoldersUnreachable} {
		if slices.ContainsFunc(f.sources, func(s *source) bool { return f.classifyHolder(s) == cause }) {
			return cause
		}
	}
	switch {
	case len(f.replicas) > 0:
		return CauseHoldersUnreachable // They are listed without a route.
	case f.trace.RejectionCount > 0 && !f.locator.wasSearchEmpty:
		return CauseHoldersBusy // A node that rejects a probe may be a holder.
	case f.locator.answeredRound > 0:
		return CauseNoHolder
	}
	return CauseNoPeer
}

func (f *fetch) createTimeoutError() error {
	timeout := f.request.Timeout
	detail := fmt.Sprintf("cause %s, %d requests, %d rejections", f.findTimeoutCause(), f.trace.RequestCount, f.trace.RejectionCount)
	holderCount := max(len(f.replicas), f.countSources(func(s *source) bool { return s.state == sourceConfirmed }))
	if holderCount > 0 {
		return fmt.Errorf("%w: none of %d known holders sent data for %v (%s)", ErrTimeout, holderCount, timeout, detail)
	}
	if f.locator.wasSearchEmpty && !f.locator.hasEvidence() && f.request.Size == UnknownSize {
		return fmt.Errorf("%w after %v; check the CID for a typo, and if it is right, try again later", ErrNoRecord, timeout)
	}
	return fmt.Errorf("%w: no holder found in %v, and too few nodes answered to rule one out (%s)", ErrTimeout, timeout, detail)
}

// CountTimeouts returns the number of fetches that have ended with ErrTimeout, for every cause.
func (d *Downloader) CountTimeouts() map[TimeoutCause]int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.timeoutCounts)
}

// recordTimeout completes the result of f. The caller's own deadline can end a stall before the timeout does.
func (d *Downloader) recordTimeout(f *fetch, result *Result) {
	if result.Err == nil || f.clock.idleTime < min(stallThreshold, f.clock.timeout/4) {
		return
	}
	result.Trace.TimeoutCause = f.findTimeoutCause()
	if errors.Is(result.Err, ErrTimeout) {
		d.timeoutCounts[result.Trace.TimeoutCause]++
	}
}

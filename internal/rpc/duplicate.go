package rpc

import (
	"net/netip"
	"time"
)

const (
	// duplicateConfirmationDelay exceeds the time in which a node that joins meets all the records
	// that an earlier process has left with its neighbors.
	duplicateConfirmationDelay = 15 * time.Second
	// duplicateTTL covers several turns of two processes that supersede each other's records.
	duplicateTTL = time.Minute
)

// Duplicate describes another process that has signed records with this node's key.
type Duplicate struct {
	// Address is invalid if that process is behind NAT.
	Address netip.AddrPort
	// IsConfirmed is false as long as the records may be those of a process that has exited.
	IsConfirmed bool
}

// duplicateDetector tells a live process from one that has exited: only a live one keeps signing
// sequence numbers above those of this process. A peer cannot forge that evidence, and cannot replay
// it, because each record counts only until it is superseded.
type duplicateDetector struct {
	firstSeenAt, lastSeenAt time.Time
	address                 netip.AddrPort
}

func (d *duplicateDetector) addForeignRecord(address netip.AddrPort, now time.Time) {
	if _, isSuspected := d.getState(now); !isSuspected {
		d.firstSeenAt = now
	}
	d.lastSeenAt = now
	d.address = address
}

func (d *duplicateDetector) getState(now time.Time) (duplicate Duplicate, isSuspected bool) {
	if now.Sub(d.lastSeenAt) > duplicateTTL {
		return Duplicate{}, false
	}
	return Duplicate{Address: d.address, IsConfirmed: d.lastSeenAt.Sub(d.firstSeenAt) >= duplicateConfirmationDelay}, true
}

// GetDuplicate reports whether another process has recently used this node's identity. now is a
// value of time.Now.
func (s *Self) GetDuplicate(now time.Time) (duplicate Duplicate, isSuspected bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.duplicates.getState(now)
}

// HasDuplicate reports whether another live process with this node's identity is confirmed.
func (s *Self) HasDuplicate() bool {
	duplicate, _ := s.GetDuplicate(time.Now())
	return duplicate.IsConfirmed
}

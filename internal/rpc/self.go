package rpc

import (
	"bytes"
	"net/netip"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

// Self is this node's identity and current peer record. It is safe for concurrent use.
type Self struct {
	Network identity.NetworkID
	KeyPair identity.KeyPair
	ID      identity.NodeID

	mu         sync.Mutex
	record     identity.Record
	signed     identity.SignedRecord
	duplicates duplicateDetector
}

// NewSelf signs the first record. Its sequence number starts at now in milliseconds, which usually
// exceeds that of the last run without a disk write; Supersede covers the other cases.
func NewSelf(network identity.NetworkID, keyPair identity.KeyPair, record identity.Record, now time.Time) *Self {
	record.Key, record.Sequence = keyPair.Public(), uint64(max(now.UnixMilli(), 1))
	return &Self{
		Network: network, KeyPair: keyPair, ID: record.Key.ID(),
		record: record, signed: keyPair.SignRecord(network, record),
	}
}

// GetRecord returns the current record and its signed form.
func (s *Self) GetRecord() (identity.Record, identity.SignedRecord) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record, s.signed
}

func (s *Self) getAddress() netip.AddrPort {
	record, _ := s.GetRecord()
	return record.Address
}

// UpdateRecord applies update and, if that changed anything, signs the next record.
func (s *Self) UpdateRecord(update func(*identity.Record)) (isChanged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := s.record
	update(&record)
	if record == s.record {
		return false
	}
	s.signLocked(record, s.record.Sequence+1)
	return true
}

func (s *Self) signLocked(record identity.Record, minSequence uint64) {
	record.Sequence = max(record.Sequence, minSequence)
	s.record = record
	s.signed = s.KeyPair.SignRecord(s.Network, record)
}

// Supersede moves the sequence number past that of old, if old is a record of this node.
func (s *Self) Supersede(old identity.SignedRecord) (isChanged bool) {
	record, err := old.Decode()
	if err != nil || record.Key != s.KeyPair.Public() || !old.IsAuthentic(s.Network) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if record.Sequence < s.record.Sequence {
		return false
	}
	// This process has signed only one record with so high a sequence number.
	if !bytes.Equal(old, s.signed) {
		s.duplicates.addForeignRecord(record.Address, time.Now())
	}
	s.signLocked(s.record, record.Sequence+1)
	return true
}

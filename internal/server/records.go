package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// These bound the ADD_PROVIDER requests that wait for signature checks or for a commit.
const (
	maxRecordRequests       = 512
	maxCallerRecordRequests = 256
)

// Ownership tells for which keys this node's answers count toward quorums.
type Ownership interface {
	IsOwner(chunk.Key) bool
	CountMembers() int
}

// RecordConfig has what keeps provider records.
type RecordConfig struct {
	Providers *provider.Table
	Ownership Ownership
}

type recordState struct {
	recordGate *rpc.Gate
}

func (s *Server) registerRecordHandlers() {
	s.recordGate = rpc.NewGate(maxRecordRequests, maxCallerRecordRequests)
	rpc.Handle(s.Endpoint, s.handleAddProvider)
}

func (s *Server) handleAddProvider(request *rpc.Request, message *wire.AddProvider) {
	if len(message.Receipts) == 0 {
		request.Reply(s.addCacheRecord(request, message))
		return
	}
	release := s.recordGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(200 * time.Millisecond))
		return
	}
	request.Go(func() {
		defer release()
		request.ReplyWithin(diskWriteTimeout, func() wire.Message { return s.addRecords(message) })
	})
}

// addCacheRecord lists the caller itself, at the address that it has just proved.
func (s *Server) addCacheRecord(request *rpc.Request, message *wire.AddProvider) wire.Message {
	if !rpc.IsReachable(request.Session) {
		return &wire.Reject{Reason: wire.ReasonNoRoute}
	}
	if s.Spreader == nil {
		message.SpareRate = 0 // The field is of version 3.
	}
	if !s.CacheRecords.AddWithSpareRate(message.Key, request.Caller, message.SpareRate) {
		return &wire.Reject{Reason: wire.ReasonFull}
	}
	return &wire.Accept{}
}

// addRecords accepts only after the records, or a spill flag in their place, are synced.
func (s *Server) addRecords(message *wire.AddProvider) wire.Message {
	if err := s.verifyReceipts(message); err != nil {
		return wire.NewReject(wire.ReasonInvalid, err)
	}
	if err := s.authorize(message.Key, message.Authorization); err != nil {
		return wire.NewReject(wire.ReasonUnauthorized, err)
	}
	table := s.Storage.Providers
	generation := table.GetGeneration()
	err := table.Add(message.Receipts)
	if errors.Is(err, provider.ErrFull) && message.SpillBits != nil {
		err = table.AddSpillFlag(message.Key, int(*message.SpillBits))
	}
	if errors.Is(err, provider.ErrFull) {
		return &wire.Reject{Reason: wire.ReasonFull}
	}
	if err != nil || table.GetGeneration() != generation {
		s.Logger.Warn("cannot store provider records", "key", message.Key, "error", err)
		return wire.NewBusy(time.Second)
	}
	peers := s.describeNeighborhood(message.Key)
	return &wire.Accept{Owner: peers.Owner, MemberCount: peers.MemberCount}
}

func (s *Server) verifyReceipts(message *wire.AddProvider) error {
	if len(message.Receipts) > wire.MaxReceipts {
		return fmt.Errorf("%d receipts exceed the limit of %d", len(message.Receipts), wire.MaxReceipts)
	}
	for _, receipt := range message.Receipts {
		if receipt.Key != message.Key {
			return fmt.Errorf("receipt is for chunk %s, expected %s", receipt.Key, message.Key)
		}
		if err := receipt.Verify(s.Endpoint.Self.Network); err != nil {
			return err
		}
	}
	return nil
}

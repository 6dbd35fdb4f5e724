package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// These bound the ADD_PROVIDER requests that wait for signature checks or for a commit.
const (
	maxRecordRequests       = 512
	maxCallerRecordRequests = 256
)

// RecordConfig has what keeps provider records.
type RecordConfig struct {
	Providers *provider.Table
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

// addRecords accepts only after the records are synced. Those of a revoked publisher's chunk, which
// repair announces, go to the table's share for keys without a current authorization.
func (s *Server) addRecords(message *wire.AddProvider) wire.Message {
	if err := s.verifyReceipts(message); err != nil {
		return wire.NewReject(wire.ReasonInvalid, err)
	}
	if err := s.Authorizer.Verify(message.Key, message.Authorization); err != nil && !errors.Is(err, identity.ErrRevoked) {
		return wire.NewReject(wire.ReasonUnauthorized, err)
	}
	err := s.Storage.Providers.Add(provider.NewGroup(message.Key, message.Authorization, message.Receipts...))
	if errors.Is(err, provider.ErrFull) {
		return &wire.Reject{Reason: wire.ReasonFull}
	}
	if err != nil {
		s.Logger.Debug("cannot store provider records", "key", message.Key, "error", err)
		return wire.NewBusy(time.Second)
	}
	return &wire.Accept{}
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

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

// These bound the announcements that this node makes for writers, each of which is about 20 requests.
const (
	maxSpreads       = 8
	maxCallerSpreads = 4
)

// RecordConfig has what keeps provider records.
type RecordConfig struct {
	Providers *provider.Table
	// SpreadReceipts announces receipts to the nodes closest to their key.
	SpreadReceipts func(identity.Authorization, []identity.Receipt)
}

type recordState struct {
	recordGate, spreadGate *rpc.Gate
}

func (s *Server) registerRecordHandlers() {
	s.recordGate = rpc.NewGate(maxRecordRequests, maxCallerRecordRequests)
	s.spreadGate = rpc.NewGate(maxSpreads, maxCallerSpreads)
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
		request.ReplyWithin(diskWriteTimeout, func() wire.Message { return s.addRecords(request, message) })
	})
}

// startSpread reports whether this node passes on the receipts of message, which it has accepted.
func (s *Server) startSpread(request *rpc.Request, message *wire.AddProvider) bool {
	release := s.spreadGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		return false
	}
	request.Go(func() {
		defer release()
		s.Storage.SpreadReceipts(message.Authorization, message.Receipts)
	})
	return true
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
func (s *Server) addRecords(request *rpc.Request, message *wire.AddProvider) wire.Message {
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
	return &wire.Accept{Spread: message.Spread && s.startSpread(request, message)}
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

package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// These bound the bodies in memory. minStoreCost also bounds the number of small ones.
	maxStoreBytes       = 12 * chunk.MaxSize
	maxCallerStoreBytes = 5 * chunk.MaxSize
	minStoreCost        = 256 << 10
	// bodyTimeout allows a chunk to arrive at 0.35 Mbit/s.
	bodyTimeout    = 100 * time.Second
	diskFullMemory = time.Minute
	// diskWriteTimeout is how long a write waits for the disk before it is rejected.
	diskWriteTimeout = 4 * time.Second
)

// StoreConfig has what stores replicas.
type StoreConfig struct {
	Store *store.Store
}

type storeState struct {
	storeGate *rpc.Gate
	arrivals  arrivalTable
	// diskFullAt is when a write within the quota last found the disk full, or nil after a success.
	diskFullAt atomic.Pointer[time.Time]
}

func (s *Server) registerStoreHandlers() {
	s.storeGate = rpc.NewGate(maxStoreBytes, maxCallerStoreBytes)
	rpc.Handle(s.Endpoint, s.handleStore)
}

func (s *Server) handleStore(request *rpc.Request, message *wire.Store) {
	if request.BodySize > chunk.MaxSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("chunk of %d bytes exceeds the limit of %d", request.BodySize, chunk.MaxSize)))
		return
	}
	release := s.storeGate.Acquire(request.Caller.ID, max(request.BodySize, minStoreCost))
	if release == nil {
		request.Reply(wire.NewBusy(100 * time.Millisecond))
		return
	}
	request.Go(func() {
		defer release()
		s.storeChunk(request, message)
	})
}

func (s *Server) storeChunk(request *rpc.Request, message *wire.Store) {
	if err := s.authorize(message.Key, message.Authorization); err != nil {
		request.Reply(wire.NewReject(wire.ReasonUnauthorized, err))
		return
	}
	chunks := s.Storage.Store
	if size, isStored := chunks.GetSize(message.Key); isStored {
		request.ReplyWithin(diskWriteTimeout, func() wire.Message { return s.signReceipt(message, size, chunks.Confirm(message.Key)) })
		return
	}
	if s.isDiskFull() {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	reservation, err := chunks.Reserve(request.BodySize)
	if err != nil {
		request.Reply(s.signReceipt(message, 0, err))
		return
	}
	defer reservation.Release()
	if s.diskFullAt.Load() != nil && !s.probeDisk(request, message, reservation) {
		return
	}
	unregister := s.arrivals.register(request, message)
	defer unregister()
	ctx, cancel := context.WithTimeout(request.Context(), bodyTimeout)
	defer cancel()
	data, err := request.ReadBody(ctx)
	if err != nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.ReplyWithin(diskWriteTimeout, func() wire.Message {
		err := reservation.Commit(message.Key, data, message.Authorization)
		s.recordDiskState(err)
		return s.signReceipt(message, len(data), err)
	})
}

// probeDisk reports whether a disk that was full has room again, and otherwise answers request. The
// body would tell the same, at the cost of the writer's uplink.
func (s *Server) probeDisk(request *rpc.Request, message *wire.Store, reservation *store.Reservation) bool {
	timer := time.AfterFunc(diskWriteTimeout, func() { request.Reply(wire.NewBusy(time.Second)) })
	err := reservation.ProbeDisk()
	s.recordDiskState(err)
	isAnswered := !timer.Stop()
	if err != nil && !isAnswered {
		request.Reply(s.signReceipt(message, 0, err))
	}
	return err == nil && !isAnswered
}

func (s *Server) recordDiskState(writeErr error) {
	if writeErr == nil {
		s.diskFullAt.Store(nil)
	} else if errors.Is(writeErr, store.ErrFull) {
		s.diskFullAt.Store(new(time.Now()))
	}
}

// isDiskFull spares writers the sending of a chunk that the disk would refuse again.
func (s *Server) isDiskFull() bool {
	fullAt := s.diskFullAt.Load()
	return fullAt != nil && time.Since(*fullAt) < diskFullMemory
}

// signReceipt turns the outcome of a synced write into the answer. It is the only way in which a
// STORE gets a receipt.
func (s *Server) signReceipt(message *wire.Store, size int, writeErr error) wire.Message {
	self := s.Endpoint.Self
	switch {
	case writeErr == nil:
		return &wire.Receipt{Receipt: self.KeyPair.SignReceipt(self.Network, message.Key, uint32(size), s.Storage.Store.Epoch(), message.Nonce)}
	case errors.Is(writeErr, store.ErrFull) || errors.Is(writeErr, store.ErrRetired):
		return &wire.Reject{Reason: wire.ReasonFull}
	case errors.Is(writeErr, store.ErrMismatch):
		return wire.NewReject(wire.ReasonInvalid, store.ErrMismatch)
	case errors.Is(writeErr, store.ErrCorrupt) || errors.Is(writeErr, store.ErrNotFound):
		// The stored copy has been dropped, so a retry sends the body.
		return wire.NewBusy(0)
	}
	s.Logger.Warn("cannot store a chunk", "key", message.Key, "error", writeErr)
	return wire.NewBusy(5 * time.Second)
}

// authorize checks a publisher's authorization. Revocation stops new chunks only: those that the
// network already has records of can still be repaired.
func (s *Server) authorize(key chunk.Key, authorization identity.Authorization) error {
	err := s.Authorizer.Verify(key, authorization)
	if errors.Is(err, identity.ErrRevoked) && len(s.Storage.Providers.Find(key).Holders) > 0 {
		return nil
	}
	return err
}

// ReadAuthorizedChunk returns a stored chunk for a writer that may store it elsewhere.
func (s *Server) ReadAuthorizedChunk(request *wire.Store) ([]byte, error) {
	if err := s.authorize(request.Key, request.Authorization); err != nil {
		return nil, err
	}
	size, _ := s.Storage.Store.GetSize(request.Key)
	return s.Storage.Store.ReadBlocks(request.Key, 0, chunk.CountBlocks(size), chunkbuffer.Acquire(size))
}

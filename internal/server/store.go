package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A body may take any time, if it gains minBodyProgress bytes in each bodyProgressTimeout. At
	// 128 kbit/s that allows about 90 bodies to share one link.
	minBodyProgress     = chunk.BlockSize
	bodyProgressTimeout = 100 * time.Second
	bodyPollInterval    = 10 * time.Second
	// diskWriteTimeout is how long a write waits for the disk before it is rejected.
	diskWriteTimeout = 4 * time.Second
)

// StoreConfig has what stores replicas.
type StoreConfig struct {
	Store *store.Store
	// IsSaved reports whether the network has saved a chunk before. An error means unknown.
	IsSaved func(ctx context.Context, sender wire.Contact, message *wire.Store) (bool, error)
	// AdmitsRewriter reports whether holder may read the withheld blocks of key. It must not block.
	AdmitsRewriter func(key chunk.Key, holder identity.PublicKey) bool
}

type storeState struct {
	uploadSlots *uploadSlots
	arrivals    arrivalTable
}

func (s *Server) registerStoreHandlers() {
	s.uploadSlots = newUploadSlots()
	rpc.Handle(s.Endpoint, s.handleStore)
}

// GetDemand returns the record of a storage node's reads and writes.
func (s *Server) GetDemand() *placement.DemandTracker { return &s.disk.demand }

func (s *Server) handleStore(request *rpc.Request, message *wire.Store) {
	if request.BodySize > chunk.MaxSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("chunk of %d bytes exceeds the limit of %d", request.BodySize, chunk.MaxSize)))
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	release := s.uploadSlots.admit(&uploadSlot{
		caller: request.Caller.ID, bodySize: request.BodySize, startedAt: time.Now(), getReceivedBytes: request.GetReceivedBytes, abort: cancel,
	})
	if release == nil {
		cancel()
		request.Reply(wire.NewBusy(100 * time.Millisecond))
		return
	}
	request.Go(func() {
		defer release()
		defer cancel()
		s.storeChunk(ctx, request, message)
	})
}

func (s *Server) storeChunk(ctx context.Context, request *rpc.Request, message *wire.Store) {
	err := s.Authorizer.Verify(message.Key, message.Authorization)
	isRevoked := errors.Is(err, identity.ErrRevoked)
	if err != nil && !isRevoked {
		request.Reply(wire.NewReject(wire.ReasonUnauthorized, err))
		return
	}
	size, isStored := s.Storage.Store.GetSize(message.Key)
	if message.Serving != nil && s.Takedowns.IsDenylistPending() {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	if message.Serving != nil && !message.Serving.IsSatisfied(s.Takedowns.GetPossiblyDenylistedBlocks(message.Key, max(size, request.BodySize))) {
		request.Reply(&wire.Reject{Reason: wire.ReasonBlocked})
		return
	}
	if isStored && s.confirmChunk(request, message, size) {
		return
	}
	// A request without a body asks only for a receipt of a stored chunk.
	if request.BodySize == 0 && message.Key != chunk.Sum(nil) {
		request.Reply(wire.NewReject(wire.ReasonInvalid, store.ErrMismatch))
		return
	}
	if isRevoked && !isStored {
		if rejection := s.rejectUnsavedChunk(ctx, request.Caller, message, err); rejection != nil {
			request.Reply(rejection)
			return
		}
	}
	s.receiveChunk(ctx, request, message)
}

// confirmChunk answers request from the stored replica, unless that needs the body to be replaced.
func (s *Server) confirmChunk(request *rpc.Request, message *wire.Store, size int) (isAnswered bool) {
	timer := time.AfterFunc(diskWriteTimeout, func() { request.Reply(wire.NewBusy(time.Second)) })
	err := s.Storage.Store.ConfirmAuthorized(message.Key, message.Authorization)
	s.raiseReplicaCount(message)
	if !timer.Stop() {
		return true
	}
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrNotFound) {
		return false
	}
	request.Reply(s.signReceipt(message, size, err))
	return true
}

// rejectUnsavedChunk returns nil if a revoked publisher's chunk is a repair, and not a new upload.
func (s *Server) rejectUnsavedChunk(ctx context.Context, sender wire.Contact, message *wire.Store, revocation error) *wire.Reject {
	isSaved, err := s.Storage.IsSaved(ctx, sender, message)
	switch {
	case err != nil && message.IsRepair:
		return wire.NewBusy(5 * time.Second)
	case err != nil:
		return wire.NewReject(wire.ReasonUnauthorized, fmt.Errorf("%w, and nothing shows that the chunk was saved", revocation))
	case !isSaved:
		return wire.NewReject(wire.ReasonUnauthorized, revocation)
	}
	return nil
}

func (s *Server) receiveChunk(ctx context.Context, request *rpc.Request, message *wire.Store) {
	reservation, err := s.Storage.Store.ReserveWithPriority(request.BodySize, message.GetPriority())
	if err != nil {
		request.Reply(s.signReceipt(message, 0, err))
		return
	}
	defer reservation.Release()
	unregister := s.arrivals.register(request, message)
	defer unregister()
	data, err := readBody(ctx, request)
	if err != nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.ReplyWithin(diskWriteTimeout, func() wire.Message {
		err := reservation.Commit(message.Key, data, message.Authorization)
		s.raiseReplicaCount(message)
		s.disk.demand.RecordUse(message.Key, len(data), 0)
		return s.signReceipt(message, len(data), err)
	})
}

// raiseReplicaCount never prevents a receipt, because the other holders know the count too.
func (s *Server) raiseReplicaCount(message *wire.Store) {
	if message.ReplicaCount <= placement.ReplicaCount {
		return
	}
	if err := s.Storage.Store.RaiseReplicaCount(message.Key, min(message.ReplicaCount, placement.MaxReplicaCount)); err != nil {
		s.Logger.Debug("cannot record the replica count of a chunk", "key", message.Key, "error", err)
	}
}

// incomingBody is the part of a request that readBody uses.
type incomingBody interface {
	GetReceivedBytes() int
	ReadBody(ctx context.Context) ([]byte, error)
}

// readBody waits for as long as the body makes progress.
func readBody(ctx context.Context, request incomingBody) ([]byte, error) {
	progressBytes, progressTime := request.GetReceivedBytes(), time.Now()
	for {
		intervalCtx, cancel := context.WithTimeout(ctx, bodyPollInterval)
		data, err := request.ReadBody(intervalCtx)
		cancel()
		if receivedBytes := request.GetReceivedBytes(); receivedBytes-progressBytes >= minBodyProgress {
			progressBytes = receivedBytes
			progressTime = time.Now()
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || time.Since(progressTime) >= bodyProgressTimeout {
			return data, err
		}
	}
}

// signReceipt turns the outcome of a synced write into the answer. It is the only way in which a
// STORE gets a receipt.
func (s *Server) signReceipt(message *wire.Store, size int, writeErr error) wire.Message {
	self := s.Endpoint.Self
	switch {
	case writeErr == nil:
		return &wire.Receipt{Receipt: self.KeyPair.SignReceipt(self.Network, message.Key, uint32(size), s.Storage.Store.Epoch(), message.Nonce)}
	case errors.Is(writeErr, store.ErrFull), errors.Is(writeErr, store.ErrRetired), errors.Is(writeErr, store.ErrSuspended), disk.IsReadOnly(writeErr):
		return &wire.Reject{Reason: wire.ReasonFull}
	case errors.Is(writeErr, store.ErrMismatch):
		return wire.NewReject(wire.ReasonInvalid, store.ErrMismatch)
	}
	s.Logger.Debug("cannot store a chunk", "key", message.Key, "error", writeErr)
	return wire.NewBusy(5 * time.Second)
}

// authorize checks the signatures of an authorization, for a chunk that has been admitted already.
// Revocation stops new chunks only.
func (s *Server) authorize(key chunk.Key, authorization identity.Authorization) error {
	if err := s.Authorizer.Verify(key, authorization); !errors.Is(err, identity.ErrRevoked) {
		return err
	}
	return nil
}

// ReadAuthorizedChunk returns a stored chunk for a writer that may store it elsewhere.
func (s *Server) ReadAuthorizedChunk(request *wire.Store) ([]byte, error) {
	if err := s.authorize(request.Key, request.Authorization); err != nil {
		return nil, err
	}
	size, _ := s.Storage.Store.GetSize(request.Key)
	if s.Takedowns.Withholds(request.Key, 0, size) {
		return nil, fmt.Errorf("%w for forwarding, because some of its blocks are withheld", store.ErrNotFound)
	}
	return s.Storage.Store.ReadBlocks(request.Key, 0, chunk.CountBlocks(size), chunkbuffer.Acquire(size))
}

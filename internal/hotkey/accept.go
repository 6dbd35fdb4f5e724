package hotkey

import (
	"context"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxIncomingPushCount bounds the pushes that wait for a signature check, a body or the disk.
const maxIncomingPushCount = 16

func (s *Spreader) handlePushCopy(request *rpc.Request, push *wire.PushCopy) {
	_, isStored := s.Store.GetSize(push.Key)
	if isStored || request.BodySize > maxInlineSize || push.Size > chunk.MaxSize || int64(max(request.BodySize, int(push.Size))) >= s.CacheSize {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	release := s.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		request.ReplyWithin(pushTimeout, func() wire.Message { return s.acceptCopy(request, push) })
	})
}

// acceptCopy also accepts a chunk that this node already has, which tells the sender to list it.
func (s *Spreader) acceptCopy(request *rpc.Request, push *wire.PushCopy) wire.Message {
	if err := s.Authorizer.Verify(push.Key, push.Authorization); err != nil {
		return wire.NewReject(wire.ReasonUnauthorized, err)
	}
	providers := rpc.ImportContacts(push.Providers[:min(len(push.Providers), pushedProviderCount)], request.Session)
	var rejection *wire.Reject
	switch _, isCached := s.Cache.GetSize(push.Key); {
	case isCached:
	case push.Size > 0:
		rejection = s.startOfferedPull(request, push, providers)
	default:
		rejection = s.cacheBody(request, push)
	}
	if rejection != nil {
		return rejection
	}
	s.keepAuthorization(push.Key, push.Authorization)
	// The rejections of this node name these providers as alternatives.
	for _, provider := range providers {
		if provider.Address.IsValid() && provider.ID != s.Endpoint.Self.ID {
			s.Records.Add(push.Key, provider)
		}
	}
	return &wire.Accept{}
}

func (s *Spreader) cacheBody(request *rpc.Request, push *wire.PushCopy) *wire.Reject {
	if isBusy(s.Endpoint.Transport.GetLoad()) {
		return wire.NewBusy(time.Second)
	}
	ctx, cancel := context.WithTimeout(request.Context(), pushTimeout)
	defer cancel()
	data, err := request.ReadBody(ctx)
	if err != nil {
		return wire.NewBusy(time.Second)
	}
	if err := s.Cache.Put(push.Key, data); errors.Is(err, store.ErrMismatch) {
		return wire.NewReject(wire.ReasonInvalid, store.ErrMismatch)
	} else if err != nil {
		return &wire.Reject{Reason: wire.ReasonFull}
	}
	s.Announcer.announceInBackground(request, push.Key)
	return nil
}

func (s *Spreader) keepAuthorization(key chunk.Key, authorization identity.Authorization) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ensureDemandLocked(key, time.Now()).authorization = authorization
}

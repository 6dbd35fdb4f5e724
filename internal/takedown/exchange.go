package takedown

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// pageSize is the size of the statements in one answer, so that a slow reader keeps what it has received.
	pageSize = 512 << 10
	// maxCallCount bounds the calls of one exchange. It allows for the largest set in each direction.
	maxCallCount = 3 * MaxSetSize / pageSize
	// minRequestCost bounds the number of small requests.
	minRequestCost = maxBundleSize / 16
	// minCallProgress is how many bytes a call must receive in each exchangeTimeout to continue.
	minCallProgress = 32 << 10
)

var errExchangeIncomplete = errors.New("the peer has further statements")

// exchangeStatements pulls what this node lacks, and then pushes what peer lacks.
func (s *Service) exchangeStatements(ctx context.Context, peer wire.Contact) (hasPeerAll bool, err error) {
	// refusedIDs count as known, or the peer would send the same page again.
	var refusedIDs []Hash
	var absent []Signed
	startTime := time.Now()
	for callCount := 0; callCount < maxCallCount && time.Since(startTime) < exchangeTimeout; callCount++ {
		known := slices.Concat(s.getSet().listIDs(), refusedIDs)
		slices.SortFunc(known, compareHashes)
		request := newBundle(known, absent, maxBundleSize)
		request.PageSize = pageSize
		body, err := s.callPeer(ctx, peer, request.encode())
		if err != nil {
			return false, err
		}
		received, err := s.receiveBundle(body)
		if err != nil {
			return false, err
		}
		current, offeredCount := s.getSet(), len(absent)
		for _, signed := range received.Statements {
			if id := signed.getID(); current.statements[id] == nil {
				refusedIDs = append(refusedIDs, id)
			}
		}
		if received.HasMore {
			s.cappedCount.Add(1)
			s.Endpoint.Transport.DownloadCap.Wait(ctx, 0)
			s.cappedCount.Add(-1)
			continue
		}
		s.peerDigests.recordMerge(peer.ID, current.digest)
		s.markSyncedUnlessBehind()
		absent = current.listAbsentFrom(received.Known)
		if len(absent) == 0 || offeredCount > 0 && len(absent) >= offeredCount {
			return len(absent) == 0, nil
		}
	}
	return false, errExchangeIncomplete
}

// callPeer returns the body of peer's answer. One call at a time may outlast exchangeTimeout while it makes
// progress, because a single statement can take longer on a slow link.
func (s *Service) callPeer(ctx context.Context, peer wire.Contact, body []byte) ([]byte, error) {
	var receivedBytes atomic.Int64
	var answer []byte
	done := make(chan error, 1)
	exchange := s.Endpoint.Start(peer, transport.Call{
		Message: encodeMessage(body), MaxResponseBody: maxBundleSize,
		OnProgress: func(count int) {
			receivedBytes.Store(int64(count))
			if count > transport.SegmentSize { // A peer that repeats short answers makes no progress.
				s.progressTime.Store(new(time.Now()))
			}
		},
		OnDone: func(response transport.Response, err error) {
			answer = response.Body
			done <- rpc.Decode(response, err, &wire.Takedowns{})
		},
	})
	defer context.AfterFunc(ctx, exchange.Cancel)()
	isExtended := false
	for {
		requiredBytes := receivedBytes.Load() + minCallProgress
		select {
		case err := <-done:
			if isExtended {
				s.hasExtendedCall.Store(false)
			}
			return answer, err
		case <-time.After(exchangeTimeout):
		}
		isExtended = isExtended || s.hasExtendedCall.CompareAndSwap(false, true)
		if !isExtended || receivedBytes.Load() < requiredBytes {
			exchange.Cancel()
		}
	}
}

func encodeMessage(body []byte) transport.Message {
	const maxControlSize = 16 << 10
	if len(body) <= maxControlSize {
		return wire.EncodeWithBody(&wire.Takedowns{}, body, transport.ClassControl)
	}
	return wire.EncodeWithBody(&wire.Takedowns{}, body, transport.ClassUpload)
}

// receiveBundle decodes body, and merges its statements.
func (s *Service) receiveBundle(body []byte) (bundle, error) {
	received, err := decodeBundle(body)
	if err == nil {
		err = s.mergeStatements(received.Statements)
	}
	// A correct peer can lack a revocation, or the smaller statements that have filled this set.
	if err != nil && !errors.Is(err, identity.ErrRevoked) && !errors.Is(err, ErrTooLarge) {
		return bundle{}, err
	}
	return received, nil
}

func (s *Service) handleTakedowns(request *rpc.Request, _ *wire.Takedowns) {
	if request.BodySize > maxBundleSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("takedowns of %d bytes exceed the limit of %d", request.BodySize, maxBundleSize)))
		return
	}
	release := s.gate.Acquire(request.Caller.ID, max(request.BodySize, min(s.getSet().size, maxBundleSize), minRequestCost))
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		ctx, cancel := context.WithTimeout(request.Context(), exchangeTimeout)
		defer cancel()
		defer release()
		body, err := request.ReadBody(ctx)
		var received bundle
		if err == nil {
			received, err = s.receiveBundle(body)
		}
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		// Known is the acknowledgment, so it lists only durable statements. Readers get the others too.
		absent := s.getSet().listAbsentFrom(received.Known)
		request.Send(encodeMessage(newBundle(s.writer.Flush(ctx).listIDs(), absent, cmp.Or(received.PageSize, maxBundleSize)).encode()))
		<-ctx.Done() // The gate also bounds the answers that are being sent.
	})
}

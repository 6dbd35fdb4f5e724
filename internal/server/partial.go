package server

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// partialReadTimeout is how long a read waits for blocks that this node is still pulling.
	partialReadTimeout = 200 * time.Millisecond
	partialRetryAfter  = 300 * time.Millisecond
	upstreamRetryAfter = 2 * time.Second
)

// findPartialCopy returns what this node has pulled of the chunk so far, or a rejection if it is
// pulling and cannot serve the caller. Both are nil if it is not pulling.
func (s *Server) findPartialCopy(request *rpc.Request, get *wire.Get) (*hotkey.PartialCopy, *wire.Reject) {
	if s.Spreader == nil {
		return nil, nil
	}
	partial, isPulling := s.Spreader.FindPull(get.Key)
	retryAfter := partialRetryAfter
	switch {
	case !isPulling, partial == nil && get.IsPullRequest():
		return nil, nil
	case get.Authorization && routing.CompareDistance(identity.NodeID(get.Key), request.Caller.ID, s.Endpoint.Self.ID) < 0:
		// Blocks flow only away from the key. Otherwise the pulls wait for each other, and none asks a holder.
		retryAfter = upstreamRetryAfter
	case partial != nil:
		return partial, nil
	}
	// The caller would take PEERS as final.
	rejection := wire.NewBusy(retryAfter)
	rejection.Alternatives = s.listProviders(get.Key)
	return nil, rejection
}

// awaitBlocks shortens a range of a partial copy to the blocks that arrive in time, and returns
// false if there are none.
func (r rangeRead) awaitBlocks() bool {
	partial, isPartial := r.reader.(*hotkey.PartialCopy)
	blockBytes, _ := r.get.GetBodyLayout(int(r.data.Size))
	if !isPartial || blockBytes == 0 {
		return true
	}
	count := uint16(partial.AwaitBlocks(int(r.get.FirstBlock), chunk.CountBlocks(blockBytes), partialReadTimeout))
	r.get.BlockCount, r.data.BlockCount = count, count
	return count > 0
}

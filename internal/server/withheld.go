package server

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func (s *Server) withholdsRange(get *wire.Get, size int) bool {
	blockBytes, _ := get.GetBodyLayout(size)
	start := int(get.FirstBlock) * chunk.BlockSize
	return s.Takedowns.Withholds(get.Key, start, start+blockBytes)
}

// rejectWithheldRange answers get, unless it is from a holder that may rewrite its replica from this one.
func (s *Server) rejectWithheldRange(request *rpc.Request, get *wire.Get, isReplica bool) (isRejected bool) {
	rejection, self := &wire.Reject{Reason: wire.ReasonBlocked}, s.Endpoint.Self
	if holder, isValid := get.Rewrite.Verify(self.Network, get.Key, self.KeyPair.Public()); isValid && isReplica {
		if s.Storage.AdmitsRewriter(get.Key, holder) {
			return false
		}
		rejection = wire.NewBusy(time.Second)
	}
	rejection.Alternatives = s.listProviders(get.Key)
	var release func()
	if get.Authorization && isReplica {
		release = s.readGate.Acquire(request.Caller.ID, chunk.BlockSize)
	}
	if release == nil {
		request.Reply(rejection)
		return true
	}
	request.Go(func() {
		defer release()
		request.ReplyWithin(diskReadTimeout, func() wire.Message {
			rejection.Authorization, _ = s.Storage.Store.ReadAuthorization(get.Key) // The caller has other sources.
			return rejection
		})
	})
	return true
}

package rpc

import (
	"errors"

	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// An outdated peer (wire.IsOutdated) follows other rules for receipts, records, votes and takedowns, so
// its answers to those requests prove nothing. Reads are verified block by block, and it may be the last
// holder of a chunk. Requests in either direction are therefore limited to outdatedPeerTypes, and no other
// package needs a case for such a peer.

// outdatedPeerTypes are the requests that find, reach and read from a node.
const outdatedPeerTypes transport.TypeSet = 1<<wire.TypePing | 1<<wire.TypeFindNode | 1<<wire.TypeGet | 1<<wire.TypeSyncTable |
	1<<wire.TypeAttach | 1<<wire.TypeDialBack | 1<<wire.TypeConnect | 1<<wire.TypeDial

// ErrOutdated ends a call that is not in outdatedPeerTypes if its target, or the relay of its target, is
// outdated. The target has not received the request.
var ErrOutdated = errors.New("the peer runs an outdated release")

var errOutdatedCaller = errors.New("this release of lumen is outdated and can only read; upgrade it")

// IsOutdated reports whether the peer of session is outdated.
func IsOutdated(session transport.Session) bool { return isOutdated(session.Value) }

func isOutdated(value any) bool {
	return wire.IsOutdated(value.(*sessionValue).Load().record.Capabilities)
}

// refuseOutdatedPeer is a transport.Call.CheckPeer.
func refuseOutdatedPeer(value any) error {
	if isOutdated(value) {
		return ErrOutdated
	}
	return nil
}

// isRefusedAsOutdated reports whether the caller of request is outdated and may not send it. A RELAY
// request counts as its inner type.
func isRefusedAsOutdated(request *transport.Request) bool {
	if !IsOutdated(request.Session) {
		return false
	}
	if request.Type != wire.TypeRelay {
		return !outdatedPeerTypes.Has(request.Type)
	}
	var relay wire.Relay
	return wire.Decode(request.Type, request.Header, &relay) != nil || !outdatedPeerTypes.Has(relay.InnerType)
}

package transport

import (
	"net/netip"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// redialShare of the uplink is for the handshake responses of callers that have been refused before.
	redialShare = 0.25
	// maxRefusalCount takes about 0.5 MB, and remembers a caller for 20 s among 200 new ones a second.
	maxRefusalCount = 4096
)

// refusalLog keeps a share of a full uplink for the callers that dial again after a busy datagram. In a flood of
// dials, each attempt would otherwise be a lottery, which a caller with no other source loses until its timeout.
type refusalLog struct {
	// initiatorIDs holds the refused dial of each address, to tell its retransmission from a new dial.
	initiatorIDs *simplelru.LRU[netip.AddrPort, sessionID]
	redials      pacer
}

// admitRedial takes a dial for which an uplink of capacity bytes per second has no room. It reports whether to admit it
// nevertheless, and records the refusal otherwise.
func (l *refusalLog) admitRedial(now instant, source netip.AddrPort, initiatorID sessionID, capacity float64) bool {
	if l.initiatorIDs == nil {
		l.initiatorIDs, _ = simplelru.NewLRU[netip.AddrPort, sessionID](maxRefusalCount, nil) // The size is positive.
	}
	refusedID, wasRefused := l.initiatorIDs.Peek(source)
	if wasRefused && refusedID != initiatorID && l.redials.next-now < maxControlDelay {
		l.redials.charge(now, getDuration(baseDatagramSize, redialShare*capacity))
		return true
	}
	l.initiatorIDs.Add(source, initiatorID)
	return false
}

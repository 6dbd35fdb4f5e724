package server

import (
	"cmp"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxAnswerDelay is the backlog of answers from which those for a dominant key are cut short.
	// Full answers to a crowd would take the whole uplink, and leave none for data or for copies.
	maxAnswerDelay = 35 * time.Millisecond
	// A key is dominant once it leads all others together by minLead requests.
	minLead, maxLead  = 24, 48
	assumedUplinkRate = 5e6 / 8
	crowdCacheCount   = 3
	crowdRetryAfter   = 500 * time.Millisecond
)

// crowdDetector finds the key that most requests are for, by majority vote in constant space. Only
// the packet path uses it.
type crowdDetector struct {
	key  chunk.Key
	lead int
}

func (c *crowdDetector) observe(key chunk.Key) (isDominant bool) {
	switch {
	case key == c.key:
		c.lead = min(c.lead+1, maxLead)
	case c.lead == 0:
		c.key = key
	default:
		c.lead--
	}
	return key == c.key && c.lead >= minLead
}

// rejectCrowd returns the shortest useful answer if requests for key are congesting the uplink,
// and otherwise nil.
func (s *Server) rejectCrowd(key chunk.Key, isHolder bool, load transport.Load) *wire.Reject {
	if !s.crowd.observe(key) || s.DisableSpreading {
		return nil
	}
	// A node without the chunk has nothing better to tell a crowd than where the caches are.
	isCongested := load.AnswerDelay > maxAnswerDelay
	if !isCongested && (isHolder || load.SendRate < cmp.Or(load.UplinkRate, assumedUplinkRate)/2) {
		return nil
	}
	rejection := wire.NewBusy(crowdRetryAfter)
	if rejection.Hot, rejection.Alternatives = true, s.sampleCaches(key, crowdCacheCount); !isCongested && len(rejection.Alternatives) < crowdCacheCount {
		return nil
	}
	return rejection
}

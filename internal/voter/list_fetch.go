package voter

import (
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// listHedgeDelay is how long a client waits for a list before it asks other nodes too.
	listHedgeDelay = 500 * time.Millisecond
	// listStallTimeout is how long a source counts as sending after the last bytes of its lists.
	listStallTimeout = time.Second
)

// listSources are the nodes that the shards of a client ask for their lists.
type listSources struct {
	// sources were last asked, so there are sessions with them.
	sources []peer
	// lastDataTimes says when each source last sent a part of a first list, of any shard.
	lastDataTimes map[identity.PublicKey]time.Duration
}

func (s *listSources) recordListData(source identity.PublicKey, now time.Duration) {
	maps.DeleteFunc(s.lastDataTimes, func(key identity.PublicKey, _ time.Duration) bool { return !s.isSending(key, now) })
	if s.lastDataTimes == nil {
		s.lastDataTimes = make(map[identity.PublicKey]time.Duration)
	}
	s.lastDataTimes[source] = now
}

func (s *listSources) isSending(source identity.PublicKey, now time.Duration) bool {
	lastDataTime, exists := s.lastDataTimes[source]
	return exists && now-lastDataTime < listStallTimeout
}

// fetchList asks other nodes than the voters, which may all have been replaced.
//
// The 16 lists of one source take 2 s at 128 kbit/s, and further requests would only delay them. So it asks no
// source whose answer is pending, and none at all while such a source is sending.
func (c *clientShard) fetchList(isRetry bool) {
	pending := c.listPendingSources()
	if c.now < c.nextFetchTime || slices.ContainsFunc(pending, func(source peer) bool { return c.client.isSending(source.Key, c.now) }) {
		return
	}
	c.nextFetchTime = c.now + listHedgeDelay
	if isRetry || len(c.client.sources) == 0 {
		c.client.sources = c.sampleSources(2)
	}
	targets := slices.DeleteFunc(slices.Clone(c.client.sources), func(source peer) bool { return containsKey(pending, source.Key) })
	if len(targets) > 0 {
		fetch := &round{targets: targets, acceptsAnyList: true}
		c.fetches = append(slices.DeleteFunc(c.fetches, (*round).isDecided), fetch)
		fetch.start(&c.replica)
	}
}

func (c *clientShard) listPendingSources() (pending []peer) {
	for _, fetch := range c.fetches {
		for _, source := range fetch.targets {
			if !fetch.attempted[source.Key] {
				pending = append(pending, source)
			}
		}
	}
	return pending
}

package files

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// onDemandBlocklist looks up each chunk once. After a failure it reports no further chunk as blocked. It is
// safe for concurrent use.
type onDemandBlocklist struct {
	resolver *Resolver
	ctx      context.Context

	mutex     sync.Mutex
	setsByKey map[chunk.Key][]takedown.Ranges
	err       error
}

func (l *onDemandBlocklist) loadChunks(keys ...chunk.Key) {
	l.mutex.Lock()
	keys = slices.DeleteFunc(keys, func(key chunk.Key) bool {
		_, isLoaded := l.setsByKey[key]
		return isLoaded || l.err != nil
	})
	l.mutex.Unlock()
	if len(keys) == 0 {
		return
	}
	sets, err := l.resolver.waitForBlocked(l.ctx, keys...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.err = err
		return
	}
	for _, key := range keys {
		if _, isLoaded := l.setsByKey[key]; !isLoaded {
			l.setsByKey[key] = sets
		}
	}
}

func (l *onDemandBlocklist) getSets(key chunk.Key) []takedown.Ranges {
	l.loadChunks(key)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.setsByKey[key]
}

func (l *onDemandBlocklist) Overlaps(key chunk.Key, start, end int) bool {
	return slices.ContainsFunc(l.getSets(key), func(ranges takedown.Ranges) bool { return ranges.Overlaps(key, start, end) })
}

func (l *onDemandBlocklist) CoversBlock(key chunk.Key, start, end int) bool {
	return slices.ContainsFunc(l.getSets(key), func(ranges takedown.Ranges) bool { return ranges.CoversBlock(key, start, end) })
}

// findOnDemand returns nil if b has all of its ranges in memory.
func (b Blocklist) findOnDemand() *onDemandBlocklist {
	for _, element := range b {
		if l, isOnDemand := element.(*onDemandBlocklist); isOnDemand {
			return l
		}
	}
	return nil
}

// LoadChunks looks up all of keys at once, so that no later question about one of them waits.
func (b Blocklist) LoadChunks(keys ...chunk.Key) {
	if l := b.findOnDemand(); l != nil {
		l.loadChunks(slices.Clone(keys)...)
	}
}

// Overlaps reports whether b has any of the bytes [start, end) of the chunk named key.
func (b Blocklist) Overlaps(key chunk.Key, start, end int) bool {
	return slices.ContainsFunc(b, func(element BlockedBytes) bool { return element.Overlaps(key, start, end) })
}

// loadGroup looks up all shards of group at once.
func (b Blocklist) loadGroup(group parity.Group) {
	if l := b.findOnDemand(); l != nil {
		var keys []chunk.Key
		for _, shard := range group.ListShards() {
			keys = append(keys, shard.Key)
		}
		l.loadChunks(keys...)
	}
}

// Err returns the error of a failed lookup, since which b may have reported a blocked chunk as allowed.
func (b Blocklist) Err() error {
	l := b.findOnDemand()
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

// IsConfirmedBy reports whether later gives the answers that b has given so far.
func (b Blocklist) IsConfirmedBy(later Blocklist) bool {
	var keys []chunk.Key
	if l := b.findOnDemand(); l != nil {
		l.mutex.Lock()
		keys = slices.Collect(maps.Keys(l.setsByKey))
		l.mutex.Unlock()
	} else if later.findOnDemand() != nil {
		return false
	}
	return slices.Equal(b.listRanges(keys), later.listRanges(keys)) && b.Err() == nil && later.Err() == nil
}

// listRanges returns the ranges of the chunks named keys, or all of them if keys is nil.
func (b Blocklist) listRanges(keys []chunk.Key) takedown.Ranges {
	b.LoadChunks(keys...)
	var union []takedown.Range
	for _, element := range b {
		switch element := element.(type) {
		case takedown.Ranges:
			if keys == nil {
				union = append(union, element...)
			}
			union = append(union, element.SelectChunks(keys...)...)
		case *onDemandBlocklist:
			for _, key := range keys {
				for _, ranges := range element.getSets(key) {
					union = append(union, ranges.SelectChunks(key)...)
				}
			}
		}
	}
	return takedown.NewRanges(union)
}

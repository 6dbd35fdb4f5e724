package voter

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// targetPageDuration is the time of transfer to which a listing adapts the size of its pages.
const targetPageDuration = 2 * time.Second

// ErrInvalidCursor means that a cursor is not one that ListPage has returned for the shard.
var ErrInvalidCursor = errors.New("invalid cursor")

// listing reads the union of the logs of a read quorum. It pages through one of them, after which the
// others usually have nothing to add.
type listing struct {
	shard *clientShard
	query wire.LogQuery
	// Every selected statement of these has been returned: the prefixes of the cursor that the listing began with,
	// those of its last page, and the ends of its pages that no later one has superseded.
	resumed, earlier, ends prefixSet
	// starts has the counts at which pages began. isUniform means that the logs of the quorum were equal.
	starts    map[uint32]bool
	isUniform bool
	// sources are the voters of the quorum that remain to be read, the next one first. nil precedes the quorum.
	sources []listingSource
	// lastSource has sent the last page.
	lastSource identity.PublicKey
	// failed has the voters that have not delivered a page.
	failed map[identity.PublicKey]bool
}

type listingSource struct {
	peer
	// answer is the one that counted in the quorum.
	answer *wire.ShardAnswer
}

func (l *listing) isDone() bool { return l.sources != nil && len(l.sources) == 0 }

func (l *listing) createQuery(maxSize uint32) *wire.LogQuery {
	query := l.query
	query.Known, query.MaxSize = slices.Concat(l.listLatestPrefixes(), l.resumed), maxSize
	return &query
}

// listLatestPrefixes keeps those of the first cursor that other voters may need: under concurrent writes, each log
// has an order of its own.
func (l *listing) listLatestPrefixes() (prefixes prefixSet) {
	remaining := slices.DeleteFunc(slices.Clone(l.resumed), func(prefix wire.LogPrefix) bool {
		return l.starts[prefix.Count] || l.isUniform && len(l.ends) > 0
	})
	prefixes.add(slices.Concat(l.ends, l.earlier, remaining)...)
	return prefixes
}

// readPage returns statements, some of which earlier pages may have had.
func (l *listing) readPage(t *task) (statements []wire.Statement, err error) {
	startTime := l.shard.now
	err = l.shard.retry(t, func() error {
		if l.sources == nil {
			if err := l.findSources(t, startTime); err != nil || l.isDone() {
				return err
			}
		}
		source := l.sources[0]
		page := l.fetchPageInWindow(t, source)
		if page == nil {
			l.failed[source.Key] = true
			l.sources = nil
			return fmt.Errorf("voter %s of shard %d did not deliver its entries", source.peer, l.shard.index)
		}
		statements, l.lastSource = page.Statements, source.Key
		l.earlier = nil
		l.earlier.add(page.Earlier...)
		l.starts[page.Start] = true
		l.ends = slices.DeleteFunc(l.ends, func(end wire.LogPrefix) bool { return end.Count == page.Start })
		l.ends.add(page.End)
		if page.End.Count >= source.answer.Log.Head.Count {
			l.sources = slices.DeleteFunc(l.sources, func(other listingSource) bool {
				head := other.answer.Log.Head
				return head == source.answer.Log.Head || slices.Contains(l.ends, head) || slices.Contains(l.earlier, head)
			})
		}
		return nil
	})
	return statements, err
}

// findSources asks a read quorum for the lengths of their logs, and for how much of them the listing has.
func (l *listing) findSources(t *task, startTime time.Duration) error {
	r := &round{
		request:   wire.ShardRequest{Log: l.createQuery(0)},
		hasQuorum: func(r *round) bool { return l.selectUsable(r).hasStatementReadQuorum() },
		// Under concurrent writes, only the voters that the cursor comes from match its end, so wait for more.
		isOptimal: func(r *round) bool { return len(l.resumed) == 0 || hasEqualLogs(l.selectUsable(r)) },
	}
	hasQuorum := l.shard.runRound(t, r)
	if t.isCanceled {
		return context.Canceled
	}
	quorum := l.selectUsable(r)
	if !hasQuorum {
		clear(l.failed)
		return r.createStatementError(startTime)
	}
	sources := l.rankSources(quorum)
	for _, source := range slices.Backward(sources) {
		delete(quorum.answers, source.Key)
		if !quorum.hasStatementReadQuorum() {
			quorum.answers[source.Key] = source.answer
		}
	}
	l.isUniform = hasEqualLogs(quorum)
	l.sources = slices.DeleteFunc(sources, func(source listingSource) bool {
		return quorum.answers[source.Key] == nil || source.answer.Page.Start >= source.answer.Log.Head.Count
	})
	return nil
}

func (l *listing) selectUsable(r *round) *round {
	usable := r.selectAnswers(func(answer *wire.ShardAnswer) bool { return hasCompleteLog(answer) && answer.Page != nil })
	for key := range l.failed {
		delete(usable.answers, key)
	}
	return usable
}

func hasEqualLogs(r *round) bool {
	heads := make(map[wire.LogPrefix]bool)
	for _, answer := range r.answers {
		heads[answer.Log.Head] = true
	}
	return len(heads) <= 1
}

// rankSources puts the best match first, which repeats the fewest statements. Among equal ones, listings
// spread over the always-on nodes.
func (l *listing) rankSources(quorum *round) (sources []listingSource) {
	for _, voter := range quorum.listTargets(hasAnswered) {
		sources = append(sources, listingSource{peer: voter, answer: quorum.answers[voter.Key]})
	}
	l.shard.random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	slices.SortStableFunc(sources, func(a, b listingSource) int {
		return cmp.Or(cmp.Compare(b.answer.Page.Start, a.answer.Page.Start), compareRank(0, peer{AlwaysOn: a.AlwaysOn}, peer{AlwaysOn: b.AlwaysOn}))
	})
	return sources
}

// fetchPageInWindow exempts the pages of one name, which are small and must not queue behind listings.
func (l *listing) fetchPageInWindow(t *task, source listingSource) *wire.LogPage {
	if l.query.Subject != nil {
		return l.fetchPage(t, source)
	}
	window := &l.shard.client.pageWindow
	if !t.waitUntil(noDeadline, window.hasCapacity) {
		return nil
	}
	cost, startTime := estimatePageCost(source.answer.Log.Head.Count-source.answer.Page.Start), l.shard.now
	window.acquire(cost, startTime)
	page := l.fetchPage(t, source)
	window.release(cost, l.shard.now, l.shard.now-startTime, page != nil)
	return page
}

// fetchPage returns nil unless the page continues the log that counted in the quorum.
func (l *listing) fetchPage(t *task, source listingSource) *wire.LogPage {
	startTime := l.shard.now
	query := l.createQuery(l.query.MaxSize)
	// Logs that end at about the same time differ least, so the next listing repeats few statements.
	query.MaxEnd = source.answer.Log.Head.Count
	r := &round{targets: []peer{source.peer}, request: wire.ShardRequest{Log: query}}
	if !l.shard.runRound(t, r) {
		return nil
	}
	answer := r.answers[source.Key]
	if answer == nil || answer.Page == nil || answer.BootID != source.answer.BootID {
		l.query.MaxSize = minPageSize
		return nil
	}
	if page := answer.Page; page.End.Count <= page.Start && page.End.Count < source.answer.Log.Head.Count {
		return nil
	}
	if duration := l.shard.now - startTime; duration < targetPageDuration/2 {
		l.query.MaxSize = min(2*l.query.MaxSize, maxPageSize)
	} else if duration > targetPageDuration {
		l.query.MaxSize = max(l.query.MaxSize/2, minPageSize)
	}
	return answer.Page
}

// A cursor is the shard (1), a token (8) that is 0 after the last page, and prefixes: a count (4) and a digest (16).
const (
	cursorHeaderSize = 9
	cursorPrefixSize = 20
)

func (l *listing) encodeCursor(token uint64) []byte {
	cursor := binary.BigEndian.AppendUint64([]byte{l.shard.index}, token)
	for _, prefix := range l.listLatestPrefixes() {
		cursor = append(binary.BigEndian.AppendUint32(cursor, prefix.Count), prefix.Digest[:]...)
	}
	return cursor
}

// newListing accepts an empty cursor, which lists everything.
func newListing(shard *clientShard, query wire.LogQuery, cursor []byte) (l *listing, token uint64, err error) {
	query.MaxSize = minPageSize
	l = &listing{shard: shard, query: query, starts: make(map[uint32]bool), failed: make(map[identity.PublicKey]bool)}
	if len(cursor) == 0 {
		return l, 0, nil
	}
	size := len(cursor) - cursorHeaderSize
	if size < 0 || size%cursorPrefixSize != 0 || size > maxPrefixCount*cursorPrefixSize || cursor[0] != shard.index {
		return nil, 0, fmt.Errorf("%w: its %d bytes are no cursor of shard %d", ErrInvalidCursor, len(cursor), shard.index)
	}
	for encoded := range slices.Chunk(cursor[cursorHeaderSize:], cursorPrefixSize) {
		l.resumed = append(l.resumed, wire.LogPrefix{Count: binary.BigEndian.Uint32(encoded), Digest: [16]byte(encoded[4:])})
	}
	return l, binary.BigEndian.Uint64(cursor[1:]), nil
}

// duplicateFilter remembers 8 bytes of each statement that a listing has returned.
type duplicateFilter struct {
	seed maphash.Seed
	// sorted has the hashes from earlier sources, and recent those from the present one, which repeats none.
	sorted, recent []uint64
	source         identity.PublicKey
}

func newDuplicateFilter() duplicateFilter { return duplicateFilter{seed: maphash.MakeSeed()} }

func (f *duplicateFilter) selectNew(source identity.PublicKey, statements []wire.Statement) (selected [][]byte) {
	if source != f.source && len(statements) > 0 {
		f.sorted = append(f.sorted, f.recent...)
		slices.Sort(f.sorted)
		f.source, f.recent = source, nil
	}
	for _, statement := range statements {
		hash := maphash.Bytes(f.seed, statement.Data)
		if _, isDuplicate := slices.BinarySearch(f.sorted, hash); !isDuplicate {
			f.recent = append(f.recent, hash)
			selected = append(selected, statement.Data)
		}
	}
	return selected
}

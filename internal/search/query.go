package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// The default and the maximum of Query.Limit.
const (
	DefaultLimit = 50
	MaxLimit     = 1000
)

const (
	// maxQueryWordCount bounds the posting lists that a query reads.
	maxQueryWordCount = 64
	// maxBatchSize bounds the matches that are read at once while most are hidden.
	maxBatchSize = 4096
	// recentPollTimeout is how long a list of the latest works waits for the catalog.
	recentPollTimeout = time.Second
)

// ErrInvalidQuery reports a Query beyond the limits, or a malformed cursor.
var ErrInvalidQuery = errors.New("invalid search")

// Query selects a page of results.
type Query struct {
	// Text has the words that each result must have. An empty one selects all works, the latest first.
	Text string
	// Limit is the most results. Zero selects DefaultLimit.
	Limit int
	// After is the Next of the previous page.
	After string
}

// Result is a work or, if Path is set, one of its files. CID and Metadata are those of the work.
type Result struct {
	Publisher string `json:"publisher"`
	Name      string `json:"name"`
	Edition   uint64 `json:"edition"`
	Path      string `json:"path"`
	// PathBase64 is set if Path is not UTF-8.
	PathBase64  string           `json:"path_base64,omitempty"`
	CID         manifest.CID     `json:"cid"`
	Metadata    catalog.Metadata `json:"metadata"`
	Size        int64            `json:"size"`
	PublishedAt time.Time        `json:"published_at,omitzero"`
	// IsRevoked means that the work's key has been revoked, with no cutoff that voids it.
	IsRevoked bool `json:"revoked,omitempty"`
}

// NewResult returns the result for a work.
func NewResult(entry catalog.Entry) Result {
	return Result{
		Publisher: entry.Publisher, Name: entry.Name, Edition: entry.Edition, CID: entry.CID, Metadata: entry.Metadata,
		Size: entry.Size, PublishedAt: entry.PublishedAt, IsRevoked: entry.IsRevoked,
	}
}

// Page has results, the best first.
type Page struct {
	Results []Result `json:"results"`
	// Next is empty on the last page.
	Next string `json:"next,omitempty"`
	Gaps Gaps   `json:"incomplete,omitzero"`
}

// cursor is the position of a match.
type cursor struct {
	tier  tier
	rowID int64
}

func (c cursor) String() string { return fmt.Sprintf("%d.%s", c.tier, strconv.FormatInt(c.rowID, 36)) }

// parseCursor returns the start of firstTier for an empty text.
func parseCursor(text string, firstTier, lastTier tier) (cursor, error) {
	if text == "" {
		return cursor{tier: firstTier, rowID: -1}, nil
	}
	tierText, rowText, _ := strings.Cut(text, ".")
	number, tierErr := strconv.Atoi(tierText)
	rowID, rowErr := strconv.ParseInt(rowText, 36, 64)
	if tierErr != nil || rowErr != nil || tier(number) < firstTier || tier(number) > lastTier {
		return cursor{}, fmt.Errorf("%w: %.40q is not the cursor of an earlier page for these words", ErrInvalidQuery, text)
	}
	return cursor{tier: tier(number), rowID: rowID}, nil
}

// parsedQuery selects the matches of words after start, up to lastTier.
type parsedQuery struct {
	words    []string
	start    cursor
	lastTier tier
	limit    int
}

func (q Query) parse() (parsed parsedQuery, err error) {
	switch {
	case len(q.Text) > catalog.MaxSearchSize:
		return parsed, fmt.Errorf("%w: the text has %d bytes, and the limit is %d", ErrInvalidQuery, len(q.Text), catalog.MaxSearchSize)
	case !utf8.ValidString(q.Text):
		return parsed, fmt.Errorf("%w: the text %q is not UTF-8", ErrInvalidQuery, q.Text)
	case q.Limit < 0 || q.Limit > MaxLimit:
		return parsed, fmt.Errorf("%w: the limit is %d results, expected 1 to %d", ErrInvalidQuery, q.Limit, MaxLimit)
	}
	parsed = parsedQuery{words: listQueryWords(q.Text), lastTier: tierWorkPrefix, limit: cmp.Or(q.Limit, DefaultLimit)}
	firstTier := tierWorkTitle
	switch {
	case len(parsed.words) > maxQueryWordCount:
		return parsed, fmt.Errorf("%w: the text has %d words, and the limit is %d", ErrInvalidQuery, len(parsed.words), maxQueryWordCount)
	case strings.TrimSpace(q.Text) == "":
		firstTier = tierRecentWork
		parsed.lastTier = tierRecentWork
	case len(parsed.words) == 0: // Punctuation matches nothing.
		firstTier = parsed.lastTier + 1
	}
	parsed.start, err = parseCursor(q.After, firstTier, parsed.lastTier)
	return parsed, err
}

// Search first updates the index, unless that follows the catalog. The error wraps ErrIncomplete if the page has Gaps.
func (x *Index) Search(ctx context.Context, query Query, filter Filter) (page Page, err error) {
	parsed, err := query.parse()
	if err != nil {
		return page, err
	}
	if x.isFollowing.Load() {
		var timeout time.Duration
		if query.Text == "" || x.lastPoll.Load().startTime.IsZero() {
			timeout = recentPollTimeout
		}
		x.requestPoll(ctx, timeout)
	}
	run := func() (Page, error) {
		s := &searcher{index: x, session: x.database.startSession(), filter: filter, parsedQuery: parsed}
		if !x.isFollowing.Load() {
			if err := x.update(ctx); err != nil {
				return Page{}, err
			}
		}
		return s.run(ctx)
	}
	if page, err = run(); errors.Is(err, errDamaged) {
		page, err = run()
	}
	if err != nil || page.Gaps == (Gaps{}) {
		return page, err
	}
	if cause := x.lastPoll.Load().err; cause != nil {
		return page, fmt.Errorf("%w: %s: %w", ErrIncomplete, page.Gaps, cause)
	}
	return page, fmt.Errorf("%w: %s", ErrIncomplete, page.Gaps)
}

// searcher runs one query.
type searcher struct {
	index   *Index
	session session
	filter  Filter
	parsedQuery
	page Page
}

func (s *searcher) run(ctx context.Context) (Page, error) {
	timeout := s.filter.getTimeout()
	// The checks of matches have one timeout, after which the page ends early. The database has a second one.
	ctx, cancel := context.WithTimeoutCause(ctx, 2*timeout, fmt.Errorf("%w: the search took over %v", download.ErrTimeout, 2*timeout))
	defer cancel()
	checkCtx, cancelChecks := context.WithTimeout(ctx, timeout)
	defer cancelChecks()
	gapsBefore, err := s.index.findGaps(ctx, s.session)
	if err != nil {
		return Page{}, err
	}
	if !s.index.hasContact.Load() {
		return Page{Results: []Result{}, Gaps: Gaps{IsCatalogBehind: true}}, nil
	}
	revocations, err := s.index.config.ReadRevocations(ctx)
	if err != nil {
		return Page{}, err
	}
	reader, p, position := newMatchReader(revocations), &plan{words: s.words}, s.start
	s.page.Results = []Result{}
	for batchSize := s.limit + 1; position.tier <= s.lastTier && s.page.Next == ""; {
		var matches []match
		var rowIDs []int64
		err := s.session.read(ctx, func(tx transaction) (err error) {
			if rowIDs, err = p.listRowIDs(tx, position.tier, position.rowID, batchSize); err == nil {
				matches, err = reader.readMatches(tx, position.tier, rowIDs)
			}
			return err
		})
		if err != nil {
			return Page{}, err
		}
		if position.tier.isOfFiles() {
			matches = slices.DeleteFunc(matches, func(m match) bool { return p.classifyFile(m) != position.tier })
		}
		s.addResults(checkCtx, matches, position.tier)
		p.hiddenWorkIDs = reader.listHiddenWorks()
		if len(rowIDs) < batchSize {
			position = cursor{tier: position.tier + 1, rowID: -1}
			continue
		}
		position.rowID = rowIDs[len(rowIDs)-1]
		batchSize = min(2*batchSize, maxBatchSize)
		if checkCtx.Err() != nil && s.page.Next == "" {
			s.page.Next = position.String()
		}
	}
	gaps, err := s.index.findGaps(ctx, s.session)
	gaps = cmp.Or(gaps, gapsBefore)
	if s.lastTier == tierRecentWork {
		gaps = Gaps{IsCatalogBehind: gaps.IsCatalogBehind} // A list of works needs no files.
	}
	gaps.UncheckedCount = s.page.Gaps.UncheckedCount
	s.page.Gaps = gaps
	return s.page, err
}

// addResults sets the page's Next once an allowed match has no room.
func (s *searcher) addResults(ctx context.Context, matches []match, selected tier) {
	for len(matches) > 0 && s.page.Next == "" {
		batch := matches[:min(len(matches), max(s.limit+1-len(s.page.Results), checkConcurrency))]
		matches = matches[len(batch):]
		for index, verdict := range s.filter.checkMatches(ctx, batch) {
			switch {
			case verdict == VerdictBlocked:
			case len(s.page.Results) == s.limit:
				s.page.Next = cursor{tier: selected, rowID: batch[index].rowID - 1}.String()
				return
			case verdict == VerdictUnknown:
				s.page.Gaps.UncheckedCount++
			default:
				s.page.Results = append(s.page.Results, batch[index].buildResult())
			}
		}
	}
}

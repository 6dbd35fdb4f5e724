package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/survey"
)

const (
	// SampleFetchTimeout is the timeout of a resolver with which a sample reaches the chunks below lost manifests in time.
	SampleFetchTimeout                  = 5 * time.Second
	sampleListingTimeout, sampleTimeout = 15 * time.Second, 55 * time.Second

	// A sample draws from the entries of one random range of the catalog, which it widens from initialPrefixBits until that
	// has minPoolSize entries.
	initialPrefixBits, prefixBitsStep = 16, 4
	minPoolSize, maxPoolSize          = 256, 1 << 15
	// maxEntryWeight keeps an entry with a false size from supplying the whole sample.
	maxEntryWeight = 1 << 18
	// maxConcurrentFileChecks bounds the full checks of files that have a lost chunk.
	maxConcurrentFileChecks = 8
)

var errPoolFull = errors.New("the sample has enough entries")

// draw selects the chunk of entry that has the content byte at offset, or its root if that is negative.
type draw struct {
	entry  catalog.Entry
	offset int64
}

// sampler collects the result of one call of SampleCatalog.
type sampler struct {
	checker    *Checker
	fileChecks *semaphore.Weighted

	mutex   sync.Mutex // Guards the fields below.
	visited map[chunk.Key]bool
	sample  survey.CatalogSample
}

// SampleCatalog checks up to survey.ChunkSampleSize chunks of catalog entries, each about equally likely, within a minute.
// A manifest that cannot be read stands for the chunks below it. With an error, the sample has the entries that were listed.
func (c *Checker) SampleCatalog(ctx context.Context) (survey.CatalogSample, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	entries, listingErr := c.listEntryPool(ctx)
	s := &sampler{checker: c, fileChecks: semaphore.NewWeighted(maxConcurrentFileChecks), visited: make(map[chunk.Key]bool)}
	drawnEntries := make(map[catalog.Entry]bool)
	var checks sync.WaitGroup
	for _, drawn := range drawChunks(entries, survey.ChunkSampleSize, rand.Int64N) {
		drawnEntries[drawn.entry] = true
		checks.Go(func() { s.checkDraw(ctx, drawn) })
	}
	checks.Wait()
	s.sample.EntryCount = len(drawnEntries)
	slices.SortFunc(s.sample.LostFiles, func(a, b survey.LostFile) int {
		return cmp.Or(cmp.Compare(a.CID.String(), b.CID.String()), cmp.Compare(a.Path, b.Path))
	})
	s.sample.LostFiles = slices.Compact(s.sample.LostFiles)
	return s.sample, listingErr
}

func (c *Checker) listEntryPool(ctx context.Context) (pool []catalog.Entry, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, sampleListingTimeout, fmt.Errorf("%w: the listing took over %v", download.ErrTimeout, sampleListingTimeout))
	defer cancel()
	position := rand.Uint64()
	for bitCount := initialPrefixBits; bitCount >= 0 && len(pool) < minPoolSize && err == nil; bitCount -= prefixBitsStep {
		var listed []catalog.Entry
		err = c.visitEntries(ctx, keyspace.NewPrefix(position, bitCount), func(entries []catalog.Entry) error {
			listed = append(listed, slices.DeleteFunc(entries, func(entry catalog.Entry) bool { return entry.IsVoid })...)
			if len(listed) >= maxPoolSize {
				return errPoolFull
			}
			return nil
		})
		if len(listed) > len(pool) {
			pool = listed
		}
	}
	if errors.Is(err, errPoolFull) {
		return pool, nil
	}
	return pool, err
}

// drawChunks returns up to count distinct draws. An entry has one for its root, and one for each chunk's worth of its bytes.
func drawChunks(entries []catalog.Entry, count int, drawBelow func(int64) int64) (draws []draw) {
	starts := make([]int64, len(entries)+1)
	for index, entry := range entries {
		starts[index+1] = starts[index] + 1
		if entry.CID.IsManifest && entry.Size > 0 {
			starts[index+1] += min((entry.Size-1)/chunk.MaxSize+1, maxEntryWeight)
		}
	}
	slotCount, isDrawn := starts[len(entries)], make(map[int64]bool)
	for int64(len(draws)) < min(int64(count), slotCount) {
		slot := drawBelow(slotCount)
		if isDrawn[slot] {
			continue
		}
		isDrawn[slot] = true
		index := findInterval(starts, slot)
		drawn := draw{entry: entries[index], offset: -1}
		if partIndex := slot - starts[index] - 1; partIndex >= 0 {
			partSize := max(drawn.entry.Size/maxEntryWeight, chunk.MaxSize)
			drawn.offset = partIndex*partSize + drawBelow(min(partSize, drawn.entry.Size-partIndex*partSize))
		}
		draws = append(draws, drawn)
	}
	return draws
}

// findInterval returns the index of the last of the ascending starts that is at most value.
func findInterval(starts []int64, value int64) int {
	return sort.Search(len(starts), func(index int) bool { return starts[index] > value }) - 1
}

// findChunk returns the chunk of drawn, or the manifest above it that cannot be read, and the path of a file that needs it.
func (s *sampler) findChunk(ctx context.Context, drawn draw) (_ chunk.Key, path string) {
	link, scope, offset := manifest.Link{CID: drawn.entry.CID, Size: download.UnknownSize}, drawn.entry.CID, drawn.offset
	for depth := 0; offset >= 0 && link.CID.IsManifest && depth < 2*manifest.MaxDepth; depth++ {
		m, err := s.checker.Resolver.LoadManifest(ctx, link, scope)
		if err != nil || m.Totals.Size == 0 {
			break
		}
		offset %= m.Totals.Size // The entry's size is only its publisher's claim.
		index := findInterval(m.Offsets, offset)
		offset -= m.Offsets[index]
		switch {
		case len(m.Parts) > 0:
			link = m.Parts[index].Link
		case len(m.Pages) > 0:
			link, path = m.Pages[index].Link, m.Pages[index].First.Path()
		default:
			link, path = m.Entries[index].Content.Link, m.Entries[index].Path()
			if files.HasOwnScope(m.Entries[index].Content) {
				scope = link.CID
			}
		}
	}
	return link.CID.Key, path
}

func (s *sampler) checkDraw(ctx context.Context, drawn draw) {
	key, path := s.findChunk(ctx, drawn)
	if !s.visitChunk(key) {
		return
	}
	var sampled survey.SampledChunk
	if health, err := s.checker.Backend.CheckChunk(ctx, key); err == nil && ctx.Err() == nil {
		sampled = survey.NewSampledChunk(health)
	}
	isFileLost := sampled.IsLost && s.isFileLost(ctx, drawn.entry.CID, key, path)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sample.Chunks = append(s.sample.Chunks, sampled)
	if isFileLost {
		s.sample.LostFiles = append(s.sample.LostFiles, survey.LostFile{CID: drawn.entry.CID, Path: path})
	}
}

// visitChunk reports whether no other draw has selected key.
func (s *sampler) visitChunk(key chunk.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isNew := !s.visited[key]
	s.visited[key] = true
	return isNew
}

// isFileLost reports whether parity cannot replace lostKey, which the file at path needs. It is false for a file that is taken down.
func (s *sampler) isFileLost(ctx context.Context, root manifest.CID, lostKey chunk.Key, path string) bool {
	if lostKey == root.Key {
		blocked, err := s.checker.Resolver.GetBlocked(ctx)
		isBlocked := slices.ContainsFunc(blocked, files.NewWholeExtent(manifest.Link{CID: root, Size: download.UnknownSize}).Overlaps)
		return !isBlocked && cmp.Or(err, blocked.Err()) == nil && s.checker.isRootLost(ctx, root, true)
	}
	if s.fileChecks.Acquire(ctx, 1) != nil {
		return false
	}
	defer s.fileChecks.Release(1)
	result, err := s.checker.Check(ctx, root, CheckOptions{Path: path})
	return errors.Is(err, ErrLost) || result.LostFileCount > 0
}

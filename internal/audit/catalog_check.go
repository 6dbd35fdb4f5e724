package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// DefaultMinReplicas allows for the two replicas of each chunk that are on home nodes, which are often offline.
	DefaultMinReplicas = 3
	// MaxListedFilesAtRisk bounds [CatalogCheck.FilesAtRisk].
	MaxListedFilesAtRisk = 10_000

	concurrentEntryChecks = 8
)

// CatalogEntry names the embedded field of [FileAtRisk], which is public.
type CatalogEntry = catalog.Entry

// FileAtRisk is a file of a catalog entry. An empty Path is the entry's own chunk or file, or the manifests of its tree.
type FileAtRisk struct {
	CatalogEntry
	Path string `json:"path"`
	// PathBase64 is set if Path is not UTF-8.
	PathBase64 string `json:"path_base64,omitempty"`
	// LiveReplicas is the lowest count of any of its chunks.
	LiveReplicas int `json:"live_replicas"`
	// IsUnreadable means that it has lost more chunks than its parity can replace.
	IsUnreadable bool `json:"unreadable"`
}

// CatalogTotals counts what a check has covered. Content that several entries share counts for each.
type CatalogTotals struct {
	EntryCount int `json:"entry_count"`
	// BlockedEntryCount entries were left out because they are taken down as a whole, and
	// UnavailableEntryCount because no holder delivered the entry itself.
	BlockedEntryCount     int `json:"blocked_entry_count"`
	UnavailableEntryCount int `json:"unavailable_entry_count"`
	FileCount             int `json:"file_count"`
	AtRiskCount           int `json:"at_risk_count"`
	UnreadableCount       int `json:"unreadable_count"`
	// ChunkCounts has the number of chunks with 0 to 4, and with 5 or more, live replicas.
	ChunkCounts   [placement.ReplicaCount + 1]int `json:"chunks_by_live_replicas"`
	RepairedCount int                             `json:"repaired_count"`
	// AddedParitySize sums [CheckResult.AddedParitySize]. ParityErrorCount entries had a
	// [CheckResult.ParityErr], and ParityError is the first, with its CID.
	AddedParitySize  int64  `json:"added_parity_size"`
	ParityErrorCount int    `json:"parity_error_count"`
	ParityError      string `json:"parity_error,omitempty"`
}

// CatalogCheck is the progress and the result of [Checker.CheckCatalog]. The zero value starts a check,
// and one that was saved as JSON resumes it.
type CatalogCheck struct {
	CatalogTotals
	FilesAtRisk []FileAtRisk `json:"files_at_risk"`
	// UnresponsiveVoterCount and OfflineTableCount are as in catalog.IncompleteError.
	UnresponsiveVoterCount int  `json:"unresponsive_voter_count,omitempty"`
	OfflineTableCount      int  `json:"offline_table_count,omitempty"`
	IsComplete             bool `json:"complete"`
	// The entries before Position, a fraction of 2⁶⁴, have been checked, and so have those in Checked.
	Position uint64          `json:"position,string"`
	Checked  []catalog.Entry `json:"checked"`
}

// CatalogCheckOptions configures [Checker.CheckCatalog]. A resumed check needs the same ones.
type CatalogCheckOptions struct {
	Filter wire.CatalogFilter
	// MinReplicas is the number of live replicas below which a chunk puts its files at risk. Zero is [DefaultMinReplicas].
	MinReplicas int
	// Repair and Publisher are as in [CheckOptions].
	Repair    bool
	Publisher *identity.Publisher
	// OnProgress, if set, is called after each change of the check, which it may read. Its error ends the check.
	OnProgress func() error
}

// CheckCatalog implements lumen.Client.CheckCatalog.
func (c *Checker) CheckCatalog(ctx context.Context, check *CatalogCheck, options CatalogCheckOptions) error {
	if check.IsComplete {
		return check.getListingError()
	}
	k := &catalogChecker{checker: c, options: options, check: check}
	query := wire.CatalogQuery{First: check.Position, Last: math.MaxUint64, CatalogFilter: options.Filter}
	request := catalog.PageRequest{CatalogQuery: query, IncludeChunks: true}
	err := c.Catalog.VisitPages(ctx, request, func(page catalog.Page) error { return k.checkPage(ctx, page) })
	return cmp.Or(err, check.getListingError())
}

func (c *CatalogCheck) getListingError() error {
	if c.UnresponsiveVoterCount == 0 && c.OfflineTableCount == 0 {
		return nil
	}
	return &catalog.IncompleteError{Count: c.UnavailableEntryCount, UnresponsiveVoterCount: c.UnresponsiveVoterCount, OfflineTableCount: c.OfflineTableCount}
}

type catalogChecker struct {
	checker *Checker
	options CatalogCheckOptions
	mutex   sync.Mutex // Guards check.
	check   *CatalogCheck
}

func (k *catalogChecker) updateCheck(update func()) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	update()
	if k.options.OnProgress == nil {
		return nil
	}
	return k.options.OnProgress()
}

func (k *catalogChecker) checkPage(ctx context.Context, page catalog.Page) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentEntryChecks)
	for _, entry := range slices.DeleteFunc(page.Entries, func(entry catalog.Entry) bool { return entry.IsVoid || slices.Contains(k.check.Checked, entry) }) {
		group.Go(func() error {
			result, err := k.checkEntry(ctx, entry)
			if errors.Is(err, download.ErrTimeout) {
				result, err = k.checkEntry(ctx, entry) // One outage does not end a long check.
			}
			if err == nil {
				err = k.checkEntryChunk(ctx, page, result)
			}
			if err != nil {
				return err
			}
			return k.updateCheck(func() { k.check.addEntry(result) })
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return k.updateCheck(func() {
		k.check.UnresponsiveVoterCount = max(k.check.UnresponsiveVoterCount, page.UnresponsiveVoterCount)
		k.check.OfflineTableCount = max(k.check.OfflineTableCount, page.OfflineTableCount)
		k.check.UnavailableEntryCount += len(page.Unavailable)
		k.check.Checked = slices.DeleteFunc(k.check.Checked, func(entry catalog.Entry) bool { return !page.CanRecur(entry) })
		k.check.IsComplete = page.Last == math.MaxUint64
		k.check.Position = max(page.Last, page.Last+1)
	})
}

// entryCheck is the result for one entry.
type entryCheck struct {
	CheckResult
	entry       CatalogEntry
	isBlocked   bool
	chunkCounts [placement.ReplicaCount + 1]int
	filesAtRisk map[string]FileAtRisk
}

func (e *entryCheck) addRisk(path string, liveReplicas int, isUnreadable bool) {
	file, isListed := e.filesAtRisk[path]
	if isListed {
		liveReplicas = min(liveReplicas, file.LiveReplicas)
	}
	e.filesAtRisk[path] = FileAtRisk{
		CatalogEntry: e.entry, Path: path, PathBase64: manifest.EncodeNonUTF8Name(path), LiveReplicas: liveReplicas, IsUnreadable: isUnreadable || file.IsUnreadable,
	}
}

func (c *CatalogCheck) addEntry(result *entryCheck) {
	c.Checked = append(c.Checked, result.entry)
	c.EntryCount++
	if result.isBlocked {
		c.BlockedEntryCount++
	}
	c.FileCount += result.FileCount
	c.RepairedCount += result.RepairedCount
	c.AddedParitySize += result.AddedParitySize
	if result.ParityErr != nil {
		c.ParityErrorCount++
		c.ParityError = cmp.Or(c.ParityError, fmt.Sprintf("%s: %v", result.entry.CID, result.ParityErr))
	}
	for liveReplicas, count := range result.chunkCounts {
		c.ChunkCounts[liveReplicas] += count
	}
	for _, path := range slices.Sorted(maps.Keys(result.filesAtRisk)) {
		c.AtRiskCount++
		if result.filesAtRisk[path].IsUnreadable {
			c.UnreadableCount++
		}
		if len(c.FilesAtRisk) < MaxListedFilesAtRisk {
			c.FilesAtRisk = append(c.FilesAtRisk, result.filesAtRisk[path])
		}
	}
}

// checkEntry reports content as unreadable only on evidence. A timeout alone is none, since this client can cause it.
func (k *catalogChecker) checkEntry(ctx context.Context, entry catalog.Entry) (*entryCheck, error) {
	result := &entryCheck{entry: entry, filesAtRisk: make(map[string]FileAtRisk)}
	var isLost bool
	root, err := k.checker.Resolver.Stat(ctx, entry.CID, "")
	if k.options.Repair && k.checker.RepairDenylistedRoot(ctx, entry.CID, err) {
		root, err = k.checker.Resolver.Stat(ctx, entry.CID, "")
	}
	if err == nil {
		err = k.checkContent(ctx, root, result)
		isLost = errors.Is(err, download.ErrTimeout) && result.UnreadableFileCount > 0
	} else if errors.Is(err, download.ErrTimeout) {
		health, checkErr := k.checker.Backend.CheckChunk(ctx, entry.CID.Key)
		isLost = checkErr == nil && health.CountHolders(repair.Verified, repair.Unverified, repair.Busy) == 0
	}
	switch {
	case errors.Is(err, takedown.ErrBlocked):
		result.isBlocked = true
	case isLost || errors.Is(err, download.ErrNotFound) || errors.Is(err, manifest.ErrInvalid):
		result.addRisk("", 0, true)
	case err != nil:
		return nil, fmt.Errorf("check %s: %w", entry.CID, cmp.Or(context.Cause(ctx), err))
	}
	return result, nil
}

func (k *catalogChecker) checkContent(ctx context.Context, root files.Item, result *entryCheck) (err error) {
	weakChunks := make(map[chunk.Key]int)
	result.CheckResult, err = k.checker.checkItem(ctx, root, CheckOptions{
		Repair: k.options.Repair, Publisher: k.options.Publisher,
		OnChunk: func(health ChunkHealth) {
			result.chunkCounts[min(health.LiveReplicas, placement.ReplicaCount)]++
			if health.LiveReplicas < cmp.Or(k.options.MinReplicas, DefaultMinReplicas) {
				weakChunks[health.Key] = health.LiveReplicas
			}
		},
		OnFile: func(health FileHealth) {
			if health.Margin < 0 {
				result.addRisk(health.Path, 0, true)
			}
		},
	})
	if err == nil && len(weakChunks) > 0 {
		err = k.findWeakFiles(ctx, result, weakChunks)
	}
	return err
}

// checkEntryChunk covers the chunk that stores the entry, without which its content cannot be found.
func (k *catalogChecker) checkEntryChunk(ctx context.Context, page catalog.Page, result *entryCheck) error {
	index := slices.IndexFunc(page.Chunks, func(stored catalog.EntryChunk) bool { return stored.Entry == result.entry })
	if index < 0 {
		result.addRisk("", 0, false) // No table that lists the entry has a chunk for it.
		return nil
	}
	health, err := k.checker.CheckChunk(ctx, page.Chunks[index].Key, k.options.Repair)
	if err != nil {
		return err
	}
	result.chunkCounts[min(health.LiveReplicas, placement.ReplicaCount)]++
	if health.IsRepaired {
		result.RepairedCount++
	}
	if health.LiveReplicas < cmp.Or(k.options.MinReplicas, DefaultMinReplicas) {
		result.addRisk("", health.LiveReplicas, false)
	}
	return nil
}

// findWeakFiles attributes the chunks that are in no file, which are manifests, to the entry itself.
func (k *catalogChecker) findWeakFiles(ctx context.Context, result *entryCheck, weakChunks map[chunk.Key]int) error {
	root, err := k.checker.Resolver.Stat(ctx, result.entry.CID, "")
	if err != nil {
		return err
	}
	manifests := maps.Clone(weakChunks)
	for part, err := range k.checker.Resolver.WalkRanges(ctx, root) {
		if err != nil {
			return err
		}
		if liveReplicas, isWeak := weakChunks[part.Key]; isWeak {
			result.addRisk(part.Path, liveReplicas, false)
			delete(manifests, part.Key)
		}
	}
	for _, liveReplicas := range manifests {
		result.addRisk("", liveReplicas, false)
	}
	return nil
}

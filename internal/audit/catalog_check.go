package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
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
	// IsUnreadable means that it has lost more chunks than its parity can replace, and IsLost that it would stay
	// unreadable even if every offline holder returned.
	IsUnreadable bool `json:"unreadable"`
	IsLost       bool `json:"lost"`
}

// CatalogTotals counts what a check has covered. Content that several entries share counts for each.
type CatalogTotals struct {
	EntryCount int `json:"entry_count"`
	// BlockedEntryCount entries were left out because they are taken down as a whole.
	// UnavailableEntryCount entries are stored only by their voters, since their own chunks have no live replica.
	BlockedEntryCount     int `json:"blocked_entry_count"`
	UnavailableEntryCount int `json:"unavailable_entry_count"`
	// UncheckedEntryCount entries were skipped by a watch, after their checks had timed out.
	UncheckedEntryCount int `json:"unchecked_entry_count"`
	// WeakenedParityCount entries have [CheckResult.HasWeakenedParity].
	WeakenedParityCount int `json:"weakened_parity_count"`
	// Each of these is a part of the one before.
	FileCount       int `json:"file_count"`
	AtRiskCount     int `json:"at_risk_count"`
	UnreadableCount int `json:"unreadable_count"`
	LostCount       int `json:"lost_count"`
	// LostChunkCount is the part of ChunkCounts[0] for which [ChunkHealth.IsLost] is true.
	LostChunkCount int `json:"lost_chunk_count"`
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
	// FilesAtRisk has the lost files first, and then the other unreadable ones.
	FilesAtRisk []FileAtRisk `json:"files_at_risk"`
	// The complete check lacks entries of IncompleteShards. They did not answer or, with HasPlaceholders, wait for chunks.
	IncompleteShards []int `json:"incomplete_shards,omitempty"`
	HasPlaceholders  bool  `json:"has_placeholders,omitempty"`
	IsComplete       bool  `json:"complete"`
	// The entries that Cursor stands for have been checked, and so have those in Checked. FinishedFraction is their approximate share.
	Cursor           catalog.Cursor  `json:"cursor"`
	FinishedFraction float64         `json:"finished_fraction"`
	Checked          []catalog.Entry `json:"checked"`
}

// CatalogCheckOptions configures [Checker.CheckCatalog]. A resumed check needs the same ones.
type CatalogCheckOptions struct {
	Filter wire.CatalogFilter
	Part   CatalogPart
	// MinReplicas is the number of live replicas below which a chunk puts its files at risk. Zero is [DefaultMinReplicas].
	MinReplicas int
	// Repair and Publisher are as in [CheckOptions].
	Repair    bool
	Publisher *identity.Publisher
	// OnProgress, if set, is called after each change of the check, which it may read. Its error ends the check.
	OnProgress func() error
	// TemporaryDirectory has the record of the checked chunks, at about 100 bytes each. Empty is os.TempDir.
	TemporaryDirectory string

	// skipsTimeouts counts an entry whose check times out as unchecked, so that it cannot stall every pass of a watch.
	skipsTimeouts bool
}

// CheckCatalog implements lumen.Client.CheckCatalog.
func (c *Checker) CheckCatalog(ctx context.Context, check *CatalogCheck, options CatalogCheckOptions) error {
	return c.runWithMemo(options.TemporaryDirectory, func(pass *Checker) error { return pass.resumePass(ctx, check, options) })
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

// checkEntries adds to the check each of entries that it does not cover yet. checkOwnChunk completes the result of an entry.
func (k *catalogChecker) checkEntries(ctx context.Context, entries []catalog.Entry, checkOwnChunk func(context.Context, *entryCheck) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentEntryChecks)
	isCovered := func(entry catalog.Entry) bool { return entry.IsVoid || slices.Contains(k.check.Checked, entry) }
	for _, entry := range slices.DeleteFunc(slices.Clone(entries), isCovered) {
		group.Go(func() error {
			result, err := k.checkEntry(ctx, entry)
			if errors.Is(err, download.ErrTimeout) {
				result, err = k.checkEntry(ctx, entry) // One outage does not end a long check.
			}
			if errors.Is(err, download.ErrTimeout) && k.options.skipsTimeouts {
				result, err = k.newEntryCheck(entry), nil
				result.UncheckedEntryCount = 1
			}
			// This also fails if the checker's own link has caused the timeouts.
			if err == nil {
				err = checkOwnChunk(ctx, result)
			}
			if err != nil {
				return err
			}
			return k.updateCheck(func() { k.check.addEntry(result) })
		})
	}
	return group.Wait()
}

func (c *CatalogCheck) addEntry(result *entryCheck) {
	result.addOwnRisk()
	c.Checked = append(c.Checked, result.entry)
	c.EntryCount++
	c.BlockedEntryCount += result.BlockedEntryCount
	c.UnavailableEntryCount += result.UnavailableEntryCount
	c.UncheckedEntryCount += result.UncheckedEntryCount
	c.WeakenedParityCount += result.WeakenedParityCount
	c.FileCount += result.FileCount
	c.AtRiskCount += result.AtRiskCount
	c.UnreadableCount += result.UnreadableCount
	c.LostCount += result.LostCount
	c.LostChunkCount += result.LostChunkCount
	c.RepairedCount += result.RepairedCount
	c.AddedParitySize += result.AddedParitySize
	c.ParityErrorCount += result.ParityErrorCount
	c.ParityError = cmp.Or(c.ParityError, result.ParityError)
	for liveReplicas, count := range result.ChunkCounts {
		c.ChunkCounts[liveReplicas] += count
	}
	for _, file := range result.filesAtRisk {
		c.FilesAtRisk = insertFileAtRisk(c.FilesAtRisk, file)
	}
}

// insertFileAtRisk keeps listed in descending order of severity, and drops the mildest beyond MaxListedFilesAtRisk.
func insertFileAtRisk(listed []FileAtRisk, file FileAtRisk) []FileAtRisk {
	index := sort.Search(len(listed), func(index int) bool { return listed[index].getSeverity() < file.getSeverity() })
	listed = slices.Insert(listed, index, file)
	return listed[:min(len(listed), MaxListedFilesAtRisk)]
}

func (f FileAtRisk) getSeverity() int {
	switch {
	case f.IsLost:
		return 2
	case f.IsUnreadable:
		return 1
	}
	return 0
}

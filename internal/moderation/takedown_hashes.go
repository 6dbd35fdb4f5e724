package moderation

import (
	"context"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	// maxHashedFiles bounds what content hashes add to a statement, to 240 kB. Every node keeps that for good.
	maxHashedFiles = 10_000
	// hashConcurrency is the number of packs that are read at once.
	hashConcurrency = 16
)

// addPackedFile ignores a file that has chunks of its own, whose keys identify its content already.
func (p *TakedownPlan) addPackedFile(lastPart files.FileRange) {
	if size := lastPart.End - lastPart.Start; int64(size) < lastPart.FileSize || size == lastPart.ChunkSize {
		return
	}
	p.UnhashedCount++
	if len(p.packedFiles) < maxHashedFiles {
		p.packedFiles = append(p.packedFiles, lastPart)
	}
}

// AllowCopies removes the content hashes from p, so that it covers its small files only in their present packs.
func (p *TakedownPlan) AllowCopies() {
	p.HashedCount, p.UnhashedCount = 0, p.UnhashedCount+p.HashedCount
	p.setRanges(p.baseRanges)
}

// hashPackedFiles returns, for each packed file of plan, the chunk that the file is outside a tree. An uploader can compute
// that key, whereas the key of a pack depends on the neighboring files. It skips the files that do not arrive within the
// resolver's timeout, because no unavailable pack may prevent a takedown.
func (c *Client) hashPackedFiles(ctx context.Context, plan *TakedownPlan) (hashed takedown.Ranges) {
	maxHashCount := max(takedown.MaxRangeCount-plan.RangeCount, 0)
	packedFiles := plan.packedFiles[:min(len(plan.packedFiles), maxHashCount)]
	plan.packedFiles = nil
	if len(packedFiles) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Resolver.GetTimeout())
	defer cancel()
	blocked, err := c.Resolver.GetBlocked(ctx)
	if err != nil {
		return nil
	}
	var readableFiles, blockedFiles []files.FileRange
	for _, part := range packedFiles {
		if blocked.Overlaps(part.Key, part.Start, part.End) {
			blockedFiles = append(blockedFiles, part)
		} else {
			readableFiles = append(readableFiles, part)
		}
	}
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(hashConcurrency)
	for _, run := range groupAdjacentFiles(readableFiles) {
		reads.Go(func() error {
			data, err := c.Resolver.ReadRanges(ctx, run)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, part := range run {
				if content := data[:part.FileSize]; !isMetadataChunk(content) {
					hashed = append(hashed, takedown.NewRange(chunk.Sum(content), 0, len(content)))
				}
				data = data[part.FileSize:]
			}
			return nil
		})
	}
	_ = reads.Wait() // UnhashedCount reports the failures.
	inherited, inheritedCount := c.findInheritedHashes(ctx, plan, blockedFiles)
	plan.HashedCount = len(hashed) + inheritedCount
	plan.UnhashedCount -= plan.HashedCount
	return append(hashed, inherited[:min(len(inherited), maxHashCount-len(hashed))]...)
}

// isMetadataChunk reports whether content has the format of a manifest, a parity list or the chunk of a catalog entry.
// Its hash could then block that chunk of another tree, which FindAffectedEntries would not report.
func isMetadataChunk(content []byte) bool {
	_, err := manifest.Decode(content)
	return err == nil || parity.HasListHeader(content) || catalog.HasEntryFormat(content)
}

// findInheritedHashes returns the content hashes that takedowns of paths below plan.Path have for blockedFiles, which no holder
// serves, and the number of those files. It ignores all other takedowns, whose hashes can be of files that plan does not cover.
func (c *Client) findInheritedHashes(ctx context.Context, plan *TakedownPlan, blockedFiles []files.FileRange) (inherited takedown.Ranges, fileCount int) {
	// Only the size of a hash tells which files it can belong to.
	hashedSizesByPath := make(map[string]map[int64]bool)
	for _, part := range blockedFiles {
		for _, subjectPath := range listPathsBelow(plan.resolvedPath, part.Path) {
			if hashedSizesByPath[subjectPath] == nil {
				active, err := c.Backend.PublishTakedowns(ctx, newTakedownSubject(plan.CID, subjectPath), nil)
				if err != nil {
					return inherited, fileCount // UnhashedCount reports the others.
				}
				hashedSizesByPath[subjectPath] = make(map[int64]bool)
				for _, next := range active.Ranges {
					if !plan.baseRanges.HasChunk(next.Chunk) {
						inherited = append(inherited, next)
						hashedSizesByPath[subjectPath][int64(next.End)] = true
					}
				}
			}
			if hashedSizesByPath[subjectPath][part.FileSize] {
				fileCount++
				break
			}
		}
	}
	return inherited, fileCount
}

// listPathsBelow returns filePath and those of its ancestors that are below directory, the shortest first.
func listPathsBelow(directory, filePath string) (paths []string) {
	for ; len(filePath) > len(directory) && filePath != "."; filePath = path.Dir(filePath) {
		paths = append(paths, filePath)
	}
	slices.Reverse(paths)
	return paths
}

// groupAdjacentFiles returns the runs of parts that are contiguous in one pack.
func groupAdjacentFiles(parts []files.FileRange) (runs [][]files.FileRange) {
	type packOffset struct {
		key    chunk.Key
		offset int
	}
	runIndexesByEnd := make(map[packOffset]int)
	for _, part := range parts {
		index, isAdjacent := runIndexesByEnd[packOffset{part.Key, part.Start}]
		if !isAdjacent {
			index, runs = len(runs), append(runs, nil)
		}
		delete(runIndexesByEnd, packOffset{part.Key, part.Start})
		runIndexesByEnd[packOffset{part.Key, part.End}] = index
		runs[index] = append(runs[index], part)
	}
	return runs
}

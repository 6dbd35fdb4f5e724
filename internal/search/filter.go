package search

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// checkConcurrency is the number of matches whose manifests are fetched at once.
const checkConcurrency = 64

// Filter hides what a reader would be refused.
type Filter struct {
	// Resolver knows the takedowns, and the bytes of a denylist.
	Resolver *files.Resolver
	// IsDenied, if set, hides a path of a CID or of a name.
	IsDenied func(catalog.Reference) bool
	// Timeout limits the checks of one page. Zero selects that of Resolver.
	Timeout time.Duration
}

// Verdict says whether content may be shown.
type Verdict int

// VerdictUnknown follows a failed fetch of the takedowns or of a manifest.
const (
	VerdictUnknown Verdict = iota
	VerdictAllowed
	VerdictBlocked
)

func (f Filter) getTimeout() time.Duration { return cmp.Or(f.Timeout, f.Resolver.GetTimeout()) }

// CheckEntries returns a verdict for each of entries.
func (f Filter) CheckEntries(ctx context.Context, entries []catalog.Entry) []Verdict {
	ctx, cancel := context.WithTimeout(ctx, f.getTimeout())
	defer cancel()
	matches := make([]match, len(entries))
	for index, entry := range entries {
		matches[index].work = &matchedWork{Entry: entry}
		matches[index].work.isHidden.Store(entry.IsVoid)
	}
	return f.checkMatches(ctx, matches)
}

// CheckFiles returns a verdict for each of entries, which are in the tree of work.
func (f Filter) CheckFiles(ctx context.Context, work catalog.Entry, entries []manifest.Entry) []Verdict {
	ctx, cancel := context.WithTimeout(ctx, f.getTimeout())
	defer cancel()
	matches, matched := make([]match, len(entries)), &matchedWork{Entry: work}
	for index, entry := range entries {
		matches[index] = match{work: matched, file: entry}
	}
	return f.checkMatches(ctx, matches)
}

func (f Filter) checkMatches(ctx context.Context, matches []match) []Verdict {
	if len(matches) == 0 {
		return nil
	}
	verdicts := make([]Verdict, len(matches))
	blocked, err := f.Resolver.GetBlocked(ctx)
	if err != nil {
		return verdicts
	}
	var checks errgroup.Group
	checks.SetLimit(checkConcurrency)
	for index, m := range matches {
		checks.Go(func() error {
			switch err := f.checkMatch(ctx, m, blocked); {
			case err == nil:
				verdicts[index] = VerdictAllowed
			case errors.Is(err, takedown.ErrBlocked), errors.Is(err, manifest.ErrInvalid):
				verdicts[index] = VerdictBlocked
			}
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	return verdicts
}

// checkMatch fetches a manifest only for a file of several chunks, and only if anything is blocked.
func (f Filter) checkMatch(ctx context.Context, m match, blocked files.Blocklist) error {
	root := m.work.CID
	if m.work.isHidden.Load() || f.isDenied(m.work.Entry, "") || blocked.Overlaps(root.Key, 0, chunk.MaxSize) {
		m.work.isHidden.Store(true)
		return takedown.ErrBlocked
	}
	if m.file.Name != "" && f.isDenied(m.work.Entry, m.file.Path()) {
		return takedown.ErrBlocked
	}
	if err := blocked.Err(); err != nil || len(blocked) == 0 {
		return err
	}
	if m.file.Name != "" && m.file.Content.Size == 0 {
		return checkEmptyFile(m.work.Entry, m.file.Path(), blocked)
	}
	if m.file.Name != "" {
		return f.Resolver.CheckAllowed(ctx, files.Item{Entry: m.file, Root: manifest.Link{CID: root}, Totals: manifest.Totals{Size: m.work.Size}})
	}
	if !root.IsManifest || m.work.isTree {
		return nil
	}
	top, err := f.Resolver.Stat(ctx, root, "")
	if err != nil || top.IsDirectory() {
		return err
	}
	return f.Resolver.CheckAllowed(ctx, top)
}

// checkEmptyFile returns takedown.ErrBlocked if a takedown names filePath or a directory above it, in any edition of work.
func checkEmptyFile(work catalog.Entry, filePath string, blocked files.Blocklist) error {
	var keys []chunk.Key
	for ; filePath != ""; filePath = manifest.NewPosition(filePath).Directory {
		keys = append(keys, takedown.DeriveEmptyFilesKey(work.CID.String(), filePath))
		if work.Name != "" {
			keys = append(keys, takedown.DeriveEmptyFilesKey(catalog.Fold(work.Publisher+"/"+work.Name), filePath))
		}
	}
	blocked.LoadChunks(keys...)
	if slices.ContainsFunc(keys, func(key chunk.Key) bool { return blocked.Overlaps(key, 0, 1) }) {
		return takedown.ErrBlocked
	}
	return blocked.Err()
}

func (f Filter) isDenied(entry catalog.Entry, filePath string) bool {
	if f.IsDenied == nil {
		return false
	}
	return f.IsDenied(catalog.Reference{CID: entry.CID, Path: filePath}) ||
		entry.Name != "" && f.IsDenied(catalog.Reference{Publisher: entry.Publisher, Name: entry.Name, Path: filePath})
}

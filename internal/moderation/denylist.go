package moderation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	// denylistReloadInterval is how often the file is read.
	denylistReloadInterval = 2 * time.Second
	// denylistStartTimeout is how long a gateway waits for its first lookups while none of them makes progress.
	denylistStartTimeout = 5 * time.Second
)

// Denylist is content that one operator does not serve. Its file has a text for link.Parse on each line, and
// # starts a comment. A name stands for all of its editions. Changes of the file apply within seconds.
type Denylist struct {
	path     string
	client   *Client
	resolver *files.Resolver
	logger   *slog.Logger
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	// retryPool runs the lookups that have failed, and editionPool the periodic ones of names.
	retryPool, editionPool lookupPool
	// loaded is closed once each line of the first version of the file has had an attempt, or all have stalled.
	loaded           chan struct{}
	unattemptedCount atomic.Int64
	progress         chan struct{}
	// unresolvedCount is the number of lookups that have neither succeeded nor run for denylistResolutionTimeout.
	unresolvedCount atomic.Int64

	mutex sync.Mutex
	lines map[catalog.Reference]*denylistLine
	// merged is the union of the lines, or nil after a change.
	merged atomic.Pointer[mergedDenylist]
}

type denylistLine struct {
	// roots has the line's CID, or the known editions of its name.
	roots  []manifest.CID
	ranges []takedown.Range
	// bounds has a superset of the result of each unfinished lookup whose root has been taken down.
	bounds map[*rangeLookup]takedown.Ranges
	cancel context.CancelFunc
	// unresolvedCount is the line's part of Denylist.unresolvedCount.
	unresolvedCount atomic.Int64
}

// mergedDenylist is immutable.
type mergedDenylist struct {
	// content has the bytes of files. all adds the root manifests of the lines without a path.
	content, all takedown.Ranges
	// bounds has those of every line.
	bounds []takedown.Ranges
	// references has the result of normalizeReference for each line and edition.
	references map[catalog.Reference]bool
}

// OpenDenylist implements lumen.Client.OpenDenylist.
func (c *Client) OpenDenylist(path string, logger *slog.Logger) (*Denylist, error) {
	lines, err := readDenylist(path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	d := &Denylist{
		path: path, client: c, resolver: c.newUnblockedResolver(), logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), cancel: cancel,
		retryPool: newLookupPool(), editionPool: newLookupPool(), loaded: make(chan struct{}), progress: make(chan struct{}, 1),
		lines: make(map[catalog.Reference]*denylistLine),
	}
	d.updateLines(ctx, d.selectReadings(lines))
	d.workers.Go(d.waitForFirstAttempts)
	d.workers.Go(func() { d.watchFile(ctx, lines) })
	return d, nil
}

func (d *Denylist) waitForFirstAttempts() {
	defer close(d.loaded)
	for d.unattemptedCount.Load() > 0 {
		select {
		case <-d.progress:
		case <-time.After(denylistStartTimeout):
			return
		}
	}
}

// Close stops following the file. What the list has denied stays denied.
func (d *Denylist) Close() {
	d.cancel()
	d.workers.Wait()
}

func (d *Denylist) watchFile(ctx context.Context, previous map[string]fileLine) {
	var lastFailure string
	var unmatched map[string]bool
	for rpc.Sleep(ctx, denylistReloadInterval) {
		lines, err := readDenylist(d.path)
		if err != nil {
			maps.Copy(previous, lines)
			lines = previous
			if err.Error() != lastFailure {
				d.logger.Error("the denylist is invalid; its valid lines apply in addition to the previous ones", "error", err)
			}
		}
		// A line ends after two reads without it, because one can see a file that is being rewritten.
		maps.Copy(previous, lines)
		d.updateLines(ctx, d.selectReadings(previous))
		unmatched = d.logUnmatchedLines(lines, unmatched)
		previous = lines
		lastFailure = fmt.Sprint(err)
	}
}

// selectReadings returns each line's readings up to the first that has matched content, or all while none has.
func (d *Denylist) selectReadings(lines map[string]fileLine) map[catalog.Reference]bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	references := make(map[catalog.Reference]bool)
	for _, line := range lines {
		for _, reading := range line.readings {
			references[reading] = true
			if d.hasMatchLocked(reading) {
				break
			}
		}
	}
	return references
}

func (d *Denylist) hasMatchLocked(reference catalog.Reference) bool {
	line := d.lines[reference]
	return line != nil && (len(line.ranges) > 0 || reference.Path == "" && len(line.roots) > 0)
}

// logUnmatchedLines returns the lines whose lookups have found nothing, and logs those that previous lacks.
func (d *Denylist) logUnmatchedLines(lines map[string]fileLine, previous map[string]bool) map[string]bool {
	mayMatch := func(reading catalog.Reference) bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		line := d.lines[reading]
		return line == nil || d.hasMatchLocked(reading) || line.unresolvedCount.Load() > 0 || len(line.bounds) > 0
	}
	unmatched := make(map[string]bool)
	for text, line := range lines {
		unmatched[text] = previous[text] || !slices.ContainsFunc(line.readings, mayMatch)
		if unmatched[text] && !previous[text] {
			d.logger.Error("a line of the denylist matches no content", "line", line.number, "text", text)
		}
	}
	return unmatched
}

// updateLines starts a lookup for each new line.
func (d *Denylist) updateLines(ctx context.Context, references map[catalog.Reference]bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.lines, func(reference catalog.Reference, line *denylistLine) bool {
		if !references[reference] {
			line.cancel()
			d.merged.Store(nil)
		}
		return !references[reference]
	})
	pool := newLookupPool()
	for reference := range references {
		if d.lines[reference] != nil {
			continue
		}
		lineCtx, cancel := context.WithCancel(ctx)
		l := &lineLookup{Denylist: d, reference: reference, line: &denylistLine{cancel: cancel, bounds: make(map[*rangeLookup]takedown.Ranges)}, firstPool: pool}
		d.lines[reference] = l.line
		d.merged.Store(nil)
		if reference.Name != "" {
			l.startLookup(func(markAttempted func(error)) { l.denyEditions(lineCtx, markAttempted) })
			continue
		}
		l.line.roots = []manifest.CID{reference.CID}
		if reference.CID.IsManifest || reference.Path != "" {
			l.startLookup(func(markAttempted func(error)) { l.denyContent(lineCtx, reference.CID, markAttempted) })
		}
	}
}

func (d *Denylist) addRoot(line *denylistLine, root manifest.CID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	line.roots = append(line.roots, root)
	d.merged.Store(nil)
}

func (d *Denylist) addRanges(line *denylistLine, ranges takedown.Ranges) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	line.ranges = append(line.ranges, ranges...)
	d.merged.Store(nil)
}

// setBound removes the bound of owner if bound is nil.
func (d *Denylist) setBound(line *denylistLine, owner *rangeLookup, bound takedown.Ranges) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	line.bounds[owner] = bound
	if bound == nil {
		delete(line.bounds, owner)
	}
	d.merged.Store(nil)
}

func (d *Denylist) getMerged() *mergedDenylist {
	if merged := d.merged.Load(); merged != nil {
		return merged
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if merged := d.merged.Load(); merged != nil {
		return merged
	}
	merged := &mergedDenylist{references: make(map[catalog.Reference]bool)}
	var content, manifests []takedown.Range
	for reference, line := range d.lines {
		reference = normalizeReference(reference)
		merged.references[reference] = true
		content = append(content, line.ranges...)
		merged.bounds = slices.AppendSeq(merged.bounds, maps.Values(line.bounds))
		for _, root := range line.roots {
			merged.references[catalog.Reference{CID: root, Path: reference.Path}] = true
			switch whole := takedown.NewRange(root.Key, 0, chunk.MaxSize); {
			case reference.Path != "":
			case root.IsManifest:
				manifests = append(manifests, whole)
			default:
				content = append(content, whole)
			}
		}
	}
	merged.content = takedown.NewRanges(content)
	merged.all = takedown.NewRanges(append(manifests, merged.content...))
	d.merged.Store(merged)
	return merged
}

func (d *Denylist) getRanges() takedown.Ranges { return d.getMerged().all }

// normalizeReference returns a form that is equal for every spelling of reference.
func normalizeReference(reference catalog.Reference) catalog.Reference {
	reference.Publisher = catalog.Fold(reference.Publisher)
	reference.Name = catalog.Fold(reference.Name)
	reference.Path = path.Clean("/" + reference.Path)[1:]
	return reference
}

// coversReference reports whether a line names reference or a directory above it. That needs no lookup.
func (d *Denylist) coversReference(reference catalog.Reference) bool {
	references := d.getMerged().references
	for reference = normalizeReference(reference); !references[reference]; {
		if reference.Path == "" {
			return false
		}
		reference.Path = reference.Path[:max(strings.LastIndex(reference.Path, "/"), 0)]
	}
	return true
}

// ApplyDenylist makes local refuse to serve the files of denylist, but not their manifests.
func ApplyDenylist(local *node.Node, denylist *Denylist) {
	local.SetDenylistPending(func() bool { return denylist.unresolvedCount.Load() > 0 })
	local.SetDenylistBounds(func() []takedown.Ranges { return denylist.getMerged().bounds })
	local.SetDenylist(func() takedown.Ranges { return denylist.getMerged().content })
}

// denyingBackend adds a denylist to the network's takedowns.
type denyingBackend struct {
	Backend
	denylist *Denylist
}

func (b denyingBackend) GetBlocked(ctx context.Context, keys ...chunk.Key) ([]takedown.Ranges, error) {
	if err := b.denylist.waitUntilLoaded(ctx); err != nil {
		return nil, err
	}
	blocked, err := b.Backend.GetBlocked(ctx, keys...)
	return append(slices.Clip(blocked), b.denylist.getRanges()), err
}

// waitUntilLoaded waits only briefly, as files.BlocklistSource requires.
func (d *Denylist) waitUntilLoaded(ctx context.Context) error {
	select {
	case <-d.loaded:
		return nil
	default:
	}
	select {
	case <-d.loaded:
		return nil
	case <-time.After(time.Second):
		return fmt.Errorf("%w: the lines of the denylist are still being looked up", download.ErrTimeout)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ApplyGatewayDenylist makes the gateway of config refuse the content of denylist, as it does takedowns.
func (c *Client) ApplyGatewayDenylist(config *gateway.Config, denylist *Denylist) {
	config.Resolver = c.Memory.NewResolver(denyingBackend{Backend: c.Backend, denylist: denylist}, c.Timeout)
	config.IsDenied = denylist.coversReference
}

package lumen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	// denylistReloadInterval is how often the file is read.
	denylistReloadInterval = 5 * time.Second
	// The delay before the manifests of a line are fetched again doubles up to maxDenylistRetryDelay.
	maxDenylistRetryDelay = time.Hour
	denylistConcurrency   = 16
	// denylistEditionInterval is how often the catalog is searched for new editions of a denied name.
	denylistEditionInterval = time.Minute
)

// Denylist is content that one operator does not serve. Its file has one [Reference] on each line, and
// # starts a comment line. A name stands for all of its editions. Changes of the file apply within seconds.
type Denylist struct {
	path     string
	client   *Client
	resolver *files.Resolver
	logger   *slog.Logger
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	lookups  *semaphore.Weighted
	// loaded is closed once the first version of the file has been looked up, with or without success.
	loaded chan struct{}

	mutex sync.Mutex
	lines map[Reference]*denylistLine
	// merged is the union of the lines, or nil after a change.
	merged atomic.Pointer[takedown.Ranges]
}

type denylistLine struct {
	ranges takedown.Ranges
	cancel context.CancelFunc
}

// OpenDenylist reads the file at path, and looks up its content in the background until Close.
// logger, which may be nil, receives the lines that cannot be looked up, and invalid changes.
func (c *Client) OpenDenylist(path string, logger *slog.Logger) (*Denylist, error) {
	references, err := readDenylist(path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	d := &Denylist{
		path: path, client: c, resolver: c.newUnblockedResolver(), logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), cancel: cancel,
		lookups: semaphore.NewWeighted(denylistConcurrency), loaded: make(chan struct{}), lines: make(map[Reference]*denylistLine),
	}
	firstAttempts := d.updateLines(ctx, references)
	d.workers.Go(func() {
		firstAttempts.Wait()
		close(d.loaded)
	})
	d.workers.Go(func() { d.watchFile(ctx, references) })
	return d, nil
}

// Close stops following the file. What the list has denied stays denied.
func (d *Denylist) Close() {
	d.cancel()
	d.workers.Wait()
}

// readDenylist returns the valid lines, and the error of the first invalid one.
func readDenylist(path string) (references map[Reference]bool, firstErr error) {
	references = make(map[Reference]bool)
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return references, fmt.Errorf("read the denylist: %w", err)
	}
	for index, line := range strings.Split(string(text), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		if reference, err := ParseReference(strings.TrimPrefix(line, "/lumen/")); err == nil {
			references[reference] = true
		} else if firstErr == nil {
			firstErr = fmt.Errorf("denylist %s, line %d: %w", path, index+1, err)
		}
	}
	return references, firstErr
}

func (d *Denylist) watchFile(ctx context.Context, previous map[Reference]bool) {
	var lastFailure string
	for rpc.Sleep(ctx, denylistReloadInterval) {
		references, err := readDenylist(d.path)
		if err != nil {
			maps.Copy(references, previous)
			if err.Error() != lastFailure {
				d.logger.Error("the denylist is invalid; its valid lines apply in addition to the previous ones", "error", err)
			}
		}
		d.updateLines(ctx, references)
		previous = references
		lastFailure = fmt.Sprint(err)
	}
}

// updateLines starts a lookup for each new line.
func (d *Denylist) updateLines(ctx context.Context, references map[Reference]bool) (firstAttempts *sync.WaitGroup) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	firstAttempts = new(sync.WaitGroup)
	maps.DeleteFunc(d.lines, func(reference Reference, line *denylistLine) bool {
		if !references[reference] {
			line.cancel()
			d.merged.Store(nil)
		}
		return !references[reference]
	})
	for reference := range references {
		if d.lines[reference] != nil {
			continue
		}
		lineCtx, cancel := context.WithCancel(ctx)
		line := &denylistLine{cancel: cancel}
		d.lines[reference] = line
		d.merged.Store(nil)
		if reference.Name == "" && reference.Path == "" {
			line.ranges = takedown.Ranges{takedown.NewRange(reference.CID.Key, 0, MaxChunkSize)}
		}
		if reference.Name != "" || reference.CID.IsManifest || reference.Path != "" {
			firstAttempts.Add(1)
			d.workers.Go(func() { d.lookUpLine(lineCtx, reference, line, sync.OnceFunc(firstAttempts.Done)) })
		}
	}
	return firstAttempts
}

func (d *Denylist) lookUpLine(ctx context.Context, reference Reference, line *denylistLine, markAttempted func()) {
	defer markAttempted()
	deniedEditions := make(map[CID]bool)
	for delay := denylistReloadInterval; d.lookups.Acquire(ctx, 1) == nil; delay = min(2*delay, maxDenylistRetryDelay) {
		var err error
		if reference.Name == "" {
			err = d.denyContent(ctx, line, reference.CID, reference.Path)
		} else {
			err = d.denyEditions(ctx, line, reference, deniedEditions)
			delay = min(delay, denylistEditionInterval)
		}
		d.lookups.Release(1)
		if err == nil && reference.Name == "" {
			return
		}
		if err != nil && ctx.Err() == nil {
			d.logger.Error("cannot list the chunks of a line of the denylist", "retry_after", delay, "error", err)
		}
		markAttempted()
		rpc.Sleep(ctx, delay)
	}
}

func (d *Denylist) denyContent(ctx context.Context, line *denylistLine, cid CID, contentPath string) error {
	ranges, err := listRanges(ctx, d.resolver, cid, contentPath, func(files.FileRange) {})
	if err != nil {
		return fmt.Errorf("path %q of %s: %w", contentPath, cid, err)
	}
	d.addRanges(line, ranges)
	return nil
}

// denyEditions denies the editions of a name that are not in deniedEditions yet, and adds them to it.
func (d *Denylist) denyEditions(ctx context.Context, line *denylistLine, reference Reference, deniedEditions map[CID]bool) (firstErr error) {
	for entry, err := range d.client.ListCatalog(ctx, CatalogFilter{Publisher: reference.Publisher, Name: reference.Name}) {
		if err == nil && !deniedEditions[entry.CID] {
			err = d.denyContent(ctx, line, entry.CID, reference.Path)
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			deniedEditions[entry.CID] = true
		} else if firstErr == nil {
			firstErr = err
		}
	}
	if firstErr == nil && len(line.ranges) == 0 {
		return fmt.Errorf("no edition of %s/%s has bytes at the path %q", reference.Publisher, reference.Name, reference.Path)
	}
	return firstErr
}

func (d *Denylist) addRanges(line *denylistLine, ranges takedown.Ranges) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	line.ranges = takedown.NewRanges(slices.Concat(line.ranges, ranges))
	d.merged.Store(nil)
}

func (d *Denylist) getRanges() takedown.Ranges {
	if merged := d.merged.Load(); merged != nil {
		return *merged
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var all []takedown.Range
	for _, line := range d.lines {
		all = append(all, line.ranges...)
	}
	merged := takedown.NewRanges(all)
	d.merged.Store(&merged)
	return merged
}

// SetDenylist makes the node refuse to serve the content of denylist to other nodes and readers.
func (n *Node) SetDenylist(denylist *Denylist) { n.node.SetDenylist(denylist.getRanges) }

// denyingBackend adds a denylist to the network's takedowns.
type denyingBackend struct {
	backend
	denylist *Denylist
}

func (b denyingBackend) GetBlocked(ctx context.Context) ([]takedown.Ranges, error) {
	select {
	case <-b.denylist.loaded:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	blocked, err := b.backend.GetBlocked(ctx)
	return append(slices.Clip(blocked), b.denylist.getRanges()), err
}

func (c *Client) getGatewayResolver(denylist *Denylist) *files.Resolver {
	if denylist == nil {
		return c.resolver
	}
	return c.memory.NewResolver(denyingBackend{backend: c.backend, denylist: denylist}, c.timeout)
}

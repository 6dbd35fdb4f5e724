package lumen

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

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
)

// Denylist is content that one operator does not serve. Its file has one CID or CID/PATH on each
// line, and # starts a comment line. Changes of the file apply within seconds.
type Denylist struct {
	path     string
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
		path: path, resolver: c.newUnblockedResolver(), logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), cancel: cancel,
		lookups: semaphore.NewWeighted(denylistConcurrency), loaded: make(chan struct{}), lines: make(map[Reference]*denylistLine),
	}
	firstAttempts := d.updateLines(ctx, references)
	d.workers.Go(func() {
		firstAttempts.Wait()
		close(d.loaded)
	})
	d.workers.Go(func() { d.watchFile(ctx) })
	return d, nil
}

// Close stops following the file. What the list has denied stays denied.
func (d *Denylist) Close() {
	d.cancel()
	d.workers.Wait()
}

func readDenylist(path string) (map[Reference]bool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the denylist: %w", err)
	}
	references := make(map[Reference]bool)
	for index, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		cidText, contentPath, _ := strings.Cut(strings.TrimPrefix(line, "/lumen/"), "/")
		cid, err := ParseCID(cidText)
		if err != nil {
			return nil, fmt.Errorf("denylist %s, line %d: %w", path, index+1, err)
		}
		references[Reference{CID: cid, Path: contentPath}] = true
	}
	return references, nil
}

func (d *Denylist) watchFile(ctx context.Context) {
	var lastFailure string
	for rpc.Sleep(ctx, denylistReloadInterval) {
		references, err := readDenylist(d.path)
		if err == nil {
			d.updateLines(ctx, references)
		} else if err.Error() != lastFailure {
			d.logger.Error("keeping the previous denylist", "error", err)
		}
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
		if reference.Path == "" {
			line.ranges = takedown.Ranges{takedown.NewRange(reference.CID.Key, 0, MaxChunkSize)}
		}
		if reference.CID.IsManifest || reference.Path != "" {
			firstAttempts.Add(1)
			d.workers.Go(func() { d.lookUpLine(lineCtx, reference, line, sync.OnceFunc(firstAttempts.Done)) })
		}
	}
	return firstAttempts
}

func (d *Denylist) lookUpLine(ctx context.Context, reference Reference, line *denylistLine, markAttempted func()) {
	defer markAttempted()
	for delay := denylistReloadInterval; d.lookups.Acquire(ctx, 1) == nil; delay = min(2*delay, maxDenylistRetryDelay) {
		ranges, err := listRanges(ctx, d.resolver, reference.CID, reference.Path, func(files.FileRange) {})
		d.lookups.Release(1)
		if err == nil {
			d.addRanges(line, ranges)
			return
		}
		if ctx.Err() == nil {
			d.logger.Error("cannot list the chunks of a line of the denylist", "cid", reference.CID, "path", reference.Path, "retry_after", delay, "error", err)
		}
		markAttempted()
		rpc.Sleep(ctx, delay)
	}
}

func (d *Denylist) addRanges(line *denylistLine, ranges takedown.Ranges) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	line.ranges = slices.Concat(line.ranges, ranges)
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

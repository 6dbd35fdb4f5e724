package update

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// maxSampledPaths bounds the pages that a DropDetector loads.
	maxSampledPaths = 15
	// sampleTimeout is how long a DropDetector may delay the end of an upload.
	sampleTimeout = 2 * time.Second
)

// DropDetector finds out whether a whole upload lacks most paths of the edition that it replaces, as when its
// publisher meant an update. It keeps 8 bytes for each entry of the upload.
type DropDetector struct {
	seed       maphash.Seed
	pathHashes []uint64
	// done is closed once the other fields are set. They stay empty after any error.
	done               chan struct{}
	previous           catalog.Entry
	previousEntryCount int64
	sampledPaths       []string
}

// StartDropDetector samples the latest edition of a name in the background, until ctx ends.
func StartDropDetector(ctx context.Context, resolver *files.Resolver, client catalog.Client, publisher, name string) *DropDetector {
	d := &DropDetector{seed: maphash.MakeSeed(), done: make(chan struct{})}
	go func() {
		defer close(d.done)
		previous, err := client.ReadLatest(ctx, publisher, name)
		if err != nil || !previous.CID.IsManifest {
			return
		}
		tree, err := resolver.OpenTree(ctx, previous.CID)
		if err != nil {
			return
		}
		d.previous = previous
		d.previousEntryCount = tree.Root.Totals.EntryCount
		d.sampledPaths = samplePaths(tree)
	}()
	return d
}

// samplePaths returns evenly spaced paths, or none after an error.
func samplePaths(tree manifest.Tree) []string {
	entryCount := tree.Root.Totals.EntryCount
	paths := make([]string, min(entryCount, maxSampledPaths))
	var lookups errgroup.Group
	for index := range paths {
		lookups.Go(func() error {
			entry, err := tree.GetEntry(int64((float64(index) + 0.5) / float64(len(paths)) * float64(entryCount)))
			paths[index] = entry.Path()
			return err
		})
	}
	if lookups.Wait() != nil {
		return nil
	}
	return paths
}

// AddPath takes each entry of the upload.
func (d *DropDetector) AddPath(path string) {
	d.pathHashes = append(d.pathHashes, maphash.String(d.seed, path))
}

// FindDroppedEdition returns the earlier edition if the upload lacks most of its paths.
func (d *DropDetector) FindDroppedEdition() (_ catalog.Entry, isDropped bool) {
	select {
	case <-d.done:
	case <-time.After(sampleTimeout):
		return catalog.Entry{}, false
	}
	keptCount := 0
	for _, path := range d.sampledPaths {
		if slices.Contains(d.pathHashes, maphash.String(d.seed, path)) {
			keptCount++
		}
	}
	return d.previous, 2*keptCount < len(d.sampledPaths) || 2*int64(len(d.pathHashes)) < d.previousEntryCount
}

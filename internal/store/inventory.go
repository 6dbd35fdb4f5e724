package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

const (
	// inventoryInterval is how often the index is compared with the directories. The scrub alone would take up to 30
	// days to find a deleted file.
	inventoryInterval = 2 * time.Minute
	// meanListingInterval is how often a part is listed although its version has not changed, since a few file systems
	// do not update the times of directories.
	meanListingInterval = 7 * 24 * time.Hour
	// listingStepLength names take about 30 seeks.
	listingStepLength = 1024
)

// inventory finds deleted files, and keeps the saved listings valid. It lists the open part in every round, and
// another only if its version has changed. One goroutine owns it.
type inventory struct {
	store *Store
	// isRoot selects the root, or else all other parts. The root of an earlier release can take hours to list.
	isRoot bool
	// versions has the version of each part before its last listing.
	versions map[chunkfile.Part]chunkfile.Version
}

func newInventory(store *Store, isRoot bool, versions map[chunkfile.Part]chunkfile.Version) *inventory {
	return &inventory{store: store, isRoot: isRoot, versions: maps.Clone(versions)}
}

func (v *inventory) runRounds(ctx context.Context) {
	if v.isRoot {
		v.saveOversizedRoot()
	}
	for sleep(ctx, inventoryInterval) {
		for _, part := range v.listParts() {
			if ctx.Err() != nil || v.store.Err() != nil {
				break
			}
			if err := v.checkPart(ctx, part); err != nil && ctx.Err() == nil {
				v.store.config.Logger.Debug("cannot list chunk files", "part", part, "error", err)
			}
		}
	}
}

// saveOversizedRoot lets the next start serve the chunks of an earlier release at once, even if it comes before
// the end of the first round.
func (v *inventory) saveOversizedRoot() {
	s, root := v.store, chunkfile.RootPart
	if s.index.countInPart(root) <= s.config.PartSize || v.versions[root] != 0 || s.GetDiskWriteError() != nil {
		return
	}
	_, err := s.preparePart()
	if err == nil {
		err = s.files.SaveListing(root, 0, func(add func(chunkfile.File)) error {
			for stored := range s.index.iterate(chunk.Key{}, &root) {
				add(chunkfile.File{Entry: stored.Entry})
			}
			return nil
		})
	}
	if err != nil {
		s.config.Logger.Debug("cannot save the listing of the chunk files", "error", err)
	}
}

// listParts returns the newest part first.
func (v *inventory) listParts() []chunkfile.Part {
	if v.isRoot {
		return []chunkfile.Part{chunkfile.RootPart}
	}
	if v.store.getOpenPart() == chunkfile.RootPart {
		return nil
	}
	existing, _ := v.store.files.ListParts() // The index has the parts that matter.
	parts := slices.Concat([]chunkfile.Part{chunkfile.RootPart}, existing, v.store.index.listParts())
	slices.Sort(parts)
	parts = slices.Compact(parts)[1:]
	slices.Reverse(parts)
	return parts
}

func (v *inventory) checkPart(ctx context.Context, part chunkfile.Part) error {
	s := v.store
	if part >= s.getOpenPart() {
		if s.index.countInPart(part) == 0 {
			return nil
		}
		return v.comparePart(ctx, part, func(chunkfile.File) {})
	}
	if s.isRemovablePart(part) && s.files.RemovePart(part) == nil {
		delete(v.versions, part)
		return nil
	}
	version, err := s.files.GetVersion(part)
	isDue := rand.N(meanListingInterval) < inventoryInterval
	if err == nil && version == v.versions[part] && !isDue || !sleep(ctx, chunkfile.VersionResolution) {
		return nil
	}
	var isCompared bool
	saveErr := s.files.SaveListing(part, version, func(add func(chunkfile.File)) error {
		isCompared = true
		err = v.comparePart(ctx, part, add)
		return err
	})
	if !isCompared {
		err = v.comparePart(ctx, part, func(chunkfile.File) {})
	}
	if err != nil {
		return err
	}
	// A listing that could not be saved only slows the next start.
	v.versions[part] = version
	return saveErr
}

// comparePart passes the files of part to visit, and checks the replicas that the index has in part and the listing lacks.
func (v *inventory) comparePart(ctx context.Context, part chunkfile.Part, visit func(chunkfile.File)) error {
	s, pace, fileCount := v.store, newPacer(), 0
	listed := make([]uint64, 0, s.index.countInPart(part))
	err := s.files.List(part, func(file chunkfile.File) bool {
		visit(file)
		if stored, _ := s.index.get(file.Key); file.Kind == chunkfile.Replica && stored.Entry == file.Entry {
			listed = append(listed, keyspace.GetPosition(file.Key))
		}
		fileCount++
		return fileCount%listingStepLength != 0 || pace.yieldDisk(ctx)
	})
	if ctx.Err() != nil || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, ctx.Err())
	}
	// The counts can agree despite a deleted file only if the store has changed the part meanwhile, and with it its version.
	if len(listed) == s.index.countInPart(part) {
		return err
	}
	slices.Sort(listed)
	for stored := range s.index.iterate(chunk.Key{}, &part) {
		if _, isListed := slices.BinarySearch(listed, keyspace.GetPosition(stored.Key)); isListed {
			continue
		}
		// A listing can miss a file that is being renamed. The probe checks under the key's lock.
		_ = s.probeRead(stored.Key)
		if err := errors.Join(s.Err(), ctx.Err()); err != nil {
			return err
		}
	}
	return err
}

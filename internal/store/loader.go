package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

const (
	// loadTimeout is how long Open waits for the index. After that, the store serves the chunks that it has found so far.
	loadTimeout = 10 * time.Second
	// maxBatchLength replicas of saved listings, which take 10 MB, are added to the index at once.
	maxBatchLength = 256 << 10
)

var errIndexIncomplete = fmt.Errorf("%w: its files are still being listed", ErrUnavailable)

// GetIndexError returns an error that wraps ErrUnavailable until the index has exactly the stored chunks. Meanwhile the store
// serves the chunks that it has found, and makes no change. It does no I/O.
func (s *Store) GetIndexError() error {
	select {
	case <-s.indexed:
		return nil
	default:
		return errIndexIncomplete
	}
}

// Indexed is closed once GetIndexError is nil.
func (s *Store) Indexed() <-chan struct{} { return s.indexed }

// WaitForIndex returns true once GetIndexError is nil, and false if ctx ends before.
func (s *Store) WaitForIndex(ctx context.Context) bool {
	select {
	case <-s.indexed:
	case <-ctx.Done():
	}
	return s.GetIndexError() == nil
}

// loader builds the index. File names are the truth: a saved listing stands in for a part only if the part has the
// version that it had before that listing was made. No change of the store runs before the loader has finished.
type loader struct {
	store *Store
	// versions has the parts whose saved listings are valid.
	versions map[chunkfile.Part]chunkfile.Version
	// unlistedParts need a listing, and are in descending order.
	unlistedParts  []chunkfile.Part
	hasProvisional bool
	batch          []packedReplica
	// otherFiles are the markers and partial writes that wait for their replicas.
	otherFiles []chunkfile.File
}

// loadSavedListings also adds the replicas in outdated listings, so that they are served before their parts are listed.
func (l *loader) loadSavedListings(ctx context.Context, parts []chunkfile.Part) {
	files, openPart := l.store.files, l.store.getOpenPart()
	reader := files.NewListingReader()
	l.versions = make(map[chunkfile.Part]chunkfile.Version)
	l.unlistedParts = []chunkfile.Part{openPart}
	for _, part := range slices.Backward(parts) {
		if part == openPart || ctx.Err() != nil {
			continue
		}
		version, versionErr := files.GetVersion(part)
		savedVersion, err := reader.Read(part, func(file chunkfile.File, savedVersion chunkfile.Version) {
			l.addSavedFile(file, versionErr == nil && savedVersion == version)
		})
		if versionErr == nil && err == nil && savedVersion == version {
			l.versions[part] = version
		} else {
			l.store.config.Logger.Debug("a directory of chunks has no valid saved listing", "part", part, "error", errors.Join(versionErr, err))
			l.unlistedParts = append(l.unlistedParts, part)
			l.otherFiles = slices.DeleteFunc(l.otherFiles, func(file chunkfile.File) bool { return file.Part == part })
		}
	}
	l.addBatch()
	l.batch = nil
	l.applyOtherFiles()
}

func (l *loader) addSavedFile(file chunkfile.File, isValid bool) {
	if file.Kind != chunkfile.Replica {
		if isValid {
			l.addFile(file)
		}
		return
	}
	stored := replica{Entry: file.Entry, isRetired: file.Retired}
	if !isValid {
		stored.condition = provisional
		l.hasProvisional = true
	}
	l.batch = append(l.batch, packReplica(stored))
	if len(l.batch) == maxBatchLength {
		l.addBatch()
	}
}

func (l *loader) addBatch() {
	var addedBytes int64
	var conflicts []chunkfile.Entry
	l.store.index.addBatch(l.batch, func(stored replica, isAdded bool) {
		switch {
		case stored.condition == provisional:
		case isAdded:
			addedBytes += chunkfile.GetFootprint(int(stored.Size))
		default:
			conflicts = append(conflicts, stored.Entry)
		}
	})
	l.batch = l.batch[:0]
	l.store.space.adjust(addedBytes, 0)
	for _, entry := range conflicts {
		l.addFile(chunkfile.File{Entry: entry})
	}
}

// listRemainingParts continues with the part that has failed, if it is called again after an error.
func (l *loader) listRemainingParts(ctx context.Context) error {
	for ; len(l.unlistedParts) > 0; l.unlistedParts = l.unlistedParts[1:] {
		part := l.unlistedParts[0]
		l.otherFiles = nil
		err := l.store.files.List(part, func(file chunkfile.File) bool {
			l.addFile(file)
			return ctx.Err() == nil
		})
		// One damaged directory must not keep all the others from being used. A missing disk is no such damage.
		isLost := part != chunkfile.RootPart && (isUnreadable(err) || errors.Is(err, fs.ErrNotExist))
		if err != nil && !isLost {
			return err
		}
		if err := cmp.Or(ctx.Err(), l.checkMounted()); err != nil {
			return err
		}
		if isLost {
			l.store.config.Logger.Error("cannot list a directory of chunks; its replicas count as lost", "part", part, "error", err)
		}
		l.applyOtherFiles()
	}
	if l.hasProvisional {
		for stored := range l.store.index.iterate(chunk.Key{}, nil) {
			if stored.condition == provisional {
				l.store.index.remove(stored.Key)
			}
		}
	}
	return nil
}

// checkMounted keeps the listing of an empty mount point from passing for that of the store.
func (l *loader) checkMounted() error {
	if _, err := l.store.config.FS.Stat(l.store.getPath(innerMarkerName)); errors.Is(err, fs.ErrNotExist) {
		return l.store.newUnavailableError(err)
	}
	return nil
}

// addFile may be called again with the same file.
func (l *loader) addFile(file chunkfile.File) {
	if file.Kind != chunkfile.Replica {
		l.otherFiles = append(l.otherFiles, file)
		return
	}
	s := l.store
	other, isStored := s.index.get(file.Key)
	switch {
	case !isStored || other.condition == provisional:
	case other.Entry == file.Entry:
		return
	// A restored backup or an interrupted move can leave a second name for a key. Retirement must survive that.
	case other.Retired || !file.Retired && other.Part >= file.Part:
		s.space.setLeftover(file.Entry, duplicate)
		return
	default:
		s.space.adjust(-chunkfile.GetFootprint(int(other.Size)), 0)
		s.space.setLeftover(other.Entry, duplicate)
	}
	s.space.adjust(chunkfile.GetFootprint(int(file.Size)), 0)
	s.index.set(replica{Entry: file.Entry, isRetired: file.Retired, replicaCount: other.replicaCount})
}

// applyOtherFiles deletes partial writes, and markers that have no chunk. The next Open retries after a failure.
func (l *loader) applyOtherFiles() {
	s := l.store
	for _, file := range l.otherFiles {
		stored, isStored := s.index.get(file.Key)
		isBesideReplica := isStored && stored.Part == file.Part && stored.condition != provisional
		switch {
		case file.Kind == chunkfile.PartialWrite || !isBesideReplica:
			_ = s.files.RemoveFile(file)
			continue
		case file.Kind == chunkfile.DamageMarker:
			stored.condition = damaged
		default:
			stored.replicaCount = max(stored.replicaCount, file.ReplicaCount)
		}
		s.index.set(stored)
	}
	l.otherFiles = nil
}

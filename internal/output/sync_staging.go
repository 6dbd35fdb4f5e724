package output

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// stagedPrefix starts the name of each staged file, which continues with a hash of its path, and that of each shard.
	stagedPrefix = "staged-"
	// shardCount directories hold the small files, because a directory admits one creation or rename at a time.
	shardCount = 64
	// maxCommitBatchSize bounds the files that one flush of the device covers, and those that wait for the next.
	maxCommitBatchSize = 16 << 10
	// maxSeparateSyncs is the largest batch that does not wait for the writes of other programs.
	maxSeparateSyncs = 512
	// maxConcurrentRenames is the number of directories that are updated at once.
	maxConcurrentRenames = 4
	// manifestLookahead is the number of changes whose manifests are loaded ahead.
	manifestLookahead = 16
)

// createStagedFile returns the file that replaces change, and creates its shard. Only a file outside the shards is resumed.
func (m *mirror) createStagedFile(change *changedEntry) (*outputFile, error) {
	sum := sha256.Sum256(append([]byte{byte(change.item.Type)}, change.position.Path()...))
	position := manifest.Position{Name: stagedPrefix + hex.EncodeToString(sum[:16])}
	if change.item.Content.Size <= manifest.MaxPackedSize && !change.isIndexed {
		shard := &m.shardNames[crc32.ChecksumIEEE([]byte(change.position.Directory))%shardCount]
		if *shard == "" {
			*shard = stagedPrefix + hex.EncodeToString(sum[16:24])
			if err := m.root.Mkdir(*shard, 0o700); err != nil {
				return nil, err
			}
		}
		position.Directory = *shard
	}
	file := newOutputFile(change.item, position, position.Directory == "" && m.stagedNames[position.Name])
	file.oldPosition = change.position
	file.change = change
	return file, nil
}

func isResumable(staging *os.Root, info fs.FileInfo) bool {
	isWritable := info.Mode().IsRegular() && info.Mode()&0o600 == 0o600
	return strings.HasPrefix(info.Name(), stagedPrefix) && isWritable && info.Size() > manifest.MaxPackedSize && !hasHardLinks(staging, info)
}

// pruneStagingDirectory keeps the large files of an interrupted call, whose bytes the tasks verify.
func (m *mirror) pruneStagingDirectory() error {
	_, entries, err := m.cursor.List("")
	m.stagedNames = make(map[string]bool)
	for _, info := range entries {
		if isResumable(m.root, info) {
			m.stagedNames[info.Name()] = true
		} else if strings.HasPrefix(info.Name(), stagedPrefix) {
			err = errors.Join(err, m.root.RemoveAll(info.Name()))
		}
	}
	return err
}

func (m *mirror) hasResumableFile() bool {
	_, entries, err := m.cursor.List("")
	return err != nil || slices.ContainsFunc(entries, func(info fs.FileInfo) bool { return isResumable(m.root, info) })
}

// startChanges starts the tasks of the pending changes.
func (m *mirror) startChanges() error {
	m.indexMovedFiles()
	changes := m.changes
	m.changes = nil
	m.progressMutex.Lock()
	for _, change := range changes {
		if !change.isIndexed {
			m.totalBytes += change.item.Content.Size
		}
	}
	m.progressMutex.Unlock()
	m.addProgress(0)
	nextIndex := 0
	for index, change := range changes {
		for ; nextIndex < min(index+manifestLookahead, len(changes)); nextIndex++ {
			m.resolver.PrefetchFileManifest(m.window.Context, changes[nextIndex].item)
		}
		changes[index] = nil
		file, err := m.createStagedFile(change)
		if err != nil {
			return fmt.Errorf("stage %q: %w", change.position.Path(), err)
		}
		if err := m.startChange(file); err != nil {
			if err := m.skipOrFail(err, file); err != nil {
				return err
			}
		}
		if err := context.Cause(m.window.Context); err != nil {
			return err
		}
	}
	return m.flushPack()
}

func (m *mirror) startChange(file *outputFile) error {
	change := file.change
	// A file with one blocked chunk is not fetched at all.
	if m.hasTakedowns {
		if err := m.resolver.CheckAllowed(m.window.Context, change.item); err != nil {
			return err
		}
	}
	switch name := change.position.Name; {
	case change.isIndexed:
		m.unchangedCount.Add(1)
		return nil
	case !filepath.IsLocal(name) || filepath.Base(name) != name:
		return file.describeError(errReservedName)
	}
	if change.item.Type.IsFile() {
		file.setOldFile(change.local)
		return m.addFile(file, change.item)
	}
	err := file.createDirectoryOrLink(m.cursor, change.item.Target)
	if err == nil {
		m.completeFile(file)
	}
	return err
}

// keepFile records the status that the file had before it was read, so that a write during the comparison is noticed later.
func (m *mirror) keepFile(file *outputFile) bool {
	m.index.addComparedFile(file.oldPosition, file.change.item.Content, file.change.local)
	m.unchangedCount.Add(1)
	return true
}

func (m *mirror) completeFile(file *outputFile) { m.completed <- file }

// readMirrorSpans finds a file in the staging directory, or else at its final position.
func (m *mirror) readMirrorSpans(spans []span, buffer []byte, offset int) bool {
	stagingCursor, localCursor := localfs.NewCursor(m.root), localfs.NewCursor(m.directory)
	defer stagingCursor.Close()
	defer localCursor.Close()
	return readCoveringSpans(spans, buffer, offset, func(file *outputFile, part []byte, fileOffset int64) bool {
		return file.readAt(stagingCursor, part, fileOffset) || file.getOldFile().readAt(localCursor, part, fileOffset)
	})
}

// commitCompletedFiles runs until m.completed is closed. The files that complete during one batch form the next.
func (m *mirror) commitCompletedFiles() {
	cursor := localfs.NewCursor(m.directory)
	defer cursor.Close()
	for first := range m.completed {
		batch := []*outputFile{first}
		for range len(m.completed) {
			batch = append(batch, <-m.completed)
		}
		// Concurrent tasks interleave their files.
		slices.SortFunc(batch, compareDirectories)
		if err := m.commitBatch(cursor, batch); err != nil {
			m.window.Cancel(err)
		}
	}
}

// commitBatch renames no file before it is durable, so after a power loss each path has its old or its new content.
func (m *mirror) commitBatch(cursor *localfs.Cursor, batch []*outputFile) error {
	for _, file := range batch {
		if err := m.inheritPermissions(cursor, file); err != nil {
			return file.describeError(err)
		}
	}
	if err := m.syncBatch(batch); err != nil {
		return fmt.Errorf("sync %d staged files: %w", len(batch), err)
	}
	var renames errgroup.Group
	renames.SetLimit(maxConcurrentRenames)
	for len(batch) > 0 {
		count := 1
		for count < len(batch) && compareDirectories(batch[count], batch[0]) == 0 {
			count++
		}
		siblings := batch[:count]
		renames.Go(func() error { return m.renameFiles(siblings) })
		batch = batch[count:]
	}
	return renames.Wait()
}

func compareDirectories(a, b *outputFile) int {
	return cmp.Or(strings.Compare(a.oldPosition.Directory, b.oldPosition.Directory), strings.Compare(a.position.Directory, b.position.Directory))
}

func (m *mirror) inheritPermissions(cursor *localfs.Cursor, file *outputFile) error {
	if !file.hasOldFile {
		return nil
	}
	parent, err := cursor.Open(file.oldPosition.Directory)
	if err != nil {
		return err
	}
	return m.useStagedFile(file, func(staged *os.File, info fs.FileInfo) error {
		if old := findReplacedEntry(parent, file.oldPosition.Name, info); old != nil {
			return copyPermissions(staged, info, *old)
		}
		return nil
	})
}

func (m *mirror) useStagedFile(file *outputFile, use func(*os.File, fs.FileInfo) error) error {
	cursor := localfs.NewCursor(m.root)
	defer cursor.Close()
	parent, err := cursor.Open(file.position.Directory)
	if err != nil {
		return err
	}
	info, err := parent.Lstat(file.position.Name)
	if err != nil {
		return err
	}
	staged, err := openForCommit(parent, info)
	if err != nil {
		return err
	}
	return errors.Join(use(staged, info), staged.Close())
}

// syncBatch flushes the whole file system for a large batch, which takes one journal commit instead of thousands.
func (m *mirror) syncBatch(batch []*outputFile) error {
	if len(batch) > maxSeparateSyncs {
		if err := syncFileSystem(m.root); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for _, file := range batch {
		if file.mode.IsRegular() {
			syncs.Go(func() error { return ignoreUnsupported(m.useStagedFile(file, syncEntry)) })
		}
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	// On macOS, this call alone flushes the device's cache.
	return ignoreUnsupported(disk.OS.SyncDirectory(m.root.Name()))
}

// renameFiles moves files for which compareDirectories is 0.
func (m *mirror) renameFiles(siblings []*outputFile) error {
	staging, err := m.root.Open(cmp.Or(siblings[0].position.Directory, "."))
	if err != nil {
		return err
	}
	defer staging.Close()
	cursor := localfs.NewCursor(m.directory)
	defer cursor.Close()
	parent, err := cursor.Open(siblings[0].oldPosition.Directory)
	var parentFile *os.File
	if err == nil {
		parentFile, err = parent.Open(".")
	}
	if err != nil {
		return siblings[0].describeError(err)
	}
	defer parentFile.Close()
	for _, file := range siblings {
		name := file.oldPosition.Name
		// The directory lacked this exact name, so an entry that answers to it is another one.
		if file.change.local == nil && hasEntry(parent, name) {
			err = errNameCollision
		} else {
			err = renameEntry(staging, file.position.Name, parentFile, name)
		}
		if err != nil {
			if err := m.skipOrFail(file.describeError(err), file); err != nil {
				return err
			}
			continue
		}
		m.writtenCount.Add(1)
		m.writtenSize.Add(file.size)
		if info, err := parent.Lstat(name); err == nil && info.Mode().IsRegular() {
			m.index.addFingerprint(computeFingerprint(file.oldPosition, file.change.item.Content, info))
		}
	}
	return nil
}

func hasEntry(parent *os.Root, name string) bool {
	_, err := parent.Lstat(name)
	return err == nil
}

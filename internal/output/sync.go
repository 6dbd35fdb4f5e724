package output

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ErrConflict reports a local entry that Sync does not replace.
var ErrConflict = errors.New("conflicts with a local entry")

// SyncOptions configures Sync. Of GetOptions, MaxSize and Overwrite do not apply, and OnSkip only reports.
type SyncOptions struct {
	GetOptions
	// Include has the globs that select entries. If it is empty, all are selected.
	Include []string
	// Delete removes the selected local entries that the tree lacks.
	Delete bool
	// KeepGoing continues after an unavailable file or page.
	KeepGoing bool
	// IndexDirectory, if set, has the syncIndex of each directory.
	IndexDirectory string
}

// SyncResult counts what Sync has done, also before an error. A symbolic link counts as a file.
type SyncResult struct {
	WrittenCount   int64 `json:"written_count"`
	WrittenSize    int64 `json:"written_size"`
	UnchangedCount int64 `json:"unchanged_count"`
	// DeletedCount includes directories.
	DeletedCount int64 `json:"deleted_count"`
	// IndexError says why the index was not saved. The next call then reads the files again.
	IndexError string `json:"index_error,omitempty"`
}

// mirror is the state of one call of Sync. It compares the listing with the directory (sync_scan.go), writes the changed
// files to a staging directory and renames each (sync_staging.go), and finally deletes (sync_deletion.go).
type mirror struct {
	*treeWriter
	top       files.Item
	directory *os.Root
	// localCursor is in directory, and belongs to the goroutine that walks the tree.
	localCursor *localfs.Cursor
	mountPoints map[string]bool
	selection   selection
	deletes     bool
	index       *syncIndex
	// hasTakedowns is false if no content of the network is blocked.
	hasTakedowns bool

	// directories has the listed directories by their local path.
	directories map[string]*mirrorDirectory
	changes     []*changedEntry
	// extraEntries has the local entries that the listing lacks, without their descendants.
	extraEntries      []extraEntry
	indexedExtraCount int
	// conflicts has the listed entries that one of extraEntries keeps from being written.
	conflicts []manifest.Position

	stagedNames map[string]bool
	shardNames  [shardCount]string
	completed   chan *outputFile

	writtenCount, writtenSize, unchangedCount, deletedCount atomic.Int64
}

// Sync makes the selected entries of the directory at directoryPath equal to those of the tree that cid names. Each
// file is replaced atomically, and only if it differs. If entries were passed to OnSkip, the error wraps ErrIncomplete.
func Sync(ctx context.Context, fetcher files.Fetcher, cid manifest.CID, directoryPath string, options SyncOptions) (SyncResult, error) {
	selected, err := parseSelection(options.Include)
	if err != nil {
		return SyncResult{}, err
	}
	if options.OnSkip == nil {
		options.OnSkip = func(string, error) {}
	}
	d := newDownloader(ctx, fetcher, options.GetOptions)
	m := &mirror{selection: selected, deletes: options.Delete}
	err = m.resolveTop(d, cid, options.KeepGoing)
	if err == nil {
		directoryPath, err = m.prepareDirectory(directoryPath)
	}
	if err == nil {
		m.directory, err = os.OpenRoot(directoryPath)
	}
	if err != nil {
		return SyncResult{}, d.finish(err)
	}
	defer m.directory.Close()
	// The staging directory is inside, so that it is writable and on the same file system.
	staging, err := lockPartialOutput(filepath.Join(directoryPath, PartialSuffix))
	if err != nil {
		return SyncResult{}, d.finish(fmt.Errorf("directory %s: %w", directoryPath, err))
	}
	m.treeWriter = newTreeWriter(d, staging.root, newOldCopy(m.directory, ""))
	m.destination = m
	m.requiresAvailability = !options.KeepGoing
	m.localCursor = localfs.NewCursor(m.directory)
	defer m.localCursor.Close()
	m.index = loadSyncIndex(options.IndexDirectory, directoryPath)
	d.setSpanReader(m.readMirrorSpans)

	err = d.finish(m.updateDirectory())
	isFinished := err == nil && !m.hasUnavailableSkip
	result := SyncResult{WrittenCount: m.writtenCount.Load(), WrittenSize: m.writtenSize.Load(), UnchangedCount: m.unchangedCount.Load(), DeletedCount: m.deletedCount.Load()}
	if indexErr := m.index.saveFile(staging.root, isFinished); indexErr != nil {
		result.IndexError = indexErr.Error()
	}
	err = cmp.Or(err, m.getSkipError())
	if isFinished || !m.hasResumableFile() {
		return result, errors.Join(err, staging.remove())
	}
	return result, errors.Join(err, staging.close())
}

func (m *mirror) resolveTop(d *downloader, cid manifest.CID, keepsGoing bool) (err error) {
	stat := d.resolver.Stat
	if keepsGoing {
		stat = d.resolver.StatPastLostPages
	}
	if m.top, err = stat(d.window.Context, cid, d.options.Path); err != nil {
		return err
	}
	if !m.top.IsDirectory() {
		return fmt.Errorf("the content %w: download a single file with get", files.ErrNotDirectory)
	}
	blocked, err := d.resolver.GetBlocked(d.window.Context)
	m.hasTakedowns = len(blocked) > 0
	return err
}

// prepareDirectory creates the directory at path if necessary, and records the mount points below it.
func (m *mirror) prepareDirectory(path string) (resolvedPath string, err error) {
	if err := os.MkdirAll(path, 0o777); err != nil {
		return "", err
	}
	if path, err = localfs.ResolveParentComponents(path); err != nil {
		return "", err
	}
	resolvedPath, mounts, err := listMountPoints(path)
	if err != nil {
		return "", err
	}
	m.mountPoints = make(map[string]bool)
	for _, mount := range mounts {
		if relativePath, err := filepath.Rel(resolvedPath, mount.Mountpoint); err == nil {
			m.mountPoints[filepath.ToSlash(relativePath)] = true
		}
	}
	if homePaths, _ := listHomeDirectories(); m.deletes && containsAnyPath(resolvedPath, homePaths) {
		return "", fmt.Errorf("directory %s is or contains the home directory, in which nothing is deleted: name a subdirectory", path)
	}
	return resolvedPath, nil
}

func (m *mirror) updateDirectory() error {
	if err := m.pruneStagingDirectory(); err != nil {
		return err
	}
	if err := m.writeChanges(); err != nil {
		return err
	}
	// An unavailable page hides names, and an unavailable file can be a local one that was renamed.
	if m.deletes && !m.hasUnavailableSkip {
		if err := m.deleteExtraEntries(); err != nil {
			return err
		}
		if err := m.writeConflictingEntries(); err != nil {
			return err
		}
	}
	for _, position := range m.conflicts {
		cause := fmt.Errorf("%q %w of another type", position.Path(), ErrConflict)
		if err := m.skipOrFail(cause, &outputFile{source: position}); err != nil {
			return err
		}
	}
	return nil
}

// writeChanges returns when every file that has been completed is in the directory, also after an error.
func (m *mirror) writeChanges(subtrees ...files.Item) error {
	m.completed = make(chan *outputFile, maxCommitBatchSize)
	committed := make(chan struct{})
	go func() {
		defer close(committed)
		m.commitCompletedFiles()
	}()
	err := m.scanTree(subtrees)
	if err == nil {
		err = m.startChanges()
	}
	if err != nil {
		m.window.Cancel(err)
	}
	m.tasks.Wait()
	close(m.completed)
	<-committed
	return context.Cause(m.window.Context)
}

// writeConflictingEntries follows the deletion of the entries that were in the way.
func (m *mirror) writeConflictingEntries() error {
	var subtrees []files.Item
	for _, position := range m.conflicts {
		item, _, err := m.resolver.FindPosition(m.window.Context, m.top, position, func(manifest.Link) error { return nil })
		if err != nil {
			return err
		}
		subtrees = append(subtrees, item)
	}
	if len(subtrees) == 0 {
		return nil
	}
	m.conflicts = nil
	m.extraEntries = nil
	return m.writeChanges(subtrees...)
}

// isAbsent reports whether err means that a local entry has been removed.
func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) }

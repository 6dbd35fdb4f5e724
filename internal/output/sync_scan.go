package output

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// maxScanBatchSize is the number of entries of one directory that are inspected together.
	maxScanBatchSize = 1024
	// maxPendingChanges bounds the changes that wait for the end of the scan, which finds the files that have moved.
	maxPendingChanges = 64 << 10
)

// mirrorDirectory is a listed directory. It is created only once it has a selected entry, or is selected itself.
type mirrorDirectory struct {
	parent *mirrorDirectory
	// position is below the mirror, and source below the CID.
	position, source manifest.Position
	// isSelected covers everything below the directory.
	isSelected bool
	isScanned  bool
	state      directoryState
}

type directoryState int

const (
	directoryAbsent directoryState = iota
	directoryExisting
	directoryCreated
	// directoryOccupied means that the local entry has another type, and directoryMounted that it is a mount point.
	directoryOccupied
	directoryMounted
	// directorySkipped means that the directory or an ancestor has been reported as unwritable.
	directorySkipped
)

// changedEntry is a selected file or link that is not known to be up to date.
type changedEntry struct {
	item     files.Item
	position manifest.Position
	// local is nil if the position is free.
	local fs.FileInfo
	// isIndexed means that the file is up to date, and only remains to be checked for a takedown.
	isIndexed bool
}

type extraEntry struct {
	position manifest.Position
	// isSelected is that of its directory.
	isSelected bool
}

// directoryScan merges the listed entries of a directory with its local names. Both are sorted.
type directoryScan struct {
	*mirrorDirectory
	path       string
	localNames []string
	// isRepeated means that the walk has returned for a subdirectory that only a lost page lists. localNames is then empty.
	isRepeated bool
	batch      []scannedEntry
}

type scannedEntry struct {
	changedEntry
	isLocal, isMatch bool
}

// getLocalPosition converts a position below the CID.
func (m *mirror) getLocalPosition(source manifest.Position) manifest.Position {
	source.Directory = strings.TrimPrefix(strings.TrimPrefix(source.Directory, m.top.Path()), "/")
	return source
}

// scanTree compares the whole tree, or else subtrees, whose parents exist.
func (m *mirror) scanTree(subtrees []files.Item) error {
	m.directories = make(map[string]*mirrorDirectory)
	if len(subtrees) == 0 {
		m.directories[""] = &mirrorDirectory{state: directoryExisting}
		if err := m.scanDescendants(m.top); err != nil {
			return err
		}
		return m.scanEmptyDirectories()
	}
	for _, item := range subtrees {
		position := m.getLocalPosition(item.Position)
		parent := &mirrorDirectory{state: directoryExisting, isSelected: m.selection.containsDirectory(position.Directory)}
		scan := &directoryScan{mirrorDirectory: parent, path: position.Directory, localNames: []string{position.Name}}
		m.addToScan(scan, item)
		err := m.inspectBatch(scan)
		if err == nil && item.IsDirectory() {
			err = m.scanDescendants(item)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *mirror) scanDescendants(directory files.Item) error {
	var scan *directoryScan
	var sourcePath string
	for item, err := range m.resolver.WalkWithOptions(m.window.Context, directory, files.ScanOptions{OnLostPage: m.skipPage}) {
		if err == nil && (scan == nil || item.Directory != sourcePath) {
			sourcePath = item.Directory
			if err = m.finishScan(scan); err == nil {
				scan, err = m.startScan(m.getLocalPosition(item.Position).Directory)
			}
		}
		if err == nil {
			if m.addToScan(scan, item); len(scan.batch) == maxScanBatchSize {
				err = m.inspectBatch(scan)
			}
		}
		if err != nil {
			return err
		}
	}
	return m.finishScan(scan)
}

// scanEmptyDirectories finds the local entries of the directories in which the listing has none.
func (m *mirror) scanEmptyDirectories() error {
	for path, directory := range m.directories {
		if directory.isScanned {
			continue
		}
		scan, err := m.startScan(path)
		if err != nil {
			return err
		}
		m.addExtraEntries(scan, len(scan.localNames))
	}
	return nil
}

func (m *mirror) startScan(path string) (scan *directoryScan, err error) {
	scan = &directoryScan{mirrorDirectory: m.directories[path], path: path}
	scan.isRepeated = scan.isScanned
	scan.isScanned = true
	if scan.isRepeated || scan.state != directoryExisting {
		return scan, nil
	}
	if _, scan.localNames, err = m.localCursor.ListNames(path); err != nil {
		return nil, fmt.Errorf("list local directory %q: %w", path, err)
	}
	if path == "" {
		scan.localNames = slices.DeleteFunc(scan.localNames, func(name string) bool { return name == PartialSuffix })
	}
	return scan, nil
}

func (m *mirror) finishScan(scan *directoryScan) error {
	if scan == nil {
		return nil
	}
	m.addExtraEntries(scan, len(scan.localNames))
	return m.inspectBatch(scan)
}

// addExtraEntries consumes the next count local names.
func (m *mirror) addExtraEntries(scan *directoryScan, count int) {
	for _, name := range scan.localNames[:count] {
		m.extraEntries = append(m.extraEntries, extraEntry{position: manifest.Position{Directory: scan.path, Name: name}, isSelected: scan.isSelected})
	}
	scan.localNames = scan.localNames[count:]
}

func (m *mirror) addToScan(scan *directoryScan, item files.Item) {
	extraCount, isLocal := slices.BinarySearch(scan.localNames, item.Name)
	m.addExtraEntries(scan, extraCount)
	if isLocal {
		scan.localNames = scan.localNames[1:]
	}
	position := manifest.Position{Directory: scan.path, Name: item.Name}
	isMatch := scan.isSelected || len(m.selection) == 0 || m.selection.matchesEntry(position.Path(), item.IsDirectory())
	// A directory, listed or local, can have selected descendants.
	if isMatch || item.IsDirectory() || isLocal && m.deletes {
		scan.batch = append(scan.batch, scannedEntry{changedEntry: changedEntry{item: item, position: position}, isLocal: isLocal || scan.isRepeated, isMatch: isMatch})
	}
}

func (m *mirror) inspectBatch(scan *directoryScan) error {
	batch := scan.batch
	scan.batch = batch[:0]
	if scan.state == directoryExisting {
		parent, err := m.localCursor.Open(scan.path)
		if err == nil {
			err = localfs.RunConcurrently(len(batch), 32, func(index int) error { return m.inspectEntry(parent, &batch[index]) })
		}
		if err != nil {
			return fmt.Errorf("inspect local directory %q: %w", scan.path, err)
		}
	}
	for index := range batch {
		if err := m.planEntry(scan.mirrorDirectory, &batch[index]); err != nil {
			return err
		}
	}
	if len(m.changes) >= maxPendingChanges {
		return m.startChanges()
	}
	return context.Cause(m.window.Context)
}

// inspectEntry sets entry.local and entry.isIndexed.
func (m *mirror) inspectEntry(parent *os.Root, entry *scannedEntry) error {
	if !entry.isLocal {
		return nil
	}
	info, err := parent.Lstat(entry.position.Name)
	if isAbsent(err) {
		return nil
	}
	if err != nil {
		return err
	}
	entry.local = info
	switch item := entry.item; {
	case !entry.isMatch:
	case item.Type == manifest.EntrySymlink:
		entry.isIndexed = isReusable(parent, info, item)
	case item.Type.IsFile() && info.Mode().IsRegular() && canKeepMode(info.Mode(), item.GetMode()):
		entry.isIndexed = m.index.confirmSaved(computeFingerprint(entry.position, item.Content, info))
	}
	return nil
}

func (m *mirror) planEntry(parent *mirrorDirectory, entry *scannedEntry) error {
	if entry.item.IsDirectory() {
		return m.planDirectory(parent, entry)
	}
	if !entry.isMatch {
		if entry.local != nil && entry.local.IsDir() {
			m.extraEntries = append(m.extraEntries, extraEntry{position: entry.position})
		}
		return nil
	}
	if entry.isIndexed && (!m.hasTakedowns || entry.item.Content.Size == 0) {
		m.unchangedCount.Add(1)
		return nil
	}
	if isUsable, err := m.ensureDirectory(parent); !isUsable {
		return err
	}
	switch {
	case isStagingPosition(entry.position):
		file := newOutputFile(entry.item, entry.position, false)
		return m.skipOrFail(file.describeError(errReservedName), file)
	case m.isMountPoint(entry.position):
		return m.skipMountPoint(entry.item.Position)
	case entry.local != nil && entry.local.IsDir():
		m.addConflict(parent, entry.position, entry.item.Position)
	default:
		change := entry.changedEntry
		m.changes = append(m.changes, &change)
	}
	return nil
}

func (m *mirror) planDirectory(parent *mirrorDirectory, entry *scannedEntry) error {
	directory := &mirrorDirectory{parent: parent, position: entry.position, source: entry.item.Position, isSelected: entry.isMatch}
	switch {
	case entry.local == nil:
	case m.isMountPoint(entry.position):
		directory.state = directoryMounted
	case entry.local.Mode().Type() == fs.ModeDir:
		directory.state = directoryExisting
	default:
		directory.state = directoryOccupied
	}
	m.directories[entry.position.Path()] = directory
	if !directory.isSelected {
		return nil
	}
	_, err := m.ensureDirectory(directory)
	return err
}

// ensureDirectory creates directory and its ancestors, or reports once why it cannot.
func (m *mirror) ensureDirectory(directory *mirrorDirectory) (isUsable bool, err error) {
	state := directory.state
	if state == directoryExisting || state == directoryCreated {
		return true, nil
	}
	directory.state = directorySkipped
	switch state {
	case directoryOccupied:
		m.addConflict(directory.parent, directory.position, directory.source)
	case directoryMounted:
		err = m.skipMountPoint(directory.source)
	case directoryAbsent:
		if isUsable, err := m.ensureDirectory(directory.parent); !isUsable {
			return false, err
		}
		file := &outputFile{position: directory.position, source: directory.source, mode: fs.ModeDir | fs.ModePerm}
		if err := file.createDirectoryOrLink(m.localCursor, ""); err != nil {
			return false, m.skipOrFail(err, file)
		}
		directory.state = directoryCreated
	}
	return directory.state == directoryCreated, err
}

func (m *mirror) addConflict(parent *mirrorDirectory, position, source manifest.Position) {
	m.conflicts = append(m.conflicts, source)
	m.extraEntries = append(m.extraEntries, extraEntry{position: position, isSelected: parent.isSelected})
}

func isStagingPosition(position manifest.Position) bool {
	return position == manifest.Position{Name: PartialSuffix}
}

func (m *mirror) isMountPoint(position manifest.Position) bool {
	return len(m.mountPoints) > 0 && m.mountPoints[position.Path()]
}

func (m *mirror) skipMountPoint(source manifest.Position) error {
	localPath := filepath.Join(m.directory.Name(), filepath.FromSlash(m.getLocalPosition(source).Path()))
	return m.skipOrFail(fmt.Errorf("%q %w: %s is a mount point, which needs a sync of its own", source.Path(), ErrConflict, localPath), &outputFile{source: source})
}

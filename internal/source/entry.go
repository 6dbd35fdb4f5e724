package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

var errSpecialFile = errors.New("is a socket, device or named pipe: only regular files, directories and symbolic links can be stored")

// Entry is an entry of a tree on disk.
type Entry struct {
	manifest.Entry
	// LocalPath names the entry in messages.
	LocalPath string
	scope     directoryScope
	Size      int64
	identity  fileIdentity
	// Head is a small file's content, or the start of a large one, whose remainder is in file.
	Head []byte
	File *File
	// err says why the entry may not be published.
	err error
}

func (s *Entry) getFinding() Finding {
	err := s.err
	if pathErr, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		err = pathErr.Err
	}
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		err = fmt.Errorf("cannot be read: %w", err)
	}
	return Finding{Path: s.LocalPath, Err: err}
}

func (s *Entry) close() {
	if s.File != nil {
		_ = s.File.file.Close() // It was only read.
		s.File = nil
	}
}

// inspect reads and checks the entry that info describes. A file of at most maxWholeSize bytes is
// read whole.
func (s *Entry) inspect(ctx context.Context, tree *Tree, parent *os.Root, info fs.FileInfo, maxWholeSize int64) (err error) {
	if unreadable, isUnreadable := info.(localfs.UnreadableEntry); isUnreadable {
		return unreadable.Err
	}
	if err := s.Validate(); err != nil {
		return fmt.Errorf("cannot be stored: %w", err)
	}
	switch info.Mode().Type() {
	case fs.ModeDir:
		s.Type = manifest.EntryDirectory
	case fs.ModeSymlink:
		return s.readLink(tree.root, parent)
	case 0:
		err = s.readFile(ctx, parent, info, maxWholeSize)
	default:
		return errSpecialFile
	}
	switch {
	case err != nil:
		return err
	case identity.IsKeyFile(s.Head):
		return ErrPrivateKey
	case s.scope.isIncluded:
		return nil
	}
	reason := cmp.Or(describeSecretContent(s.Head), describeSecretName(s.Position, tree.names))
	if reason == "" && !s.scope.allowsOwnerOnly && isOwnerOnly(info.Mode()) {
		reason = fmt.Sprintf("only its owner may read it, mode %04o", info.Mode().Perm())
	}
	if reason != "" {
		return fmt.Errorf("%w (%s)", ErrLikelySecret, reason)
	}
	return nil
}

func isOwnerOnly(mode fs.FileMode) bool { return mode&0o044 == 0 }

func (s *Entry) readFile(ctx context.Context, parent *os.Root, listed fs.FileInfo, maxWholeSize int64) error {
	// The entry can have become a link or a named pipe since it was listed.
	file, err := localfs.OpenFile(parent, s.Name, os.O_RDONLY|localfs.NonblockingFlag, 0)
	if err != nil {
		return err
	}
	s.File, err = NewFile(file)
	if err != nil {
		return err
	}
	info := s.File.Info
	if !os.SameFile(info, listed) || info.Mode() != listed.Mode() {
		return errChanged
	}
	if info.Mode()&0o100 != 0 {
		s.Type = manifest.EntryExecutable
	}
	s.Size = info.Size()
	if s.Size > secretScanSize {
		if s.identity, err = s.File.computeIdentity(ctx); err != nil {
			return err
		}
	}
	// The extra byte makes an empty file be read too, because it may only report a size of 0.
	bufferSize := s.Size + 1
	if s.Size > maxWholeSize {
		bufferSize = secretScanSize
	}
	buffer := make([]byte, bufferSize)
	count, _, err := fillBuffer(ctx, s.File, buffer)
	s.Head = buffer[:count]
	if s.Size <= manifest.MaxPackedSize {
		s.close() // Here it runs concurrently with other reads.
	}
	return err
}

func (s *Entry) readLink(root, parent *os.Root) error {
	target, err := parent.Readlink(s.Name)
	if err != nil {
		return err
	}
	s.Type = manifest.EntrySymlink
	s.Target = filepath.ToSlash(target)
	if !s.scope.isIncluded && s.leavesTree(root) {
		return fmt.Errorf("%w (only its target %q would be published, without the content)", ErrExternalLink, target)
	}
	return nil
}

func (s *Entry) leavesTree(root *os.Root) bool {
	switch {
	case path.IsAbs(s.Target) || filepath.VolumeName(s.Target) != "":
		return true
	case !strings.Contains(s.Target, ".."):
		return false
	case strings.HasPrefix(path.Join(s.Directory, s.Target)+"/", "../"):
		return true
	}
	// ".." after another link can leave the tree too. That is the one failure without an errno.
	_, err := root.Stat(s.Path())
	_, isErrno := errors.AsType[syscall.Errno](err)
	return err != nil && !isErrno
}

package ingest

import (
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/source"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// takedownBatchSize is the number of files of one lookup, in a network whose takedowns are too many to copy.
const takedownBatchSize = 4096

var errTakenDown = fmt.Errorf("is %w: a moderator has taken its content down", takedown.ErrBlocked)

// takedownCheck finds the small files whose content hash a takedown names. In a new pack, no reader could recognize them.
// A larger file needs no check, because it has the same chunks in every upload.
type takedownCheck struct {
	ctx        context.Context
	getBlocked func(context.Context) (files.Blocklist, error)
	// isNeeded means that the network has takedowns.
	isNeeded bool

	// pendingKeys has the content hash of each of pendingPaths.
	pendingPaths []string
	pendingKeys  []chunk.Key
	scanErr      source.ScanError
	lookupErr    error
}

func (u *uploader) startTakedownCheck() *takedownCheck {
	check := &takedownCheck{ctx: u.ctx, getBlocked: u.options.GetBlocked}
	if check.getBlocked != nil {
		blocked, err := check.getBlocked(u.ctx)
		check.isNeeded, check.lookupErr = len(blocked) > 0, err
	}
	return check
}

func (c *takedownCheck) addFile(localPath string, content []byte) {
	if !c.isNeeded || c.lookupErr != nil || len(content) == 0 || len(content) > manifest.MaxPackedSize {
		return
	}
	c.pendingPaths, c.pendingKeys = append(c.pendingPaths, localPath), append(c.pendingKeys, chunk.Sum(content))
	if len(c.pendingKeys) == takedownBatchSize {
		c.checkPendingFiles()
	}
}

// checkPendingFiles takes a new blocklist, because one that looks up chunks keeps every answer.
func (c *takedownCheck) checkPendingFiles() {
	var blocked files.Blocklist
	if blocked, c.lookupErr = c.getBlocked(c.ctx); c.lookupErr != nil {
		return
	}
	blocked.LoadChunks(c.pendingKeys...)
	for index, key := range c.pendingKeys {
		if blocked.Overlaps(key, 0, chunk.MaxSize) {
			c.scanErr.AddFinding(source.Finding{Path: c.pendingPaths[index], Err: errTakenDown})
		}
	}
	c.pendingPaths, c.pendingKeys, c.lookupErr = c.pendingPaths[:0], c.pendingKeys[:0], blocked.Err()
}

func (c *takedownCheck) finishCheck() error {
	if len(c.pendingKeys) > 0 && c.lookupErr == nil {
		c.checkPendingFiles()
	}
	switch {
	case len(c.scanErr.Findings) > 0:
		return &c.scanErr
	case c.lookupErr != nil:
		return fmt.Errorf("check the upload for taken-down files: %w", c.lookupErr)
	}
	return nil
}

// scanTree is tree.Scan with a takedownCheck. It passes each accepted entry to onEntry.
func (u *uploader) scanTree(tree *source.Tree, onEntry func(*source.Entry)) (source.ScanSummary, error) {
	check := u.startTakedownCheck()
	tree.ScansPackedFiles = check.isNeeded
	tree.OnScan = func(entry *source.Entry) {
		if entry.Size <= manifest.MaxPackedSize {
			check.addFile(entry.LocalPath, entry.Head)
		}
		onEntry(entry)
	}
	summary, err := tree.Scan(u.ctx)
	if err != nil {
		return summary, err
	}
	return summary, check.finishCheck()
}

// checkSingleFile is the takedownCheck of a file that starts with head, and has no more bytes unless head exceeds manifest.MaxPackedSize.
func (u *uploader) checkSingleFile(localPath string, head []byte) error {
	check := u.startTakedownCheck()
	check.addFile(localPath, head)
	return check.finishCheck()
}

package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/placement"
)

// errLostEntry marks a directory that is known only from its children, and that reportLostPage counts.
var errLostEntry = errors.New("the directory's own entry is on a lost page")

func (a *auditor) reportFiles(item files.Item) error {
	if !item.IsDirectory() {
		return a.reportFile(item)
	}
	reportLostPage := func(page files.LostPage) error { return a.reportLostPage(page, item.Root.CID) }
	for child, err := range a.resolver.WalkWithOptions(a.ctx, item, files.ScanOptions{LoadsFileManifests: true, OnLostPage: reportLostPage}) {
		if err == nil {
			err = a.reportFile(child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) reportLostPage(page files.LostPage, scope manifest.CID) error {
	if a.lostManifests[page.Link.CID.Key] == nil {
		return page.Err
	}
	a.OnFile(FileHealth{
		Path: page.First.Path(), Margin: -1, LostChunks: []chunk.Key{page.Link.CID.Key}, UnnamedCount: int(page.Totals.EntryCount - 1),
		IsLost: a.isExtentLost(files.NewScopedExtent(page.Link, scope)),
	})
	return nil
}

func (a *auditor) reportFile(file files.Item) error {
	if file.Content.Size == 0 && !a.hasUnavailableManifest {
		return nil
	}
	health := FileHealth{Path: file.Path(), Margin: parity.MaxParityCount, liveReplicas: placement.ReplicaCount}
	f := &fileAudit{auditor: a, file: file, health: health, seen: make(map[nestedContent]bool)}
	switch err := f.addDirectoryManifests(); {
	case errors.Is(err, errLostEntry):
		return nil
	case err != nil:
		return err
	}
	if file.Content.Size > 0 {
		if err := f.addContent(file.Content, 0); err != nil {
			return err
		}
	}
	f.health.IsLost = f.health.IsLost && !f.health.IsBlocked
	if file.Content.Size > 0 || f.health.Margin < 0 {
		a.OnFile(f.health)
	}
	return nil
}

// fileAudit derives a file's health from the records of every chunk that a reader of its path needs.
type fileAudit struct {
	*auditor
	file   files.Item
	health FileHealth
	seen   map[nestedContent]bool
}

// nestedContent is a part of a file below depth manifests.
type nestedContent struct {
	manifest.Content
	depth int
}

// addDirectoryManifests covers the root, and the pages down to the one that has the file's entry.
func (f *fileAudit) addDirectoryManifests() error {
	if f.file.Name == "" {
		return nil
	}
	addManifest := func(link manifest.Link, scope manifest.CID) error {
		if f.file.IsDirectory() && f.lostManifests[link.CID.Key] != nil {
			return errLostEntry
		}
		margin, _, err := f.measureExtent(files.NewScopedExtent(link, scope))
		f.addMargin(link, margin, margin < 0)
		return err
	}
	root := f.file.GetRootDirectory()
	if err := addManifest(root.Root, root.Root.CID); err != nil {
		return err
	}
	_, _, err := f.resolver.FindPosition(f.ctx, root, f.file.Position, func(page manifest.Link) error { return addManifest(page, root.GetScope()) })
	return err
}

// addContent rejects what Resolver.findExtent and a fetch would.
func (f *fileAudit) addContent(content manifest.Content, depth int) error {
	if f.seen[nestedContent{content, depth}] {
		return nil
	}
	f.seen[nestedContent{content, depth}] = true
	link, scope := content.Link, f.file.GetScope()
	required := files.Extent{Link: link, Offset: content.Offset, Length: int(content.Size), Scope: scope}
	if link.CID.IsManifest {
		if err := f.addParts(content, depth); err != nil {
			return err
		}
		required = files.NewScopedExtent(link, scope)
		if link == f.file.Root {
			required.Scope = link.CID
		}
	}
	margin, isLost, err := f.measureExtent(required)
	if f.lostManifests[link.CID.Key] != nil {
		margin = -1
	}
	f.addMargin(link, margin, isLost)
	return err
}

func (f *fileAudit) addParts(content manifest.Content, depth int) error {
	if depth == manifest.MaxDepth {
		return files.ErrTooDeep
	}
	if f.lostManifests[content.Link.CID.Key] != nil {
		return nil
	}
	m, err := f.resolver.LoadFileManifest(f.ctx, content, f.file.GetScope())
	for index := 0; err == nil && index < len(m.Parts); index++ {
		err = f.addContent(m.Parts[index], depth+1)
	}
	return err
}

func (f *fileAudit) addMargin(link manifest.Link, margin int, isLost bool) {
	f.health.Margin = min(f.health.Margin, margin)
	if isLost && !slices.Contains(f.health.LostChunks, link.CID.Key) {
		f.health.LostChunks = append(f.health.LostChunks, link.CID.Key)
	}
}

// measureExtent returns the margin that a reader of required has, and whether the holders lack those bytes.
func (f *fileAudit) measureExtent(required files.Extent) (margin int, isLost bool, err error) {
	record := f.chunks[required.Link.CID.Key]
	if record == nil {
		return 0, false, fmt.Errorf("%q has not been checked, because the manifest that lists it was unavailable at first: %w", f.file.Path(), download.ErrTimeout)
	}
	margin, isLost = f.computeMargin(record, required, (*auditRecord).hasRange), !record.hasRange(required)
	if isLost && slices.ContainsFunc(f.blocked, required.Overlaps) {
		f.health.IsBlocked = true
	} else if f.isExtentLost(required) {
		f.health.IsLost = true
	}
	if !required.Link.CID.IsManifest {
		f.health.liveReplicas = min(f.health.liveReplicas, record.LiveReplicas)
	}
	// The manifest of a scope is in no group: each list has a copy of it.
	if required.Link.CID == required.Scope && (!isLost || f.hasList[required.Scope]) {
		margin = parity.MaxParityCount
	}
	if !isLost {
		margin = max(margin, 0)
	}
	return margin, isLost, f.verifySize(record, required)
}

// verifySize fetches a block if a holder contradicts the size in the manifest, because either can be false.
func (a *auditor) verifySize(record *auditRecord, required files.Extent) error {
	if record.Size == 0 || record.Size == required.Link.Size {
		return nil
	}
	request := files.Extent{Link: required.Link, Offset: required.Link.Size - 1, Length: 1}.BuildRequest()
	switch err := a.resolver.FetchFromHolders(a.ctx, request).Err; {
	case err == nil:
		record.Size = required.Link.Size
	case errors.Is(err, download.ErrWrongSize):
		return files.NewWrongSizeError(request)
	case !files.IsChunkFailure(err) || files.IsUnavailable(err):
		return err
	}
	return nil
}

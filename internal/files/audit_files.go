package files

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// errLostEntry marks a directory that is known only from its children, and that reportLostPage counts.
var errLostEntry = errors.New("the directory's own entry is on a lost page")

func (a *auditor) reportFiles(item Item) error {
	if !item.IsDirectory() {
		return a.reportFile(item)
	}
	for child, err := range a.resolver.walk(a.ctx, item, scanOptions{loadsFileManifests: true, onLostPage: a.reportLostPage}) {
		if err == nil {
			err = a.reportFile(child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) reportLostPage(page lostPage) error {
	if a.lostManifests[page.Link.CID.Key] == nil {
		return page.err
	}
	a.OnFile(FileHealth{Path: page.First.Path(), Margin: -1, LostChunks: []chunk.Key{page.Link.CID.Key}, UnnamedCount: int(page.Totals.EntryCount - 1)})
	return nil
}

func (a *auditor) reportFile(file Item) error {
	if file.Content.Size == 0 && !a.hasUnavailableManifest {
		return nil
	}
	f := &fileAudit{auditor: a, file: file, health: FileHealth{Path: file.Path(), Margin: parity.MaxParityCount}, seen: make(map[nestedContent]bool)}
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
	if file.Content.Size > 0 || f.health.Margin < 0 {
		a.OnFile(f.health)
	}
	return nil
}

// fileAudit derives a file's health from the records of every chunk that a reader of its path needs.
type fileAudit struct {
	*auditor
	file   Item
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
		margin, _, err := f.measureExtent(newScopedExtent(link, scope))
		f.addMargin(link, margin, margin < 0)
		return err
	}
	root := f.file.getRootDirectory()
	if err := addManifest(root.Root, root.Root.CID); err != nil {
		return err
	}
	_, _, err := f.resolver.findPosition(f.ctx, root, f.file.Position, func(page manifest.Link) error { return addManifest(page, root.getScope()) })
	return err
}

// addContent rejects what Resolver.findExtent and a fetch would.
func (f *fileAudit) addContent(content manifest.Content, depth int) error {
	if f.seen[nestedContent{content, depth}] {
		return nil
	}
	f.seen[nestedContent{content, depth}] = true
	link, scope := content.Link, f.file.getScope()
	required := extent{link: link, offset: content.Offset, length: int(content.Size), scope: scope}
	if link.CID.IsManifest {
		if err := f.addParts(content, depth); err != nil {
			return err
		}
		required = newScopedExtent(link, scope)
		if link == f.file.Root {
			required.scope = link.CID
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
		return errTooDeep
	}
	if f.lostManifests[content.Link.CID.Key] != nil {
		return nil
	}
	m, err := f.resolver.loadFileManifest(f.ctx, content, f.file.getScope())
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
func (f *fileAudit) measureExtent(required extent) (margin int, isLost bool, err error) {
	record := f.chunks[required.link.CID.Key]
	if record == nil {
		return 0, false, fmt.Errorf("%q has not been checked, because the manifest that lists it was unavailable at first: %w", f.file.Path(), download.ErrTimeout)
	}
	margin, isLost = f.computeMargin(record, required), !record.hasRange(required)
	// The manifest of a scope is in no group: each list has a copy of it.
	if required.link.CID == required.scope && (!isLost || f.hasList[required.scope]) {
		margin = parity.MaxParityCount
	}
	if !isLost {
		margin = max(margin, 0)
	}
	return margin, isLost, f.verifySize(record, required)
}

// verifySize fetches a block if a holder contradicts the size in the manifest, because either can be false.
func (a *auditor) verifySize(record *auditRecord, required extent) error {
	if record.Size == 0 || record.Size == required.link.Size {
		return nil
	}
	request := extent{link: required.link, offset: required.link.Size - 1, length: 1}.buildRequest()
	request.Timeout = a.resolver.timeout
	switch err := (<-a.resolver.fetcher.StartFetch(a.ctx, request)).Err; {
	case err == nil:
		record.Size = required.link.Size
	case errors.Is(err, download.ErrWrongSize):
		return newWrongSizeError(request)
	case !isChunkFailure(err) || isUnavailable(err):
		return err
	}
	return nil
}

package update

import (
	"cmp"
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/receipts"
)

// Result is the outcome of an update.
type Result struct {
	// Entry is the edition that has the changes. In a preview, it has no number.
	catalog.Entry
	Summary Summary
	// ParitySize is the number of bytes that were saved as parity of pages, and as lists.
	ParitySize int64
	// ParityErr is set if the base is large enough for parity, and has none.
	ParityErr, ReceiptErr error
}

// GetScope returns the edition's CID if that is large enough to have parity, and otherwise the zero value.
func (r Result) GetScope() manifest.CID {
	if r.Size <= chunk.MaxSize {
		return manifest.CID{}
	}
	return r.CID
}

// Preview returns what Publish would, and sends nothing.
func (u *Update) Preview() (Result, error) {
	if err := u.checkConflicts(); err != nil {
		return Result{}, err
	}
	discard := func(manifest.CID, []byte, []manifest.Link) error { return nil }
	root, changes, err := u.base.tree.Edit(u.removals, u.Addition.Entries, discard)
	if err != nil {
		return Result{}, err
	}
	result := Result{Summary: Summary{BaseEdition: u.base.Edition, IsBaseRevoked: u.base.IsRevoked, Changes: changes}}
	result.Entry = catalog.Entry{Publisher: u.base.Publisher, Name: u.base.Name, CID: root.Link.CID, Size: root.Totals.Size}
	result.Metadata, err = u.mergeMetadata(u.base.Entry)
	return result, err
}

// Publish saves the changed pages, and records the edition. journal, which may be nil, has the receipts of the Addition.
func (u *Update) Publish(ctx context.Context, saver ingest.Saver, options ingest.PutOptions, journal *receipts.Journal) (Result, error) {
	// An attempt that finds the changes in place only confirms an earlier one.
	var latest, saved Result
	entry, err := u.catalog.Update(ctx, u.request.Publisher, u.name, func(base catalog.Entry) (_ catalog.Revision, err error) {
		if err := u.openBase(ctx, base); err != nil {
			return catalog.Revision{}, err
		}
		if latest, err = u.Preview(); err != nil {
			return catalog.Revision{}, err
		}
		revision := catalog.Revision{CID: latest.CID, Size: latest.Size, Metadata: latest.Metadata, Save: func() error { return nil }}
		if latest.CID != base.CID {
			revision.Save = func() error {
				saved = latest
				return u.savePages(ctx, saver, options, journal, &saved)
			}
		}
		return revision, nil
	})
	if err != nil {
		return Result{}, fmt.Errorf("the update of %s/%s is not confirmed, and is safe to repeat: %w", u.publisher, u.name, err)
	}
	result := latest
	if saved.CID == entry.CID || saved.CID.IsManifest && latest.Summary.Changes == (manifest.Changes{}) {
		result = saved
	}
	result.Entry = entry
	return result, nil
}

// savePages takes a result of Preview, and completes it.
func (u *Update) savePages(ctx context.Context, saver ingest.Saver, options ingest.PutOptions, journal *receipts.Journal, result *Result) error {
	// A tree that an earlier edition had keeps its lists. Readers try only a few.
	hasLists := result.Size > chunk.MaxSize && u.resolver.HasParityLists(ctx, result.CID)
	inherited, err := u.base.waitForParity()
	if err != nil {
		return err
	}
	if inherited == nil && u.base.tree.Root.Totals.Size > chunk.MaxSize && !options.OmitParity {
		result.ParityErr = fmt.Errorf("edition %d has no parity for its files to keep", u.base.Edition)
	}
	options.OmitParity = result.Size <= chunk.MaxSize || hasLists || options.OmitParity && inherited == nil

	bundle := &receipts.Update{Base: u.base.CID, BaseManifests: []*manifest.Manifest{u.base.tree.Root}}
	options.Journal = bundle
	tree := u.base.tree
	tree.LoadPage = func(page manifest.Page, limit *manifest.Position) (*manifest.Manifest, error) {
		m, err := u.base.tree.LoadPage(page, limit)
		bundle.BaseManifests = append(bundle.BaseManifests, m)
		return m, err
	}
	revision := ingest.Revision{Added: u.Addition.Parity, Inherited: *cmp.Or(inherited, new(parity.List))}
	revision.Margin = max(revision.Inherited.GetMargin(), revision.Added.GetMargin(), parity.MinParityCount)
	if !options.OmitParity {
		planRegrouping(ctx, u.resolver, &revision)
	}
	revision.SavePages = func(save manifest.SaveFunc) (manifest.Page, error) {
		root, _, err := tree.Edit(u.removals, u.Addition.Entries, save)
		return root, err
	}
	saved, err := ingest.SaveRevision(ctx, saver, revision, options)
	result.ParitySize = saved.ParitySize
	if err == nil && journal != nil {
		result.ReceiptErr = journal.CommitUpdate(result.CID, bundle)
	}
	return err
}

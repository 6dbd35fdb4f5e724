package browser

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// entryBatchSize is how many entries of a directory the page adds at a time.
	entryBatchSize = 500
	maxCatalogRows = 200
)

// Entry is an element of a directory.
type Entry struct {
	Anchor
	IsDirectory bool  `json:"isDirectory"`
	Size        int64 `json:"size"`
	// Target is that of a symbolic link.
	Target string `json:"target,omitempty"`
}

// sendEntries sends at least one batch. Each but the last has entryBatchSize entries.
func (c *Client) sendEntries(ctx context.Context, t target, send SendFunc) error {
	if !t.item.IsDirectory() {
		return files.ErrNotDirectory
	}
	// The links are relative, so the page can keep a name in them.
	var directory Anchor
	batch := []Entry{}
	for item, err := range c.Resolver.List(ctx, t.item) {
		if err != nil {
			return err
		}
		if len(batch) == entryBatchSize {
			if err := send(Message{Entries: batch}); err != nil {
				return err
			}
			batch = nil
		}
		batch = append(batch, Entry{Anchor: directory.newChild(item.Name), IsDirectory: item.IsDirectory(), Size: item.Content.Size, Target: item.Target})
	}
	return send(Message{Entries: batch})
}

// CatalogResult has the latest listed edition of each name, and the uploads without a name.
type CatalogResult struct {
	Rows []CatalogRow `json:"rows"`
	// IsTruncated means that more entries match.
	IsTruncated bool `json:"isTruncated"`
}

// CatalogRow links to the name of its entry or, if there is none, to the CID.
type CatalogRow struct {
	Anchor
	Entry catalog.Entry `json:"entry"`
}

// sendCatalog also sends the rows that precede an error.
func (c *Client) sendCatalog(ctx context.Context, search string, send SendFunc) (listErr error) {
	filter := wire.CatalogFilter{Search: search}
	if err := catalog.CheckFilter(filter); err != nil {
		return err
	}
	result := CatalogResult{Rows: []CatalogRow{}}
	latest := make(map[chunk.Key]catalog.Entry)
	for entry, err := range c.Catalog.List(ctx, filter) {
		if listErr = err; err != nil || entry.IsVoid {
			continue
		}
		known, isKnown := latest[entry.GetKey()]
		if result.IsTruncated = !isKnown && len(latest) == maxCatalogRows; result.IsTruncated {
			break
		}
		if entry.Edition >= known.Edition {
			latest[entry.GetKey()] = entry
		}
	}
	for _, entry := range latest {
		reference := catalog.Reference{CID: entry.CID, Publisher: entry.Publisher, Name: entry.Name}
		result.Rows = append(result.Rows, CatalogRow{Anchor: listAnchors(reference)[0], Entry: entry})
	}
	slices.SortFunc(result.Rows, func(a, b CatalogRow) int { return catalog.Compare(a.Entry, b.Entry) })
	if err := send(Message{Catalog: &result}); err != nil {
		return err
	}
	return listErr
}

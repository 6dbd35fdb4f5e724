package lumen

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	// ErrInvalidName means that a NAME or PUBLISHER/NAME is malformed.
	ErrInvalidName = catalog.ErrInvalidName
	// ErrCatalogIncomplete ends a listing that may lack entries of nodes that did not answer. It wraps [ErrTimeout].
	ErrCatalogIncomplete = catalog.ErrIncomplete
)

// CatalogEntry has the Publisher, Name, Edition, CID and Size of an upload, and the PublicKey that
// signed it, which IsRevoked or not. Name is empty, and Edition 0, for an upload without a name.
// No name resolves to an entry that IsVoid, which is one after a cutoff: see [NewCutoff].
type CatalogEntry = catalog.Entry

// CatalogIncompleteError wraps [ErrCatalogIncomplete]. It has the Count of the chunks that may be
// entries and were not delivered, and the Keys of up to 1,000. If UnresponsiveVoterCount or
// OfflineTableCount is not 0, further entries can be missing.
type CatalogIncompleteError = catalog.IncompleteError

// NewCutoff returns a further argument for the Revoke method of a [Network] that revokes publisher. It
// voids that key's editions of name after lastEdition or, with an empty name, all of its entries. It also
// applies to the names that differ from name only in i and ı, which [NewScopedCutoff] avoids.
func NewCutoff(publisher identity.PublicKey, name string, lastEdition uint64) identity.PublicKey {
	return catalog.NewCutoff(publisher, name, lastEdition)
}

// NewScopedCutoff is [NewCutoff] for exactly one name. Pass all of its elements to one call of the Revoke method of network.
func NewScopedCutoff(network *Network, publisher identity.PublicKey, name string, lastEdition uint64) ([]identity.PublicKey, error) {
	list, err := network.ParseRevocations(network.Revocations)
	if err != nil {
		return nil, err
	}
	return catalog.NewScopedCutoff(list.Keys, publisher, name, lastEdition), nil
}

// CatalogFilter selects entries by their whole Publisher and Name, and by the words of Search, each of
// which is the CID or a part of PUBLISHER/NAME. Letter case is ignored, and the zero value selects all.
type CatalogFilter = wire.CatalogFilter

// Reference is CID[/PATH] or PUBLISHER/NAME[/PATH], with the fields CID, Publisher, Name and Path.
type Reference = catalog.Reference

// ParseReference returns an error that wraps [ErrInvalidCID] or [ErrInvalidName].
func ParseReference(text string) (Reference, error) { return catalog.ParseReference(text) }

func (c *Client) getCatalog() catalog.Client {
	return catalog.Client{Backend: c.backend, Network: c.network.ID, Timeout: c.timeout}
}

// Resolve turns CID[/PATH] or PUBLISHER/NAME[/PATH] into the arguments of the client's other methods.
// Only a name needs the network, as in [Client.ResolveName].
func (c *Client) Resolve(ctx context.Context, reference string) (cid CID, path string, err error) {
	parsed, err := ParseReference(reference)
	if err != nil || parsed.Name == "" {
		return parsed.CID, parsed.Path, err
	}
	entry, err := c.ResolveName(ctx, parsed.Publisher, parsed.Name)
	return entry.CID, parsed.Path, err
}

// ResolveName returns the latest edition of a name, and never one older than was acknowledged before
// the call. Editions that a revocation has voided do not count. The error wraps [ErrNotFound] if the
// name has none, and [ErrTimeout] in any doubt.
func (c *Client) ResolveName(ctx context.Context, publisher, name string) (CatalogEntry, error) {
	return c.getCatalog().Resolve(ctx, publisher, name)
}

// ListCatalog yields the entries that match filter, in bounded memory. Each run of 16,384 is sorted by
// publisher, name and edition. An error is the last element.
func (c *Client) ListCatalog(ctx context.Context, filter CatalogFilter) iter.Seq2[CatalogEntry, error] {
	const runLength = 1 << 14
	return func(yield func(CatalogEntry, error) bool) {
		var run []CatalogEntry
		yieldRun := func() bool {
			slices.SortFunc(run, catalog.Compare)
			isStopped := slices.ContainsFunc(run, func(entry CatalogEntry) bool { return !yield(entry, nil) })
			run = run[:0]
			return !isStopped
		}
		for entry, err := range c.getCatalog().List(ctx, filter) {
			if err != nil {
				if yieldRun() {
					yield(CatalogEntry{}, err)
				}
				return
			}
			run = append(run, entry)
			if len(run) == runLength && !yieldRun() {
				return
			}
		}
		yieldRun()
	}
}

// PublisherUsage sums a publisher's entries. Content that several of them share counts for each.
type PublisherUsage struct {
	Publisher  string `json:"publisher"`
	EntryCount int    `json:"entry_count"`
	Size       int64  `json:"size"`
}

// SumCatalog returns the usage of each publisher, the largest first. With an error, it covers a part of the catalog.
func (c *Client) SumCatalog(ctx context.Context, filter CatalogFilter) (_ []PublisherUsage, listErr error) {
	usages := make(map[string]PublisherUsage)
	for entry, err := range c.getCatalog().List(ctx, filter) {
		listErr = err
		if err == nil {
			key := catalog.NormalizePublisher(entry.Publisher)
			size := usages[key].Size + min(entry.Size, math.MaxInt64-usages[key].Size)
			usages[key] = PublisherUsage{Publisher: entry.Publisher, EntryCount: usages[key].EntryCount + 1, Size: size}
		}
	}
	return slices.SortedFunc(maps.Values(usages), func(a, b PublisherUsage) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Publisher, b.Publisher))
	}), listErr
}

// AddToCatalog records content that is already saved, as [Client.Put] does for new content. With a
// name, it becomes the latest edition of that name. It returns a [RefusedError] if a chunk of
// the content has not been saved.
func (c *Client) AddToCatalog(ctx context.Context, cid CID, name string, publisher *Publisher) (CatalogEntry, error) {
	if err := upload.CheckPublisher(c.network, publisher); err != nil {
		return CatalogEntry{}, err
	}
	if err := c.checkName(name, publisher); err != nil {
		return CatalogEntry{}, err
	}
	root, err := c.resolver.Stat(ctx, cid, "")
	if err != nil {
		return CatalogEntry{}, err
	}
	if err := c.newChecker().ConfirmSaved(ctx, root, publisher); err != nil {
		return CatalogEntry{}, err
	}
	return c.getCatalog().Record(ctx, publisher, name, cid, root.Totals.Size)
}

// checkName returns an error unless name is empty, or publisher can publish it.
func (c *Client) checkName(name string, publisher *Publisher) error {
	if name == "" {
		return nil
	}
	var key ChunkKey
	if err := identity.NewCertificateVerifier(c.network).Verify(key, publisher.Authorize(c.network.ID, key)); err != nil {
		return &RefusedError{Cause: CauseUnauthorized, Reason: "a name needs a publisher key of this network, even if the network is open"}
	}
	_, err := catalog.NewEntry(publisher, name)
	return err
}

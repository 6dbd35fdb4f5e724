package lumen

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	// ErrInvalidName means that a NAME or PUBLISHER/NAME is malformed.
	ErrInvalidName = catalog.ErrInvalidName
	// ErrCatalogIncomplete ends a listing that lacks the entries whose holders did not answer. It wraps [ErrTimeout].
	ErrCatalogIncomplete = catalog.ErrIncomplete
)

// CatalogEntry has the Publisher, Name, Edition, CID and Size of an upload, and the PublicKey that
// signed it, which IsRevoked or not. Name is empty, and Edition 0, for an upload without a name.
type CatalogEntry = catalog.Entry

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
// the call. The error wraps [ErrNotFound] if the name has none, and [ErrTimeout] in any doubt.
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

// AddToCatalog records content that is already saved, as [Client.Put] does for new content. With a
// name, it becomes the latest edition of that name. It fails if the content's root cannot be fetched.
func (c *Client) AddToCatalog(ctx context.Context, cid CID, name string, publisher *Publisher) (CatalogEntry, error) {
	if err := c.checkPublisher(publisher); err != nil {
		return CatalogEntry{}, err
	}
	record, cancel, err := c.prepareEntry(ctx, name, publisher)
	if err != nil {
		return CatalogEntry{}, err
	}
	defer cancel()
	root, err := c.resolver.Stat(ctx, cid, "")
	if err != nil {
		return CatalogEntry{}, err
	}
	return record(cid, root.Totals.Size)
}

// prepareEntry checks name, and dials its tables and voters until cancel is called.
func (c *Client) prepareEntry(ctx context.Context, name string, publisher *Publisher) (record func(CID, int64) (CatalogEntry, error), cancel func(), err error) {
	record = func(cid CID, size int64) (CatalogEntry, error) {
		return c.getCatalog().Record(ctx, publisher, strings.TrimSpace(name), cid, size)
	}
	if name == "" {
		return record, func() {}, nil
	}
	var key ChunkKey
	if err := identity.NewCertificateVerifier(c.network).Verify(key, publisher.Authorize(c.network.ID, key)); err != nil {
		return nil, nil, &RefusedError{Cause: CauseUnauthorized, Reason: "a name needs a publisher key of this network, even if the network is open"}
	}
	if err := catalog.CheckName(publisher.Name(), strings.TrimSpace(name)); err != nil {
		return nil, nil, err
	}
	lookupCtx, cancel := context.WithCancel(ctx)
	go func() { _, _ = c.ResolveName(lookupCtx, publisher.Name(), name) }() // record repeats the lookup.
	return record, cancel, nil
}

// putAndRecord is put, followed by the catalog entry.
func (c *Client) putAndRecord(ctx context.Context, input source, options PutOptions) (PutResult, error) {
	record, cancel, err := c.prepareEntry(ctx, options.Name, options.Publisher)
	if err != nil {
		return PutResult{}, err
	}
	defer cancel()
	result, err := c.put(ctx, input, options)
	if err != nil {
		return result, err
	}
	entry, err := record(result.CID, result.Size)
	if err != nil && options.Name != "" {
		_, _ = c.getCatalog().Record(ctx, options.Publisher, "", result.CID, result.Size) // This needs no read quorum.
		return result, fmt.Errorf("the content is saved as %s, but its name is not (`lumen catalog add` repeats that step): %w", result.CID, err)
	}
	result.CatalogErr = err
	if entry.Name != "" {
		result.Publisher = entry.Publisher
		result.Name = entry.Name
		result.Edition = entry.Edition
	}
	return result, nil
}

package lumen

import (
	"context"
	"iter"
	"log/slog"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/quota"
	"github.com/lumen-archive/lumen/internal/search"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	// ErrInvalidName means that a NAME or PUBLISHER/NAME is malformed.
	ErrInvalidName = catalog.ErrInvalidName
	// ErrInvalidMetadata means that a key or a value is malformed, or that they exceed 2,048 bytes together.
	ErrInvalidMetadata = catalog.ErrInvalidMetadata
	// ErrInvalidCursor means that a [CatalogCursor] is damaged, or is of another network or filter.
	ErrInvalidCursor = catalog.ErrInvalidCursor
	// ErrCatalogIncomplete ends a listing that lacks the entries of voters that did not answer. It wraps [ErrTimeout].
	ErrCatalogIncomplete = catalog.ErrIncomplete
	// ErrInvalidQuery means that a [SearchQuery] is beyond its limits, or has a malformed After.
	ErrInvalidQuery = search.ErrInvalidQuery
	// ErrSearchIncomplete accompanies a [SearchPage] that may lack results. It wraps [ErrTimeout].
	ErrSearchIncomplete = search.ErrIncomplete
)

// CatalogEntry has the Publisher, Name, Edition, CID, Size and Metadata of an upload, the time at which it was
// PublishedAt, and the PublicKey that signed it, which IsRevoked or not. Name is empty, and Edition 0, for an upload
// without a name. No name resolves to an entry that IsVoid, which is one after a cutoff: see [NewCutoff].
type CatalogEntry = catalog.Entry

// CatalogMetadata is a comparable set of keys and values. Its method ToMap returns them.
type CatalogMetadata = catalog.Metadata

// CatalogIncompleteError wraps [ErrCatalogIncomplete]. It has the Shards whose entries are missing, and a Cause.
type CatalogIncompleteError = catalog.IncompleteError

// CatalogCursor is opaque text that stands for the entries that a listing has yielded.
type CatalogCursor = catalog.Cursor

// CatalogProgress has the Cursor of a listing. A listing fails while LostCount chunks that may be entries have had
// no replica since the catalog was imported or rebuilt. LostChunks has the keys of up to 1,000.
type CatalogProgress = catalog.Progress

// NewCutoff returns a further argument for the Revoke method of a [Network] that revokes publisher. It
// voids that key's editions of name after lastEdition or, with an empty name, all of its entries.
func NewCutoff(publisher identity.PublicKey, name string, lastEdition uint64) identity.PublicKey {
	return catalog.NewCutoff(publisher, name, lastEdition)
}

// NewScopedCutoff returns the result of [NewCutoff] in a slice.
//
// Deprecated: NewCutoff applies to exactly one name too.
func NewScopedCutoff(_ *Network, publisher identity.PublicKey, name string, lastEdition uint64) ([]identity.PublicKey, error) {
	return []identity.PublicKey{NewCutoff(publisher, name, lastEdition)}, nil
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

// Resolve turns CID[/PATH] or PUBLISHER/NAME[@EDITION][/PATH] into the arguments of the client's other methods.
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
// name has none, and [ErrTimeout] in any doubt. NAME@EDITION selects an edition, unless a name has that spelling.
func (c *Client) ResolveName(ctx context.Context, publisher, name string) (CatalogEntry, error) {
	return c.getCatalog().Resolve(ctx, publisher, name)
}

// ListEditions returns the editions of a name that NAME@EDITION resolves to, the oldest first.
func (c *Client) ListEditions(ctx context.Context, publisher, name string) ([]CatalogEntry, error) {
	return c.getCatalog().ListEditions(ctx, publisher, name)
}

// ListCatalog yields every entry that matches filter and was acknowledged before the call, or ends with an error.
// Its memory is bounded: each run of 16,384 entries is sorted by publisher, name and edition.
func (c *Client) ListCatalog(ctx context.Context, filter CatalogFilter) iter.Seq2[CatalogEntry, error] {
	return func(yield func(CatalogEntry, error) bool) {
		c.ListCatalogSince(ctx, filter, new(CatalogProgress))(yield)
	}
}

// ListCatalogSince is [Client.ListCatalog] for the entries that progress.Cursor, which may be empty, does not stand
// for. It can repeat a few of the others. Unless the loop is left early, progress then covers all that it has yielded,
// also after an error, except one with LostChunks.
func (c *Client) ListCatalogSince(ctx context.Context, filter CatalogFilter, progress *CatalogProgress) iter.Seq2[CatalogEntry, error] {
	const runLength = 1 << 14
	return func(yield func(CatalogEntry, error) bool) {
		var run []CatalogEntry
		yieldRun := func() bool {
			catalog.Sort(run)
			isStopped := slices.ContainsFunc(run, func(entry CatalogEntry) bool { return !yield(entry, nil) })
			run = run[:0]
			return !isStopped
		}
		listed := *progress
		var listErr error
		for entry, err := range c.getCatalog().ListSince(ctx, filter, &listed) {
			if listErr = err; err != nil {
				break
			}
			run = append(run, entry)
			if len(run) == runLength && !yieldRun() {
				return
			}
		}
		if !yieldRun() {
			return
		}
		*progress = listed
		if listErr != nil {
			yield(CatalogEntry{}, listErr)
		}
	}
}

// PublisherUsage has the EntryCount and Size of a Publisher's entries, and the StoredBytes and Quota of its keys.
// Content that several entries share counts for each in Size, and once in StoredBytes.
type PublisherUsage = quota.PublisherUsage

// SumCatalog returns the usage of each publisher, the largest first. With an error, it covers a part of the catalog,
// or lacks the stored bytes.
func (c *Client) SumCatalog(ctx context.Context, filter CatalogFilter) ([]PublisherUsage, error) {
	report := make(quota.Report)
	if err := report.AddEntries(c.getCatalog().List(ctx, filter)); err != nil {
		return report.ListRows(), err
	}
	usage, err := c.backend.MeasureUsage(ctx, survey.UsageQuery{})
	report.AddUsage(usage, filter)
	return report.ListRows(), err
}

// AddToCatalog records content that is already saved, as [Client.Put] does for new content. With a
// name, it becomes the latest edition of that name. It returns a [RefusedError] if a chunk of
// the content has not been saved.
func (c *Client) AddToCatalog(ctx context.Context, cid CID, name string, publisher *Publisher) (CatalogEntry, error) {
	return c.AddToCatalogWithMetadata(ctx, cid, name, publisher, nil)
}

// AddToCatalogWithMetadata is [Client.AddToCatalog] with metadata as in [PutOptions].
func (c *Client) AddToCatalogWithMetadata(ctx context.Context, cid CID, name string, publisher *Publisher, metadata map[string]string) (CatalogEntry, error) {
	if err := upload.CheckPublisher(c.network, publisher); err != nil {
		return CatalogEntry{}, err
	}
	publication, err := c.newPublication(name, publisher, metadata)
	if err != nil {
		return CatalogEntry{}, err
	}
	root, err := c.resolver.Stat(ctx, cid, "")
	if err != nil {
		return CatalogEntry{}, err
	}
	if err := c.newChecker().ConfirmSaved(ctx, root, publisher); err != nil {
		return CatalogEntry{}, err
	}
	publication.CID = cid
	publication.Size = root.Totals.Size
	return c.getCatalog().Record(ctx, publication)
}

// newPublication returns one without content, or an error if publisher cannot publish name or metadata.
func (c *Client) newPublication(name string, publisher *Publisher, metadata map[string]string) (publication catalog.Publication, err error) {
	publication = catalog.Publication{Publisher: publisher, Name: name}
	if publication.Metadata, err = catalog.NewMetadata(metadata); err != nil || name == "" {
		return publication, err
	}
	var key ChunkKey
	if err := identity.NewCertificateVerifier(c.network).Verify(key, publisher.Authorize(c.network.ID, key)); err != nil {
		return publication, &RefusedError{Cause: CauseUnauthorized, Reason: "a name needs a publisher key of this network, even if the network is open"}
	}
	_, err = catalog.NewEntry(publisher, name)
	return publication, err
}

// SearchQuery has the Text to search for, of up to 512 bytes and 64 words. An empty one selects all works, the latest first.
// Limit is the most results of a page: up to 1,000, and 50 if zero. After is the Next of the previous page.
type SearchQuery = search.Query

// SearchPage has Results, the best first. Next is empty on the last page. Gaps says why results may be missing.
type SearchPage = search.Page

// SearchResult is a work or, if Path is set, one of its files, with its Size. Publisher, Name, Edition, CID, Metadata,
// PublishedAt and IsRevoked are those of the work's [CatalogEntry]. PathBase64 is set if Path is not UTF-8.
type SearchResult = search.Result

// SearchIndexOptions configures [Client.OpenSearchIndex]. The zero value is ready to use.
type SearchIndexOptions struct {
	// MaxPublisherSize bounds the bytes of one publisher's paths and words, before compression. Zero is 4 GiB.
	MaxPublisherSize int64
	// OnProgress, if set, is called concurrently with each number of files that have been added.
	OnProgress func(fileCount int)
	// Logger receives the failures of updates. Nil discards them.
	Logger *slog.Logger
}

// SearchIndex is a full-text index of the catalog's metadata, names and paths. It is safe for concurrent use.
type SearchIndex struct {
	index  *search.Index
	client *Client
}

// OpenSearchIndex keeps an index in directory, which it creates if necessary. Processes and networks can share a
// directory, and a damaged or deleted index is rebuilt. Close it before the client.
func (c *Client) OpenSearchIndex(directory string, options SearchIndexOptions) (*SearchIndex, error) {
	index, err := search.Open(search.Config{
		Directory: directory, Network: c.network.ID, Catalog: c.getCatalog(), Resolver: c.resolver, ReadRevocations: c.backend.ReadRevocationSet,
		MaxPublisherSize: options.MaxPublisherSize, OnProgress: options.OnProgress, Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	return &SearchIndex{index: index, client: c}, nil
}

// Search returns the works and files that have each word of the query, except void and taken-down ones. It first updates the
// index, unless [SearchIndex.Follow] does that. With [ErrSearchIncomplete], the page has the results that are known.
func (x *SearchIndex) Search(ctx context.Context, query SearchQuery) (SearchPage, error) {
	return x.index.Search(ctx, query, search.Filter{Resolver: x.client.resolver})
}

// Follow keeps the index current in the background until Close, so that a search does not wait for the catalog.
func (x *SearchIndex) Follow() { x.index.Follow() }

// Close releases the index's file.
func (x *SearchIndex) Close() error { return x.index.Close() }

package lumen

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/repair"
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

// AddToCatalog records content that is already saved, as [Client.Put] does for new content. With a
// name, it becomes the latest edition of that name. It returns a [RefusedError] if a chunk of
// the content has not been saved.
func (c *Client) AddToCatalog(ctx context.Context, cid CID, name string, publisher *Publisher) (CatalogEntry, error) {
	if err := c.checkPublisher(publisher); err != nil {
		return CatalogEntry{}, err
	}
	if err := c.checkName(name, publisher); err != nil {
		return CatalogEntry{}, err
	}
	root, err := c.resolver.Stat(ctx, cid, "")
	if err != nil {
		return CatalogEntry{}, err
	}
	checkChunk := func(ctx context.Context, audited files.AuditedChunk) (files.ChunkState, error) {
		return files.ChunkState{IsAvailable: true}, c.confirmSaved(ctx, audited.Key, publisher)
	}
	audit := files.AuditOptions{CheckChunk: checkChunk, Concurrency: maxConcurrentChecks, OmitParity: true, OnFile: func(FileHealth) {}}
	if err := c.resolver.Audit(ctx, root, audit); err != nil {
		return CatalogEntry{}, err
	}
	return c.getCatalog().Record(ctx, publisher, name, cid, root.Totals.Size)
}

// confirmSaved returns nil if key has its receipts and its mark, which it writes if needed. A mark alone
// proves no receipts, because a network repair marks every stored chunk.
func (c *Client) confirmSaved(ctx context.Context, key ChunkKey, publisher *Publisher) error {
	health, err := c.checkChunk(ctx, key, false)
	if err != nil {
		return err
	}
	refusal := &RefusedError{Key: key, ReceiptCount: len(health.Holders), Reason: "the content is not saved completely, so repair it or upload it again"}
	if len(health.Holders) < ReplicaCount {
		return refusal
	}
	const markTimeout = 5 * time.Second
	markCtx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if isMarked, err := c.backend.FindCatalogMarks(markCtx, catalog.MarkPair{key, key}); isMarked && err == nil {
		return nil
	}
	if !health.hasHolder(repair.Verified, repair.Unverified) && !health.hasDenylistedReplica {
		return refusal
	}
	mark := wire.SavedKey{Key: key, Authorization: publisher.Authorize(c.network.ID, key)}
	return c.backend.WriteCatalog(ctx, catalog.Write{Marks: []wire.SavedKey{mark}, IsChunkMark: true})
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

// putAndRecord is put, followed by the catalog entry, which is prepared while the last chunks are saved.
func (c *Client) putAndRecord(ctx context.Context, input source, options PutOptions) (PutResult, error) {
	// A node in this process ends the call when it closes, even while the input blocks.
	if local, isLocal := c.backend.(interface {
		BindContext(context.Context) (context.Context, context.CancelFunc)
	}); isLocal {
		var unbind context.CancelFunc
		ctx, unbind = local.BindContext(ctx)
		defer unbind()
	}
	if err := c.checkName(options.Name, options.Publisher); err != nil {
		return PutResult{}, err
	}
	recordCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var entry CatalogEntry
	var recording errgroup.Group
	putDone := make(chan struct{})
	waitUntilSaved := func() error {
		<-putDone
		return context.Cause(recordCtx)
	}
	options.onRoot = func(cid CID, size int64) {
		recording.Go(func() (err error) {
			entry, err = c.getCatalog().RecordWhenSaved(recordCtx, options.Publisher, options.Name, cid, size, waitUntilSaved)
			return err
		})
	}
	uploaded := new(files.UploadedParity)
	result, putErr := c.put(ctx, input, options, uploaded)
	if putErr != nil {
		cancel()
	}
	close(putDone)
	err := recording.Wait()
	switch {
	case putErr != nil:
		return result, putErr
	case options.Name == "":
		result.CatalogErr, err = err, nil
	case err != nil:
		_, _ = c.getCatalog().Record(ctx, options.Publisher, "", result.CID, result.Size) // This needs fewer voters.
		err = fmt.Errorf("the content is saved as %s, but its name is not confirmed (`lumen catalog add` repeats that step): %w", result.CID, err)
	default:
		result.Publisher = entry.Publisher
		result.Name = entry.Name
		result.Edition = entry.Edition
	}
	c.replaceParityForNewTakedowns(ctx, uploaded, options.Publisher, &result)
	return result, err
}

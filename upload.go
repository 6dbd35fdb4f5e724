package lumen

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/quota"
	"github.com/lumen-archive/lumen/internal/receipts"
	"github.com/lumen-archive/lumen/internal/source"
	"github.com/lumen-archive/lumen/internal/update"
	"github.com/lumen-archive/lumen/internal/upload"
)

// uploadSource is the input of an upload.
type uploadSource func(context.Context, ingest.Saver, ingest.PutOptions) (ingest.PutResult, error)

// uploadInput is reader or, if that is nil, path.
type uploadInput struct {
	reader io.Reader
	path   string
}

func (i uploadInput) newSource() uploadSource {
	return func(ctx context.Context, saver ingest.Saver, options ingest.PutOptions) (ingest.PutResult, error) {
		if i.reader != nil {
			return ingest.PutReader(ctx, saver, i.reader, options)
		}
		return ingest.PutPath(ctx, saver, i.path, options)
	}
}

func (i uploadInput) newAdditionSource(addition *ingest.Addition) uploadSource {
	return func(ctx context.Context, saver ingest.Saver, options ingest.PutOptions) (ingest.PutResult, error) {
		switch {
		case i.reader != nil:
			return addition.PutReader(ctx, saver, i.reader, options)
		case i.path != "":
			return addition.PutPath(ctx, saver, i.path, options)
		}
		return ingest.PutResult{}, nil
	}
}

// preview takes ingest.PutOptions.GetBlocked, or nil without a network.
func (s uploadSource) preview(ctx context.Context, options PutOptions, getBlocked func(context.Context) (files.Blocklist, error)) (PutResult, error) {
	return s.save(ctx, ingest.DiscardSaver{}, options, ingest.PutOptions{OmitParity: true, GetBlocked: getBlocked})
}

// save adds to fileOptions those options that need no network.
func (s uploadSource) save(ctx context.Context, saver ingest.Saver, options PutOptions, fileOptions ingest.PutOptions) (PutResult, error) {
	fileOptions.Selection = options.getSelection()
	fileOptions.OnProgress = options.OnProgress
	if options.OnEntry != nil {
		fileOptions.OnEntry = func(item files.Item) { options.OnEntry(newEntry(item)) }
	}
	var excludedCount int
	checkScan := fileOptions.OnScan
	fileOptions.OnScan = func(summary source.ScanSummary) error {
		excludedCount = summary.ExcludedCount
		if options.OnScan != nil {
			options.OnScan(summary.Size)
		}
		if checkScan == nil {
			return nil
		}
		return checkScan(summary)
	}
	result, err := s(ctx, saver, fileOptions)
	if err != nil {
		return PutResult{}, err
	}
	return PutResult{CID: result.CID, Size: result.Size, ExcludedCount: excludedCount, ParitySize: result.ParitySize, ParityErr: result.ParityErr}, nil
}

func (c *Client) putInput(ctx context.Context, input uploadInput, options PutOptions) (PutResult, error) {
	// A node in this process ends the call when it closes, even while the input blocks.
	if local, isLocal := c.backend.(interface {
		BindContext(context.Context) (context.Context, context.CancelFunc)
	}); isLocal {
		var unbind context.CancelFunc
		ctx, unbind = local.BindContext(ctx)
		defer unbind()
	}
	switch {
	case options.isUpdate():
		return c.putOnto(ctx, input, options)
	case options.DryRun:
		return input.newSource().preview(ctx, options, nil)
	case options.OnDrop != nil && options.Name != "" && options.Publisher != nil:
		return c.putAndReportDrop(ctx, input.newSource(), options)
	}
	return c.putAndRecord(ctx, input.newSource(), options)
}

func (c *Client) putAndReportDrop(ctx context.Context, input uploadSource, options PutOptions) (PutResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	detector := update.StartDropDetector(ctx, c.resolver, c.getCatalog(), options.Publisher.Name(), options.Name)
	onEntry := options.OnEntry
	options.OnEntry = func(entry Entry) {
		detector.AddPath(entry.Path)
		if onEntry != nil {
			onEntry(entry)
		}
	}
	result, err := c.putAndRecord(ctx, input, options)
	if err != nil {
		return result, err
	}
	if previous, isDropped := detector.FindDroppedEdition(); isDropped {
		options.OnDrop(previous)
	}
	return result, nil
}

// putAndRecord is put, followed by the catalog entry, which is prepared while the last chunks are saved.
func (c *Client) putAndRecord(ctx context.Context, input uploadSource, options PutOptions) (PutResult, error) {
	publication, err := c.newPublication(options.Name, options.Publisher, options.Metadata)
	if err != nil {
		return PutResult{}, err
	}
	recordCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var entry CatalogEntry
	var recording errgroup.Group
	putDone := make(chan struct{})
	publication.WaitUntilSaved = func() error {
		<-putDone
		return context.Cause(recordCtx)
	}
	options.onRoot = func(cid CID, size int64) {
		publication.CID = cid
		publication.Size = size
		recording.Go(func() (err error) {
			entry, err = c.getCatalog().Record(recordCtx, publication)
			return err
		})
	}
	uploaded := new(ingest.UploadedParity)
	result, putErr := c.put(ctx, input, options, uploaded)
	if putErr != nil {
		cancel()
	}
	close(putDone)
	err = recording.Wait()
	switch {
	case putErr != nil:
		return result, putErr
	case options.Name == "":
		result.CatalogErr, err = err, nil
	case err != nil:
		publication.Name = ""
		_, _ = c.getCatalog().Record(ctx, publication) // At least its chunk is saved, for a rebuild to find.
		err = fmt.Errorf("the content is saved as %s, but its name is not confirmed (`lumen catalog add` repeats that step): %w", result.CID, err)
	default:
		result.Publisher = entry.Publisher
		result.Name = entry.Name
		result.Edition = entry.Edition
	}
	c.replaceParityForNewTakedowns(ctx, uploaded, options.Publisher, &result)
	return result, err
}

func (c *Client) put(ctx context.Context, input uploadSource, options PutOptions, uploaded *ingest.UploadedParity) (PutResult, error) {
	if err := upload.CheckPublisher(c.network, options.Publisher); err != nil {
		return PutResult{}, err
	}
	saver, fileOptions := c.prepareUpload(ctx, input, options, uploaded)
	result, err := c.saveWithReceipts(ctx, saver, input, options, fileOptions)
	if err != nil {
		return PutResult{}, err
	}
	c.replaceUploadedParity(ctx, uploaded, options.Publisher, &result)
	return result, nil
}

// prepareUpload returns a saver and options that keep one upload within the network's space and the publisher's quota.
func (c *Client) prepareUpload(ctx context.Context, input uploadSource, options PutOptions, uploaded *ingest.UploadedParity) (ingest.Saver, ingest.PutOptions) {
	saver, limits := ingest.Saver(c.backend), quota.Limits{Network: c.backend, IsUpdate: options.Onto != ""}
	if options.Publisher.GetQuota() > 0 {
		limits.Guard = quota.NewGuard(c.backend, options.Publisher)
		saver = limits.Guard
	}
	readInput := func(counter ingest.Saver, onChunk func(SavedChunk)) error {
		_, err := input(ctx, counter, ingest.PutOptions{
			Publisher: options.Publisher, Network: c.network.ID, Memory: c.memory, Selection: options.getSelection(), OmitParity: options.OmitParity, OnChunk: onChunk,
		})
		return err
	}
	return saver, ingest.PutOptions{
		Publisher: options.Publisher, Network: c.network.ID, Memory: c.memory, OmitParity: options.OmitParity, OnChunk: options.OnChunk,
		OnRoot: options.onRoot, UploadedParity: uploaded, GetBlocked: c.resolver.GetBlocked,
		OnScan: func(summary source.ScanSummary) error { return limits.CheckUpload(ctx, summary.Size, readInput) },
	}
}

// replaceUploadedParity covers the takedowns that the backend knows, and adds the outcome to result.
func (c *Client) replaceUploadedParity(ctx context.Context, uploaded *ingest.UploadedParity, publisher *Publisher, result *PutResult) {
	options := ingest.PutOptions{Publisher: publisher, Network: c.network.ID, Memory: c.memory}
	addedSize, err := audit.ReplaceUploadedParity(ctx, c.resolver, uploaded, c.backend, options)
	result.ParitySize += addedSize
	result.ParityErr = cmp.Or(result.ParityErr, err)
}

// replaceParityForNewTakedowns must follow the write of the upload's catalog entry. TakeDown lists the catalog
// after it has published its statement, so either that listing has the entry, or this refresh has the statement.
func (c *Client) replaceParityForNewTakedowns(ctx context.Context, uploaded *ingest.UploadedParity, publisher *Publisher, result *PutResult) {
	if !uploaded.HasGroups() || result.ParityErr != nil { // The latter asks for a repair already.
		return
	}
	if err := c.backend.RefreshTakedowns(ctx); err != nil {
		result.ParityErr = fmt.Errorf("check the parity for new takedowns: %w", err)
		return
	}
	c.replaceUploadedParity(ctx, uploaded, publisher, result)
}

// putOnto implements PutOptions.Onto.
func (c *Client) putOnto(ctx context.Context, input uploadInput, options PutOptions) (result PutResult, err error) {
	if options.Name != "" || options.Onto == "" {
		return result, fmt.Errorf("%w: Remove needs Onto, and Onto excludes Name", ErrInvalidUpdate)
	}
	request := update.Request{Onto: options.Onto, IsFileTarget: input.reader != nil, Remove: options.Remove, Metadata: options.Metadata}
	if !options.DryRun {
		request.Publisher = options.Publisher
		_, nameErr := c.newPublication("name", options.Publisher, nil) // Any name needs a certified key.
		if err := cmp.Or(upload.CheckPublisher(c.network, options.Publisher), nameErr); err != nil {
			return result, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started, err := update.Start(ctx, c.resolver, c.getCatalog(), request)
	if err != nil {
		return result, err
	}
	var updated update.Result
	if addition := input.newAdditionSource(&started.Addition); !options.DryRun {
		result, updated, err = c.saveUpdate(ctx, started, addition, options)
	} else if result, err = addition.preview(ctx, options, c.resolver.GetBlocked); err == nil {
		updated, err = started.Preview()
	}
	if err != nil {
		return PutResult{}, err
	}
	return PutResult{
		CID: updated.CID, Size: updated.Size, Publisher: updated.Publisher, Name: updated.Name, Edition: updated.Edition, Update: &updated.Summary,
		ExcludedCount: result.ExcludedCount, ParitySize: result.ParitySize + updated.ParitySize,
		ParityErr: cmp.Or(result.ParityErr, updated.ParityErr), ReceiptErr: updated.ReceiptErr,
	}, nil
}

// saveUpdate returns the results of addition and of the publication.
func (c *Client) saveUpdate(ctx context.Context, started *update.Update, addition uploadSource, options PutOptions) (added PutResult, updated update.Result, err error) {
	uploaded := new(ingest.UploadedParity)
	saver, fileOptions := c.prepareUpload(ctx, addition, options, uploaded)
	var journal *receipts.Journal
	if options.ReceiptDirectory != "" {
		journal = receipts.OpenJournal(options.ReceiptDirectory, c.network.ID)
		defer journal.Close()
		fileOptions.Journal = journal
	}
	if added, err = addition.save(ctx, saver, options, fileOptions); err != nil {
		return added, updated, err
	}
	if len(started.Addition.Entries) == 0 { // A key at its quota can still remove paths.
		saver = c.backend
	}
	if updated, err = started.Publish(ctx, saver, fileOptions, journal); err == nil {
		uploaded.ExtendedRoot = updated.GetScope()
		c.replaceParityForNewTakedowns(ctx, uploaded, options.Publisher, &added)
	}
	return added, updated, err
}

func (c *Client) saveWithReceipts(ctx context.Context, saver ingest.Saver, input uploadSource, options PutOptions, fileOptions ingest.PutOptions) (PutResult, error) {
	if options.ReceiptDirectory == "" {
		return input.save(ctx, saver, options, fileOptions)
	}
	journal := receipts.OpenJournal(options.ReceiptDirectory, c.network.ID)
	defer journal.Close()
	fileOptions.Journal = journal
	result, err := input.save(ctx, saver, options, fileOptions)
	if err == nil {
		result.ReceiptErr = journal.Commit(result.CID)
	}
	return result, err
}

package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/source"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	// uploadWindowSize bounds the memory of one upload's chunks in flight.
	uploadWindowSize = 64 << 20
	// maxRecentCIDs bounds the set that deduplicates chunks. A duplicate outside it is saved again.
	maxRecentCIDs = 1 << 16
)

// errStopped ends the work that depends on a refused chunk. It never reaches a caller.
var errStopped = errors.New("another chunk of the upload was refused")

// Journal records the saved chunks of an upload. Calls are serialized.
type Journal interface {
	// Add records a chunk. ManifestData is nil for a raw chunk.
	Add(result upload.Result, manifestData []byte)
}

// PutOptions configures an upload.
type PutOptions struct {
	// Publisher authorizes the chunks. It is nil in an open network.
	Publisher *identity.Publisher
	// Network is where Publisher is certified. Parity keeps authorizations for it, with which anyone can
	// store a lost chunk again.
	Network identity.NetworkID
	// OmitParity saves only the content's own chunks.
	OmitParity bool
	// UploadedParity, if set, receives the parity groups.
	UploadedParity *UploadedParity
	// Memory is the budget that the upload shares with others. Nil gives it one of its own.
	Memory *files.Memory
	// Selection applies to a directory tree.
	Selection source.Selection
	// GetBlocked, if set, returns the takedowns. A small file of a tree that they cover then gives a *source.ScanError.
	GetBlocked func(context.Context) (files.Blocklist, error)
	// OnScan, if set, receives what PutPath is about to send. An error other than ErrSkipParity
	// ends the upload.
	OnScan func(source.ScanSummary) error
	// OnEntry, if set, receives each entry of a tree once it has been read, in order.
	OnEntry func(files.Item)
	// OnRoot, if set, receives the result's CID and size once the input has been read, which is before
	// the content is saved.
	OnRoot func(cid manifest.CID, size int64)
	// OnChunk, if set, is called for each saved chunk, one call at a time. The root is last.
	OnChunk func(upload.Result)
	// OnProgress, if set, receives the content bytes saved so far, one call at a time.
	OnProgress func(savedBytes int64)
	// Journal, if set, keeps the receipts.
	Journal Journal
}

// PutResult describes saved content.
type PutResult struct {
	CID manifest.CID
	// Size is the number of content bytes.
	Size int64
	// ParitySize is the number of bytes that were saved as parity, and ParityErr says why some were not.
	ParitySize int64
	ParityErr  error
}

// PutReader saves everything that reader yields as one file. If it fails, one call of reader.Read
// can still be in progress.
func PutReader(ctx context.Context, saver Saver, reader io.Reader, options PutOptions) (PutResult, error) {
	u := newUploader(ctx, saver, options)
	content, err := u.putInput("the input", reader)
	return u.finish(content.Link.CID, content.Size, err)
}

// uploader saves the chunks of one upload concurrently, each manifest after its children.
type uploader struct {
	saver   Saver
	options PutOptions
	window  *files.Window
	// ctx ends with the window's, and also at the first refusal. The chunks in flight then go on, so
	// that each reports its own outcome.
	ctx  context.Context
	stop context.CancelCauseFunc

	mutex       sync.Mutex // Guards the fields below, and serializes the callbacks in options.
	inFlight    map[manifest.CID]chan struct{}
	recentCIDs  map[manifest.CID]bool
	savedBytes  int64
	refusals    []error
	parityBytes int64
	parityErr   error
}

func newUploader(ctx context.Context, saver Saver, options PutOptions) *uploader {
	u := &uploader{
		saver: saver, options: options, window: files.NewWindow(ctx, files.EnsureMemory(options.Memory), uploadWindowSize),
		inFlight: make(map[manifest.CID]chan struct{}), recentCIDs: make(map[manifest.CID]bool),
	}
	u.ctx, u.stop = context.WithCancelCause(u.window.Context)
	return u
}

// reportRoot calls PutOptions.OnRoot at most once.
func (u *uploader) reportRoot(cid manifest.CID, size int64) {
	if onRoot := u.options.OnRoot; onRoot != nil {
		u.options.OnRoot = nil
		onRoot(cid, size)
	}
}

func (u *uploader) finish(cid manifest.CID, size int64, producerErr error) (PutResult, error) {
	if producerErr == nil {
		u.reportRoot(cid, size)
	}
	if errors.Is(producerErr, errStopped) {
		producerErr = nil
	}
	err := u.window.Wait(producerErr)
	if len(u.refusals) > 0 {
		err = errors.Join(append(u.refusals, err)...)
	}
	if err != nil {
		return PutResult{}, err
	}
	return PutResult{CID: cid, Size: size, ParitySize: u.parityBytes, ParityErr: u.parityErr}, nil
}

// PutProtectedFile saves a file as a scope of its own.
func (u *uploader) putProtectedFile(name string, reader io.Reader) (manifest.Content, error) {
	scope := u.newScopeWriter()
	content, err := u.putFile(name, reader, scope.save)
	if err != nil {
		return manifest.Content{}, err
	}
	return content, scope.finish()
}

func (u *uploader) putFile(name string, reader io.Reader, save manifest.SaveFunc) (manifest.Content, error) {
	builder := manifest.NewFileBuilder(save)
	for isFirst := true; ; isFirst = false {
		data, err := source.RunInterruptibly(u.ctx, func() ([]byte, error) { return source.ReadChunk(u.ctx, reader) })
		if err != nil {
			return manifest.Content{}, err
		}
		if isFirst && identity.IsKeyFile(data) {
			return manifest.Content{}, &source.ScanError{Findings: []source.Finding{{Path: name, Err: source.ErrPrivateKey}}}
		}
		link := manifest.Link{CID: manifest.CID{Key: chunk.Sum(data)}, Size: len(data)}
		if link.Size > 0 || isFirst {
			if err := save(link.CID, data, nil); err != nil {
				return manifest.Content{}, err
			}
			if err := builder.AddChunk(link); err != nil {
				return manifest.Content{}, err
			}
		}
		if link.Size < chunk.MaxSize {
			return builder.Finish()
		}
	}
}

// startSave returns once the chunk has entered the window.
func (u *uploader) startSave(cid manifest.CID, data []byte, children []manifest.Link) error {
	done, dependencies := u.register(cid, len(data), children)
	if done == nil {
		chunkbuffer.Release(data)
		return context.Cause(u.ctx)
	}
	return u.startTask(len(data), func() error {
		result, err := u.obtainReceipts(data, dependencies)
		if err != nil {
			return u.recordFailure(cid, err)
		}
		u.recordSaved(cid, data, result)
		chunkbuffer.Release(data)
		close(done)
		return nil
	})
}

// startTask runs save in the window, unless a chunk has been refused by then.
func (u *uploader) startTask(weight int, save func() error) error {
	return u.window.Start(weight, func() func() error {
		if u.ctx.Err() != nil {
			return func() error { return nil }
		}
		return save
	})
}

// register marks a chunk as in flight and returns the channels of its unsaved children. done is
// nil for a duplicate.
func (u *uploader) register(cid manifest.CID, size int, children []manifest.Link) (done chan struct{}, dependencies []chan struct{}) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.recentCIDs[cid] || u.inFlight[cid] != nil {
		u.addProgressLocked(cid, size)
		return nil, nil
	}
	done = make(chan struct{})
	u.inFlight[cid] = done
	return done, u.listDependenciesLocked(children)
}

func (u *uploader) listDependenciesLocked(children []manifest.Link) (dependencies []chan struct{}) {
	for _, child := range children {
		if dependency := u.inFlight[child.CID]; dependency != nil {
			dependencies = append(dependencies, dependency)
		}
	}
	return dependencies
}

// obtainReceipts returns no result, and sends no data, before all dependencies are saved.
func (u *uploader) obtainReceipts(data []byte, dependencies []chan struct{}) (upload.Result, error) {
	if saver, isEarly := u.saver.(EarlySaver); isEarly && len(dependencies) > 0 {
		return saver.SaveChunkWhenReady(u.window.Context, data, u.options.Publisher, func() error { return u.waitForDependencies(dependencies) })
	}
	if err := u.waitForDependencies(dependencies); err != nil {
		return upload.Result{}, err
	}
	return u.saver.SaveChunk(u.window.Context, data, u.options.Publisher)
}

// waitForDependencies relies on a failed chunk to end u.ctx, because only a saved one closes its channel.
func (u *uploader) waitForDependencies(dependencies []chan struct{}) error {
	for _, dependency := range dependencies {
		select {
		case <-dependency:
		case <-u.ctx.Done():
			return context.Cause(u.ctx)
		}
	}
	return nil
}

// recordFailure returns the error that cancels the chunks in flight, if any.
func (u *uploader) recordFailure(cid manifest.CID, err error) error {
	switch {
	case u.window.Context.Err() != nil || errors.Is(err, errStopped):
		return nil
	case !errors.Is(err, upload.ErrRefused):
		return fmt.Errorf("save chunk %s: %w", cid.Key, err)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if slices.ContainsFunc(u.refusals, func(other error) bool { return other.Error() == err.Error() }) {
		return nil
	}
	// errors.As finds the first refusal, so one that a retry cannot cure goes there.
	index := len(u.refusals)
	if refused, hasCause := errors.AsType[*upload.RefusedError](err); hasCause && refused.Cause != upload.CauseUnavailable {
		index = 0
	}
	u.refusals = slices.Insert(u.refusals, index, err)
	u.stop(errStopped)
	return nil
}

func (u *uploader) recordSaved(cid manifest.CID, data []byte, result upload.Result) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.options.Journal != nil {
		var manifestData []byte
		if cid.IsManifest {
			manifestData = data
		}
		u.options.Journal.Add(result, manifestData)
	}
	delete(u.inFlight, cid)
	if len(u.recentCIDs) == maxRecentCIDs {
		clear(u.recentCIDs)
	}
	u.recentCIDs[cid] = true
	if u.options.OnChunk != nil {
		u.options.OnChunk(result)
	}
	u.addProgressLocked(cid, len(data))
}

func (u *uploader) addProgressLocked(cid manifest.CID, size int) {
	if !cid.IsManifest && u.options.OnProgress != nil {
		u.savedBytes += int64(size)
		u.options.OnProgress(u.savedBytes)
	}
}

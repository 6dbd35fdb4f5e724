package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/upload"
)

// maxRecentCIDs bounds the set that deduplicates chunks. A duplicate outside it is saved again.
const maxRecentCIDs = 1 << 16

// Journal records saved chunks, so that an interrupted upload can resume. Calls are serialized.
type Journal interface {
	// Find returns the result of an earlier upload of key.
	Find(key chunk.Key) (upload.Result, bool)
	// Add records a chunk of this upload, resumed or not. manifestData is nil for a raw chunk.
	Add(result upload.Result, manifestData []byte) error
}

// PutOptions configures an upload.
type PutOptions struct {
	// Publisher authorizes the chunks. It is nil in an open network.
	Publisher *identity.Publisher
	// OnChunk, if set, is called for each saved chunk, one call at a time. The root is last.
	OnChunk func(upload.Result)
	// OnProgress, if set, receives the content bytes saved so far, one call at a time.
	OnProgress func(savedBytes int64)
	// Journal, if set, makes the upload resumable.
	Journal Journal
}

// PutResult describes saved content.
type PutResult struct {
	CID manifest.CID
	// Size is the number of content bytes.
	Size int64
}

// PutReader saves everything that reader yields as one file.
func PutReader(ctx context.Context, saver Saver, reader io.Reader, options PutOptions) (PutResult, error) {
	u := newUploader(ctx, saver, options)
	content, err := u.putFile("the input", reader)
	return u.finish(content.Link.CID, content.Size, err)
}

// uploader saves the chunks of one upload concurrently, each manifest after its children.
type uploader struct {
	saver   Saver
	options PutOptions
	window  *window

	mutex      sync.Mutex // Guards the fields below, and serializes the callbacks in options.
	inFlight   map[manifest.CID]chan struct{}
	recentCIDs map[manifest.CID]bool
	savedBytes int64
	refusals   []error
}

func newUploader(ctx context.Context, saver Saver, options PutOptions) *uploader {
	return &uploader{
		saver: saver, options: options, window: newWindow(ctx),
		inFlight: make(map[manifest.CID]chan struct{}), recentCIDs: make(map[manifest.CID]bool),
	}
}

func (u *uploader) finish(cid manifest.CID, size int64, producerErr error) (PutResult, error) {
	err := u.window.wait(producerErr)
	// The input's error or the context's cause can be another upload's refusal.
	if errors.Is(err, upload.ErrRefused) && len(u.refusals) > 0 {
		err = errors.Join(u.refusals...)
	}
	if err != nil {
		return PutResult{}, err
	}
	return PutResult{CID: cid, Size: size}, nil
}

func (u *uploader) putFile(name string, reader io.Reader) (manifest.Content, error) {
	builder := manifest.NewFileBuilder(u.startSave)
	for isFirst := true; ; isFirst = false {
		data, err := readChunk(reader)
		if err == nil && isFirst {
			err = rejectPrivateKey(name, data)
		}
		if err != nil {
			return manifest.Content{}, err
		}
		link := manifest.Link{CID: manifest.CID{Key: chunk.Sum(data)}, Size: len(data)}
		if link.Size > 0 || isFirst {
			if err := u.startSave(link.CID, data, nil); err != nil {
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

// readChunk reads chunk.MaxSize bytes, or fewer at the end of the input. Only io.EOF itself is the
// end. A wrapped one and io.ErrUnexpectedEOF are errors, so truncated input is never published.
func readChunk(reader io.Reader) ([]byte, error) {
	buffer := chunkbuffer.Acquire(chunk.MaxSize)
	for size := 0; size < len(buffer); {
		count, err := reader.Read(buffer[size:])
		size += count
		if err == io.EOF {
			defer chunkbuffer.Release(buffer)
			return append([]byte{}, buffer[:size]...), nil
		}
		if err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

// startSave is the upload's manifest.SaveFunc. It returns once the chunk has entered the window.
func (u *uploader) startSave(cid manifest.CID, data []byte, children []manifest.Link) error {
	done, dependencies := u.register(cid, len(data), children)
	if done == nil {
		chunkbuffer.Release(data)
		return context.Cause(u.window.ctx)
	}
	return u.window.start(len(data), func() func() error {
		return func() error {
			if err := u.saveChunk(cid, data, dependencies); err != nil {
				return err
			}
			chunkbuffer.Release(data)
			close(done)
			return nil
		}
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
	for _, child := range children {
		if dependency := u.inFlight[child.CID]; dependency != nil {
			dependencies = append(dependencies, dependency)
		}
	}
	done = make(chan struct{})
	u.inFlight[cid] = done
	return done, dependencies
}

// obtainReceipts returns no result, and sends no data, before all dependencies are saved.
func (u *uploader) obtainReceipts(key chunk.Key, data []byte, dependencies []chan struct{}) (upload.Result, error) {
	ctx := u.window.ctx
	waitForDependencies := func() error {
		// Only a saved chunk closes its channel. A failed one cancels the context.
		for _, dependency := range dependencies {
			select {
			case <-dependency:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	result, isSaved := u.findInJournal(key)
	if saver, isEarly := u.saver.(EarlySaver); isEarly && !isSaved && len(dependencies) > 0 {
		return saver.SaveChunkWhenReady(ctx, data, u.options.Publisher, waitForDependencies)
	}
	if err := waitForDependencies(); err != nil || isSaved {
		return result, err
	}
	return u.saver.SaveChunk(ctx, data, u.options.Publisher)
}

func (u *uploader) saveChunk(cid manifest.CID, data []byte, dependencies []chan struct{}) error {
	result, err := u.obtainReceipts(cid.Key, data, dependencies)

	u.mutex.Lock()
	defer u.mutex.Unlock()
	if errors.Is(err, upload.ErrRefused) {
		u.refusals = append(u.refusals, err)
		return err
	}
	if err != nil {
		return fmt.Errorf("save chunk %s: %w", cid.Key, err)
	}
	if u.options.Journal != nil {
		var manifestData []byte
		if cid.IsManifest {
			manifestData = data
		}
		if err := u.options.Journal.Add(result, manifestData); err != nil {
			return err
		}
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
	return nil
}

func (u *uploader) findInJournal(key chunk.Key) (upload.Result, bool) {
	if u.options.Journal == nil {
		return upload.Result{}, false
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.options.Journal.Find(key)
}

func (u *uploader) addProgressLocked(cid manifest.CID, size int) {
	if !cid.IsManifest && u.options.OnProgress != nil {
		u.savedBytes += int64(size)
		u.options.OnProgress(u.savedBytes)
	}
}

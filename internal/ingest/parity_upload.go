package ingest

import (
	"context"

	"github.com/lumen-archive/lumen/internal/parity"
)

// ParityUpload saves parity for content that is already stored.
type ParityUpload struct{ uploader *uploader }

// NewParityUpload uses the Publisher, Network and Memory of options. The caller must call Finish.
func NewParityUpload(ctx context.Context, saver Saver, options PutOptions) ParityUpload {
	return ParityUpload{uploader: newUploader(ctx, saver, options)}
}

// Context ends when the upload fails.
func (p ParityUpload) Context() context.Context { return p.uploader.ctx }

// NewBuilder returns a builder that saves its chunks in the background.
func (p ParityUpload) NewBuilder() *parity.Builder { return p.uploader.newParityBuilder() }

// NewSynchronousBuilder returns a builder that waits for each save, and fails with it, so that no list
// names a chunk that was not saved.
func (p ParityUpload) NewSynchronousBuilder() *parity.Builder {
	builder := p.NewBuilder()
	builder.Save = func(data []byte) error {
		_, err := p.uploader.obtainReceipts(data, nil)
		p.uploader.recordParity(len(data), err)
		return err
	}
	return builder
}

// StartListSaves saves encoded parity lists in the background.
func (p ParityUpload) StartListSaves(lists [][]byte) error {
	return p.uploader.startListSaves(lists, nil)
}

// RecordError keeps err, if it is the first, for Finish. The upload goes on.
func (p ParityUpload) RecordError(err error) { p.uploader.recordParity(0, err) }

// Finish waits for the saves, which it cancels if producerErr is not nil, and returns the bytes that were saved.
func (p ParityUpload) Finish(producerErr error) (savedBytes int64, _ error) {
	u := p.uploader
	if err := u.window.Wait(producerErr); err != nil {
		return 0, err
	}
	return u.parityBytes, u.parityErr
}

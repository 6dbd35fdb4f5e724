package catalog

import (
	"context"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

// NewEntry returns an entry without content or edition. publisher may be nil for an entry without a name
// in an open network.
func NewEntry(publisher *identity.Publisher, name string) (entry Entry, err error) {
	if publisher != nil {
		entry.Publisher = publisher.Name()
		entry.PublicKey = publisher.Public().String()
	}
	if name == "" {
		return entry, nil
	}
	if err := CheckName(entry.Publisher, strings.TrimSpace(name)); err != nil {
		return entry, err
	}
	entry.Name = chooseStoredForm(strings.TrimSpace(name))
	return entry, CheckName(entry.Publisher, entry.Name)
}

// Record saves an entry for content that is saved. With a name, it becomes that name's latest edition.
func (c Client) Record(ctx context.Context, publisher *identity.Publisher, name string, cid manifest.CID, size int64) (Entry, error) {
	return c.RecordWhenSaved(ctx, publisher, name, cid, size, func() error { return nil })
}

// RecordWhenSaved is Record for content that is being saved. It prepares the write at once, and sends
// the entry only after waitUntilSaved, which it may call repeatedly and concurrently, has returned nil.
func (c Client) RecordWhenSaved(ctx context.Context, publisher *identity.Publisher, name string, cid manifest.CID, size int64, waitUntilSaved func() error) (Entry, error) {
	entry, err := NewEntry(publisher, name)
	if err != nil {
		return Entry{}, err
	}
	entry.CID = cid
	entry.Size = size
	w := entryWriter{Client: c, publisher: publisher, waitUntilSaved: waitUntilSaved}
	if name == "" {
		write := w.buildWrite(entry)
		write.WaitUntilReady = waitUntilSaved
		err = w.Backend.WriteCatalog(ctx, write)
	} else {
		entry, err = w.publishEntry(ctx, entry, strings.TrimSpace(name))
	}
	if err != nil {
		return Entry{}, err
	}
	return entry, nil
}

// entryWriter is one call of RecordWhenSaved.
type entryWriter struct {
	Client
	publisher      *identity.Publisher
	waitUntilSaved func() error
}

func (w entryWriter) buildWrite(entry Entry) Write {
	data := entry.encodeChunk(w.Network, w.publisher)
	return Write{Chunk: data, Authorization: w.publisher.Authorize(w.Network, chunk.Sum(data)), Marks: w.authorizeMarks(entry.listMarks())}
}

func (w entryWriter) authorizeMarks(keys []chunk.Key) (marks []wire.SavedKey) {
	for _, key := range keys {
		marks = append(marks, wire.SavedKey{Key: key, Authorization: w.publisher.Authorize(w.Network, key)})
	}
	return marks
}

package catalog

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// MaxEdition is the highest valid edition.
const MaxEdition = maxEdition

// MaxPageLength is the number of entries in a full page.
const MaxPageLength = maxPageLength

// BuildWrite returns the write of entry with any edition.
func (c Client) BuildWrite(publisher *identity.Publisher, entry Entry) Write {
	entry.Publisher = publisher.Name()
	entry.PublicKey = publisher.Public().String()
	data := entry.encodeChunk(c.Network, publisher)
	return Write{Chunk: data, Authorization: publisher.Authorize(c.Network, chunk.Sum(data)), Marks: c.authorizeMarks(publisher, entry.listMarks())}
}

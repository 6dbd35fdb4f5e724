package catalog

import (
	"github.com/lumen-archive/lumen/internal/identity"
)

// MaxEdition is the highest valid edition.
const MaxEdition = maxEdition

// MaxPageLength is the number of entries in a full page.
const MaxPageLength = maxPageLength

// ShardCount is the number of voter shards.
const ShardCount = 1 << shardBits

// BuildEditionMarksWrite returns the write of only the edition marks of entry.
func (c Client) BuildEditionMarksWrite(publisher *identity.Publisher, entry Entry) Write {
	return Write{Marks: entryWriter{Client: c, publisher: publisher}.authorizeMarks(entry.getEditionMarks(entry.Edition).appendTo(nil))}
}

// BuildWrite returns the write of entry with any edition.
func (c Client) BuildWrite(publisher *identity.Publisher, entry Entry) Write {
	entry.Publisher = publisher.Name()
	entry.PublicKey = publisher.Public().String()
	return entryWriter{Client: c, publisher: publisher}.buildWrite(entry)
}

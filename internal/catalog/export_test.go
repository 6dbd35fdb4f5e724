package catalog

import "github.com/lumen-archive/lumen/internal/identity"

// MaxEdition is the highest valid edition.
const MaxEdition = maxEdition

// BuildWrite returns the write of entry with any edition.
func (c Client) BuildWrite(publisher *identity.Publisher, entry Entry) Write {
	write := must(c.buildWrite(publisher, c.Sign(publisher, entry)))
	write.Statement = c.Sign(publisher, entry)
	return write
}

// Sign returns the statement of entry.
func (c Client) Sign(publisher *identity.Publisher, entry Entry) []byte {
	return entry.sign(magicEntry2, c.Network, publisher)
}

package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

// MaxSearchSize is the longest search text, in bytes.
const MaxSearchSize = 512

// Entry is one recorded upload.
type Entry struct {
	// Publisher is the name in the signer's certificate. It is empty for an upload to an open network without a key.
	Publisher string `json:"publisher"`
	// Name is empty, and Edition 0, for an upload without a name.
	Name    string       `json:"name"`
	Edition uint64       `json:"edition"`
	CID     manifest.CID `json:"cid"`
	// Size is the number of content bytes, as the publisher states it.
	Size     int64    `json:"size"`
	Metadata Metadata `json:"metadata,omitzero"`
	// PublishedAt is by the publisher's clock, in whole seconds, and orders nothing. It is zero in format 1.
	PublishedAt time.Time `json:"published_at,omitzero"`
	// PublicKey is the signer's, in hexadecimal.
	PublicKey string `json:"public_key,omitempty"`
	IsRevoked bool   `json:"revoked,omitempty"`
	// IsVoid means that the entry is after a cutoff of its key's revocation. No name resolves to it.
	IsVoid bool `json:"void,omitempty"`
}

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
	entry.Name = norm.NFC.String(strings.TrimSpace(name))
	return entry, CheckName(entry.Publisher, entry.Name)
}

// Compare orders entries by publisher, name, edition and CID.
func Compare(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.getSortKey(), b.getSortKey()), compareEditions(a, b))
}

func (e Entry) getSortKey() string { return Fold(e.Publisher) + "\x00" + Fold(e.Name) }

// compareEditions is Compare for entries of one name.
func compareEditions(a, b Entry) int {
	if a.Edition != b.Edition {
		return cmp.Compare(a.Edition, b.Edition)
	}
	return cmp.Or(cmp.Compare(a.CID.String(), b.CID.String()), cmp.Compare(a.PublicKey, b.PublicKey), a.PublishedAt.Compare(b.PublishedAt))
}

// Sort orders entries as Compare does, but folds each name and formats each CID only once.
func Sort(entries []Entry) {
	type keyedEntry struct {
		key   string
		entry *Entry
	}
	keyed := make([]keyedEntry, len(entries))
	for index, entry := range entries {
		keyed[index] = keyedEntry{fmt.Sprintf("%s\x00%016x%s", entry.getSortKey(), entry.Edition, entry.CID), &entry}
	}
	slices.SortFunc(keyed, func(a, b keyedEntry) int {
		if order := strings.Compare(a.key, b.key); order != 0 {
			return order
		}
		return compareEditions(*a.entry, *b.entry)
	})
	for index, sorted := range keyed {
		entries[index] = *sorted.entry
	}
}

// GetKey returns the key under which the voters store the entry.
func (e Entry) GetKey() chunk.Key { return e.deriveAddress(Fold) }

func (e Entry) deriveAddress(fold func(string) string) chunk.Key {
	text := fold(e.Publisher) + "/" + fold(e.Name)
	if e.Name == "" {
		text += "/" + string(e.CID.Key[:])
	}
	return deriveAddress(text)
}

// CheckFilter returns an error that wraps ErrInvalidName if a field of f exceeds its limit or is not UTF-8.
func CheckFilter(f wire.CatalogFilter) error {
	if len(f.Publisher) > identity.MaxPublisherNameSize || len(f.Name) > MaxNameSize || len(f.Search) > MaxSearchSize {
		return fmt.Errorf("%w: the publisher, name and search text have %d, %d and %d bytes; the limits are %d, %d and %d", ErrInvalidName,
			len(f.Publisher), len(f.Name), len(f.Search), identity.MaxPublisherNameSize, MaxNameSize, MaxSearchSize)
	}
	if text := f.Publisher + "/" + f.Name + " " + f.Search; !utf8.ValidString(text) {
		return fmt.Errorf("%w: the filter %q is not UTF-8", ErrInvalidName, text)
	}
	return nil
}

// newEntryMatcher returns a function that reports whether f selects an entry.
func newEntryMatcher(f wire.CatalogFilter) func(Entry) bool {
	publisher, name, words := Fold(f.Publisher), Fold(f.Name), strings.Fields(foldLoosely(f.Search))
	return func(e Entry) bool {
		if f.Publisher != "" && publisher != Fold(e.Publisher) || f.Name != "" && name != Fold(e.Name) {
			return false
		}
		for _, word := range words {
			if !strings.Contains(foldLoosely(e.Publisher+"/"+e.Name), word) && word != e.CID.String() {
				return false
			}
		}
		return true
	}
}

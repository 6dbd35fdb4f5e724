package quota

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/wire"
)

// PublisherUsage describes the keys that share a publisher's name.
type PublisherUsage struct {
	Publisher string `json:"publisher"`
	// EntryCount and Size sum the selected entries. Content that several of them share counts for each.
	EntryCount int   `json:"entry_count"`
	Size       int64 `json:"size"`
	// StoredBytes has the distinct chunks that the keys were the first to upload, with parity, in or outside the catalog.
	StoredBytes int64 `json:"stored_bytes"`
	// Quota sums those of the keys that have stored something, if each has one.
	Quota int64 `json:"quota,omitempty"`
	// IsEstimate is that of survey.Usage.
	IsEstimate bool `json:"estimate,omitempty"`
}

// Report joins catalog entries and stored bytes by the publisher's folded name.
type Report map[string]PublisherUsage

// AddEntries returns the error with which entries ends.
func (r Report) AddEntries(entries iter.Seq2[catalog.Entry, error]) (listErr error) {
	for entry, err := range entries {
		if listErr = err; err == nil {
			row := r[catalog.Fold(entry.Publisher)]
			row.Publisher, row.EntryCount, row.Size = entry.Publisher, row.EntryCount+1, addBytes(row.Size, entry.Size)
			r[catalog.Fold(entry.Publisher)] = row
		}
	}
	return listErr
}

// AddUsage must follow AddEntries. It adds a publisher without entries if filter selects all that it could publish.
func (r Report) AddUsage(usage survey.Usage, filter wire.CatalogFilter) {
	isUnlimited := make(map[string]bool)
	for _, key := range usage.Keys {
		name := catalog.Fold(key.Name)
		row, isListed := r[name]
		isSelected := filter.Name == "" && filter.Search == "" && (filter.Publisher == "" || catalog.Fold(filter.Publisher) == name)
		if !isListed && !isSelected {
			continue
		}
		row.Publisher, row.StoredBytes = cmp.Or(row.Publisher, key.Name), addBytes(row.StoredBytes, key.StoredBytes)
		row.Quota = addBytes(row.Quota, key.Quota)
		isUnlimited[name] = isUnlimited[name] || key.Quota == 0
		r[name] = row
	}
	for name, row := range r {
		row.IsEstimate = usage.IsEstimate
		if isUnlimited[name] {
			row.Quota = 0
		}
		r[name] = row
	}
}

// ListRows returns the publishers with the largest entries first.
func (r Report) ListRows() []PublisherUsage {
	return slices.SortedFunc(maps.Values(r), func(a, b PublisherUsage) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(b.StoredBytes, a.StoredBytes), cmp.Compare(a.Publisher, b.Publisher))
	})
}

func addBytes(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

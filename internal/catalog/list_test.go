package catalog

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// syntheticBackend lists entries that it generates on demand.
type syntheticBackend struct {
	Backend
	rows []syntheticRow // In order of position.
}

type syntheticRow struct {
	position uint64
	index    int
}

func makeEntry(index int) Entry {
	return Entry{Publisher: "test", Name: strconv.Itoa(index), Edition: 1}
}

func compareRows(a, b syntheticRow) int { return cmp.Compare(a.position, b.position) }

func (b syntheticBackend) FetchCatalogPage(_ context.Context, request PageRequest) (Page, error) {
	page := Page{Last: request.Last}
	first, _ := slices.BinarySearchFunc(b.rows, syntheticRow{position: request.First}, compareRows)
	for _, row := range b.rows[first:] {
		if row.position > page.Last {
			break
		}
		page.Entries = append(page.Entries, makeEntry(row.index))
		if len(page.Entries) == maxPageLength {
			page.Last = row.position
		}
	}
	return page, nil
}

func measureHeap() float64 {
	var stats runtime.MemStats
	time.Sleep(100 * time.Millisecond) // The stripes allocate until each has a page to deliver.
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkListFiveMillionEntries(b *testing.B) {
	backend := syntheticBackend{rows: make([]syntheticRow, 5_000_000)}
	for index := range backend.rows {
		backend.rows[index] = syntheticRow{position: makeEntry(index).getKeyRange().First + uint64(index), index: index}
	}
	slices.SortFunc(backend.rows, compareRows)
	initialHeap, peakHeap := measureHeap(), 0.0
	for b.Loop() {
		entryCount := 0
		for _, err := range (Client{Backend: backend}).List(b.Context(), wire.CatalogFilter{}) {
			if err != nil {
				b.Fatal(err)
			}
			entryCount++
			if entryCount%100_000 == 0 {
				peakHeap = max(peakHeap, measureHeap())
			}
		}
		if entryCount != len(backend.rows) {
			b.Fatalf("listed %d entries, expected %d", entryCount, len(backend.rows))
		}
	}
	b.ReportMetric((peakHeap-initialHeap)/1e6, "heap-MB")
}

package search

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/manifest"
)

var (
	pathCount      = flag.Int("search-paths", 100_000, "the number of paths in BenchmarkSearch")
	indexDirectory = flag.String("search-index", "", "keeps the index of BenchmarkSearch between runs")
)

// wordSource draws from a million words by Zipf's law. The commonest is in about a third of the paths.
type wordSource struct {
	*rand.Rand
	zipf *rand.Zipf
}

func newWordSource(seed uint64) wordSource {
	random := rand.New(rand.NewPCG(seed, 0))
	return wordSource{Rand: random, zipf: rand.NewZipf(random, 1.1, 2, 1_000_000)}
}

func (s wordSource) drawWords(count int, separator string) string {
	words := make([]string, count)
	for index := range words {
		rank := s.zipf.Uint64()
		words[index] = strings.Map(func(r rune) rune { return 'a' + rune(must(strconv.ParseInt(string(r), 26, 0))) }, strconv.FormatUint(rank*7919+700, 26))
	}
	return strings.Join(words, separator)
}

func (s wordSource) drawExtension() string {
	return []string{"pdf", "pdf", "pdf", "jpg", "jpg", "txt", "html", "epub"}[s.IntN(8)]
}

// publishCorpus adds collections of a tenth of the paths or fewer, and a single file for each 200 paths.
func publishCorpus(a *fakeArchive) {
	s := newWordSource(1)
	for remaining := *pathCount; remaining > 0; {
		var paths []string
		for size := min(remaining, 1+*pathCount/10>>s.IntN(10)); len(paths) < size; {
			directory := s.drawWords(1+s.IntN(3), "/")
			for range min(1+s.IntN(200), size-len(paths)) {
				paths = append(paths, fmt.Sprintf("%s/%s_%d.%s", directory, s.drawWords(1+s.IntN(5), "_"), s.IntN(3000), s.drawExtension()))
			}
		}
		remaining -= len(paths)
		a.publish(fmt.Sprint("Lucia/", s.drawWords(2, "-"), remaining), a.saveTree(paths...), "title", s.drawWords(4, " "), "creator", s.drawWords(2, " "))
	}
	for index := range *pathCount / 200 {
		a.publish(fmt.Sprint("Ana/", index), manifest.CID{Key: a.Add(fmt.Append(nil, index))}, "title", s.drawWords(4, " "), "description", s.drawWords(30, " "))
	}
}

func BenchmarkSearch(b *testing.B) {
	a := newFakeArchive(b)
	a.network.ID = [32]byte{}
	x := a.openIndex(Config{Directory: *indexDirectory})
	if x.countRows("works") == 0 {
		publishCorpus(a)
		startTime := time.Now()
		must(x.Search(b.Context(), Query{}, x.filter))
		b.Logf("indexed %d paths in %v, into %d MB", *pathCount, time.Since(startTime), must(os.Stat(x.database.path)).Size()/1e6)
	}
	for c := new(compactor); must(c.runStep(b.Context(), x.database.startSession())); {
	}
	a.entries = make([]catalog.Entry, x.countRows("entries")) // The cursor is at their end.
	x.Follow()
	for index, counts := range [][2]int{{1, 1}, {2, 2}, {3, 3}, {4, 4}, {5, 5}, {1, 5}} {
		b.Run(fmt.Sprintf("%d-to-%d-words", counts[0], counts[1]), func(b *testing.B) {
			s := newWordSource(uint64(101 + index))
			var durations []time.Duration
			for b.Loop() {
				wordCount := counts[0] + len(durations)%(counts[1]-counts[0]+1)
				text := s.drawWords(wordCount, " ")
				if s.IntN(4) == 0 {
					text = s.drawWords(wordCount-1, " ") + " " + s.drawExtension()
				}
				startTime := time.Now()
				must(x.Search(b.Context(), Query{Text: text}, x.filter))
				durations = append(durations, time.Since(startTime))
			}
			slices.Sort(durations)
			for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
				b.ReportMetric(durations[(len(durations)-1)*percentile/100].Seconds()*1000, unit)
			}
		})
	}
}

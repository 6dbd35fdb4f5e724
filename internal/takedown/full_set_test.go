package takedown

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

var (
	fullSetRangeCount = flag.Int("full-set-ranges", 0, "number of chunks of each takedown of TestMeasureFullSet")
	fullSetDirectory  = flag.String("full-set-directory", "", "directory with network.toml and moderator.key, in which TestMeasureFullSet leaves its files")
)

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapInuse)
}

// TestMeasureFullSet fills 99% of MaxTakedownsSize, and logs what that costs a node.
func TestMeasureFullSet(t *testing.T) {
	if *fullSetRangeCount == 0 {
		t.Skip("-full-set-ranges is not set")
	}
	m, directory := createModeration(), t.TempDir()
	if *fullSetDirectory != "" {
		var err error
		directory = *fullSetDirectory
		m.network, err = identity.LoadNetwork(filepath.Join(directory, "network.toml"))
		requireNoError(t, err)
		m.moderator, err = identity.LoadPublisher(filepath.Join(directory, "moderator.key"))
		requireNoError(t, err)
	}
	s, err := m.openStorage(directory)
	requireNoError(t, err)
	random, certificates := rand.NewChaCha8([32]byte{}), identity.NewCertificateVerifier(m.network)
	generateHash := func() (hash Hash) {
		_, _ = random.Read(hash[:]) // ChaCha8.Read never fails.
		return hash
	}
	var mergeTime time.Duration
	for s.set.getSummary().size < MaxTakedownsSize/100*99 {
		statement := Statement{Subject: generateHash()}
		for range *fullSetRangeCount {
			statement.Ranges = append(statement.Ranges, Range{Chunk: generateHash(), End: chunk.MaxSize})
		}
		signed, startTime := statement.Sign(m.network.ID, m.moderator), time.Now()
		requireNoError(t, s.set.merge([]Signed{signed}, certificates))
		if s.set.getUnsealedSize() > MaxWholeSize/2 {
			requireNoError(t, s.save())
		}
		mergeTime += time.Since(startTime)
	}
	requireNoError(t, s.save())
	expected := s.set.getSummary()

	emptyHeap, startTime := measureHeap(), time.Now()
	loaded, err := m.openStorage(directory)
	requireNoError(t, err)
	loadTime, heap := time.Since(startTime), measureHeap()-emptyHeap
	if actual := loaded.set.getSummary(); actual.digest != expected.digest {
		t.Errorf("loaded %+v, expected %+v", actual, expected)
	}
	const lookupCount = 1_000_000
	startTime = time.Now()
	for range lookupCount {
		loaded.set.findBlocked(generateHash())
	}
	t.Logf("%d takedowns of %d bytes: verified and saved in %v, loaded in %v, %d MB of heap, %v to check a chunk",
		expected.recordCount, expected.size, mergeTime, loadTime, heap/1e6, time.Since(startTime)/lookupCount)
}

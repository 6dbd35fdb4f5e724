package audit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestPartsTileTheKeySpace(t *testing.T) {
	for _, count := range []int{1, 2, 3, 7, MaxPartCount} {
		var next uint64
		for number := 1; number <= count; number++ {
			keys, err := CatalogPart{Number: number, Count: count}.getKeys()
			if err != nil || keys.First != next || keys.Last < keys.First || (keys.Last == math.MaxUint64) != (number == count) {
				t.Fatalf("part %d/%d is %+v, %v; expected it to start at %d", number, count, keys, err, next)
			}
			next = keys.Last + 1
		}
	}
}

func FuzzCatalogPart(f *testing.F) {
	for _, text := range []string{"2/4", " 1 / 1 ", "0/4", "5/4", "0/0", "-1/-1", "2", "1/2/3", "1/65537", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var part CatalogPart
		if part.UnmarshalText([]byte(text)) == nil && (part.Number < 1 || part.Number > part.Count || part.Count > MaxPartCount) {
			t.Errorf("%q gives the part %v, expected an error", text, part)
		}
	})
}

func TestPauseBetweenPasses(t *testing.T) {
	for _, c := range []struct{ interval, duration, expected time.Duration }{
		{0, time.Second, time.Minute},
		{0, time.Hour, 9 * time.Hour},
		{0, 10 * time.Hour, 14 * time.Hour},
		{0, 100 * time.Hour, time.Minute},
		{time.Hour, time.Minute, 59 * time.Minute},
		{time.Hour, 2 * time.Hour, 0},
	} {
		if pause := computePause(c.interval, c.duration); pause != c.expected {
			t.Errorf("interval %v and duration %v give the pause %v, expected %v", c.interval, c.duration, pause, c.expected)
		}
	}
}

func TestFullListOfFilesAtRiskStillTakesLostOnes(t *testing.T) {
	listed := make([]FileAtRisk, MaxListedFilesAtRisk)
	for _, file := range []FileAtRisk{{Path: "offline", IsUnreadable: true}, {Path: "lost", IsUnreadable: true, IsLost: true}, {Path: "short"}} {
		listed = insertFileAtRisk(listed, file)
	}
	if len(listed) != MaxListedFilesAtRisk || listed[0].Path != "lost" || listed[1].Path != "offline" {
		t.Errorf("the list has %d files and begins with %+v, expected the lost and the offline one", len(listed), listed[:2])
	}
}

func TestDrawsFollowTheChunkCountsOfEntries(t *testing.T) {
	entries := []catalog.Entry{{CID: manifest.CID{IsManifest: true}, Size: 2999 * chunk.MaxSize}}
	for index := range 1000 {
		entries = append(entries, catalog.Entry{CID: manifest.CID{Key: chunk.Key{byte(index), byte(index >> 8)}}, Size: 10})
	}
	random := rand.New(rand.NewPCG(1, 2))
	draws := drawChunks(entries, 1000, random.Int64N)
	if count := len(slices.DeleteFunc(draws, func(drawn draw) bool { return drawn.entry != entries[0] })); count < 700 || count > 800 {
		t.Errorf("%d of 1000 draws are of the entry with 75%% of the chunks", count)
	}
	for _, size := range []int64{1, chunk.MaxSize + 1, math.MaxInt64} {
		for _, drawn := range drawChunks([]catalog.Entry{{CID: manifest.CID{IsManifest: true}, Size: size}}, 200, random.Int64N) {
			if drawn.offset < -1 || drawn.offset >= size {
				t.Fatalf("offset %d is outside an entry of %d bytes", drawn.offset, size)
			}
		}
	}
}

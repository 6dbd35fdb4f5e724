package density

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// writeMarks gives the always-on nodes, which become voters, the same random marks. The first lists of
// a network that has chunks are incomplete, so they keep the marks, and other voters copy them.
func writeMarks(t *trace.Trace, directories map[int]string) error {
	if t.Header.Density.MarkCount <= 0 {
		return nil
	}
	journal := voter.EncodeJournal(0, generateMarks(t.Header.Seed, t.Header.Density.MarkCount))
	for id, directory := range directories {
		if !t.Nodes[id].AlwaysOn {
			continue
		}
		if err := os.WriteFile(filepath.Join(directory, voter.FileName), journal, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func generateMarks(seed uint64, count int) []wire.MarkBucket {
	random, buckets := rand.New(rand.NewPCG(seed, 0)), make([]wire.MarkBucket, 256)
	for index := range buckets {
		suffixes := make(wire.MarkSuffixes, count/len(buckets))
		for offset := range suffixes {
			suffixes[offset] = random.Uint32()
		}
		slices.Sort(suffixes)
		buckets[index] = wire.MarkBucket{Index: uint8(index), Suffixes: slices.Compact(suffixes)}
	}
	return buckets
}

package update_test

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

var (
	fileCount      = flag.Int("files", 0, "the number of files of 2 kB in the base of TestMeasureUpdates, which 0 skips")
	directoryCount = flag.Int("directories", 1, "the number of its directories")
	editionCount   = flag.Int("editions", 10, "the number of its updates, each of which adds 10 files at random paths")
)

// TestMeasureUpdates reports the cost of updates and of reads after them, on links of 100 Mbit/s and 40 ms.
func TestMeasureUpdates(t *testing.T) {
	if *fileCount == 0 {
		t.Skip("-files is not set")
	}
	archivetest.RunWithoutRebuild(t, 8, nil, func(t *testing.T, a *archivetest.Archive) {
		random := rand.New(rand.NewPCG(1, 2))
		var paths []string
		createFiles := func(count int) map[string]string {
			contents := make(map[string]string)
			for range count {
				paths = append(paths, fmt.Sprintf("%04d/letter-%012d.txt", random.IntN(*directoryCount), random.Int64N(1e12)))
				contents[paths[len(paths)-1]] = string(a.MakeData(2000))
			}
			return contents
		}
		options := lumen.PutOptions{Publisher: a.Publisher, Name: "site", AllowOwnerOnly: true}
		cid := must(a.NewClient().PutPath(t.Context(), writeTree(t, createFiles(*fileCount)), options)).CID
		measureReads(a, "base", cid, paths)
		writer := a.NewClient()
		for edition, nextReport := 1, 1; edition <= *editionCount; edition++ {
			if edition != nextReport && edition != *editionCount {
				must(putOnto(a, writer, createFiles(10), lumen.PutOptions{}))
				continue
			}
			nextReport *= 10
			usedBytes, servedBytes := waitForUsage(a)
			client, startTime := a.NewClient(), time.Now()
			cid = must(putOnto(a, client, createFiles(10), lumen.PutOptions{})).CID
			duration, downloadedBytes := time.Since(startTime), countServedBytes(a)-servedBytes
			usedAfter, _ := waitForUsage(a)
			t.Logf("update %d: %v, %.1f MB of disks, %.1f MB served", edition, duration, float64(usedAfter-usedBytes)/1e6, float64(downloadedBytes)/1e6)
			measureReads(a, fmt.Sprint("update ", edition), cid, paths)
		}
	})
}

func countServedBytes(a *archivetest.Archive) (count int64) {
	for _, member := range a.Nodes {
		count += member.GetStatus().ServedBytes
	}
	return count
}

// waitForUsage lets the holders make their further replicas.
func waitForUsage(a *archivetest.Archive) (usedBytes, servedBytes int64) {
	time.Sleep(10 * time.Minute)
	for _, member := range a.Nodes {
		usedBytes += member.GetStatus().UsedBytes
	}
	return usedBytes, countServedBytes(a)
}

// measureReads gives each read a new client.
func measureReads(a *archivetest.Archive, label string, cid manifest.CID, paths []string) {
	ctx := a.T.Context()
	measure := func(read func(*archivetest.Client)) time.Duration {
		client, startTime := a.NewClient(), time.Now()
		read(client)
		return time.Since(startTime).Round(time.Millisecond)
	}
	var check lumen.CheckResult
	a.T.Logf("%s: one file %v, listing %v, get %v, check %v", label,
		measure(func(client *archivetest.Client) { must(fs.ReadFile(client.FS(ctx, cid), paths[0])) }),
		measure(func(client *archivetest.Client) {
			for entry, err := range client.Walk(ctx, cid, "") {
				must(entry, err)
			}
		}),
		measure(func(client *archivetest.Client) {
			output := filepath.Join(a.T.TempDir(), "output")
			must(client.GetPath(ctx, cid, output, lumen.GetOptions{}))
			must(0, os.RemoveAll(output))
		}),
		measure(func(client *archivetest.Client) { check = must(client.Check(ctx, cid, lumen.CheckOptions{})) }))
	a.T.Logf("%s: %d files with a margin of at least %d; %d chunks, and %d of parity", label, check.FileCount, check.MinMargin, check.ChunkCount, check.ParityChunkCount)
}

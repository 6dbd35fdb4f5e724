package audit_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/survey"
)

// destroyChunks restarts the holders of keys without those replicas.
func destroyChunks(a *archivetest.Archive, keys ...chunk.Key) {
	for _, member := range a.Nodes {
		var paths []string
		for _, key := range keys {
			paths = append(paths, must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", key.String()+"-*")))...)
		}
		if len(paths) == 0 {
			continue
		}
		must(0, member.Close())
		for _, path := range paths {
			must(0, os.Remove(path))
		}
		a.Start(member)
	}
}

func sampleCatalog(a *archivetest.Archive) survey.Report {
	startTime := time.Now()
	var report survey.Report
	client := archivetest.NewClient(a.Network, a.AddClient(nodetest.Options{}).Node, audit.SampleFetchTimeout)
	report.SetCatalogSample(client.Checker.SampleCatalog(a.T.Context()))
	if elapsed := time.Since(startTime); elapsed > time.Minute || report.CatalogError != "" {
		a.T.Fatalf("the sample took %v and has the error %q, expected under a minute and none", elapsed, report.CatalogError)
	}
	return report
}

func checkCatalog(a *archivetest.Archive, options lumen.CatalogCheckOptions) (check lumen.CatalogCheck) {
	must(0, a.NewClient().CheckCatalog(a.T.Context(), &check, options))
	return check
}

func TestDestroyedRootsAreReportedAsLost(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 8, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		writer := a.NewClient()
		file := must(writer.Put(t.Context(), strings.NewReader("destroyed"), lumen.PutOptions{Publisher: a.Publisher})).CID
		must(writer.Put(t.Context(), strings.NewReader("intact"), lumen.PutOptions{Publisher: a.Publisher}))
		destroyChunks(a, a.CID.Key, file.Key)
		time.Sleep(11 * time.Minute) // The withdrawals expire.

		for _, cid := range []lumen.CID{a.CID, file} {
			startTime := time.Now()
			_, err := a.NewClient().Check(t.Context(), cid, lumen.CheckOptions{})
			if !errors.Is(err, lumen.ErrLost) || lumen.IsRetryable(err) || time.Since(startTime) >= lumen.DefaultTimeout/2 {
				t.Errorf("check of %s: %v after %v, expected ErrLost well before the timeout", cid, err, time.Since(startTime))
			}
		}
		// This client's fetches time out before the voters can deny the key.
		shortTimeoutClient := archivetest.NewClient(a.Network, a.AddClient(nodetest.Options{}).Node, time.Millisecond)
		if _, err := shortTimeoutClient.Check(t.Context(), lumen.CID{Key: chunk.Key{1}}, lumen.CheckOptions{}); !errors.Is(err, lumen.ErrTimeout) {
			t.Errorf("check of a key that was never saved: %v, expected ErrTimeout", err)
		}
		check := checkCatalog(a, lumen.CatalogCheckOptions{})
		if check.FileCount != 3 || check.LostCount != 2 || check.UnreadableCount != 2 || check.ChunkCounts[0] != 2 || check.LostChunkCount != 2 || !check.FilesAtRisk[1].IsLost {
			t.Errorf("the catalog check is %+v, expected 2 of 3 files and their roots to be lost", check)
		}
		if report := sampleCatalog(a); report.ChunksByLiveReplicas[0] != 2 || report.LostChunkCount != 2 || len(report.LostFiles) != 2 || report.SampledEntryCount != 3 {
			t.Errorf("the sample is %+v, expected 2 lost files of 3 entries", report)
		}
	})
}

func TestOfflineHoldersAreAnOutageUntilTheAbsenceTimeout(t *testing.T) {
	archivetest.RunWithSignersOnly(t, 14, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		for _, member := range a.Signers[a.CID.Key] {
			member.SetCutOff(true)
		}
		if _, err := a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{}); !errors.Is(err, lumen.ErrTimeout) || errors.Is(err, lumen.ErrLost) {
			t.Errorf("check during the outage: %v, expected ErrTimeout", err)
		}
		time.Sleep(8 * time.Minute)
		if _, err := a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{}); !errors.Is(err, lumen.ErrLost) {
			t.Errorf("check after the absence timeout: %v, expected ErrLost", err)
		}
	})
}

func TestFileIsLostOnlyIfOfflineHoldersCannotRestoreIt(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 10, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		getKey := func(name string) chunk.Key { return chunk.Sum(a.Contents[name]) }
		listLostPaths := func(expectedUnreadableCount int) (paths []string) {
			t.Helper()
			a.WithholdChunks(getKey("b")) // That makes b unreachable without affecting any other chunk.
			time.Sleep(time.Minute)
			result := must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{OnFile: func(file lumen.FileHealth) {
				if file.IsLost {
					paths = append(paths, file.Path)
				}
			}}))
			if result.UnreadableFileCount != expectedUnreadableCount || result.LostFileCount != len(paths) {
				t.Errorf("the check is %+v, expected %d unreadable files and %d lost ones", result, expectedUnreadableCount, len(paths))
			}
			return paths
		}
		destroyChunks(a, getKey("a"))
		if paths := listLostPaths(2); len(paths) > 0 {
			t.Errorf("%v are lost, expected none: parity restores a once b is reachable", paths)
		}
		destroyChunks(a, getKey("c"))
		if paths := listLostPaths(3); !slices.Equal(paths, []string{"a", "c"}) {
			t.Errorf("%v are lost, expected a and c", paths)
		}
		check := checkCatalog(a, lumen.CatalogCheckOptions{})
		if check.LostCount != 2 || check.AtRiskCount != 3 || check.FilesAtRisk[2].Path != "b" {
			t.Errorf("the catalog check is %+v, expected a and c to be lost, and b to follow them", check)
		}
	})
}

func TestPartitionWithoutTheKeepersOfAChunkConfirmsNoLoss(t *testing.T) {
	archivetest.RunWithSignersOnly(t, 40, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		members := slices.SortedFunc(slices.Values(a.Nodes), func(x, y *nodetest.Member) int {
			return routing.CompareDistance(identity.NodeID(a.CID.Key), x.Key.Public().ID(), y.Key.Public().ID())
		})
		client := a.AddClient(nodetest.Options{})
		must(client.SurveyNetwork(t.Context())) // The client learns peers on both sides.
		tables := slices.DeleteFunc(members, func(member *nodetest.Member) bool { return !member.GetStatus().Address.IsValid() })
		for _, member := range slices.Concat(tables[:23], a.Signers[a.CID.Key]) {
			member.SetCutOff(true)
		}
		time.Sleep(2 * time.Minute)
		if health := must(client.CheckChunk(t.Context(), a.CID.Key)); len(health.Holders) > 0 || health.IsLost {
			t.Errorf("the chunk is %+v, expected no known holder and no loss", health)
		}
	})
}

func TestPathOnALostDirectoryPageIsLost(t *testing.T) {
	sizes := make(map[string]int)
	for index := range 2000 {
		sizes[fmt.Sprintf("%0200d", index)] = 1
	}
	archivetest.RunWithoutRebuild(t, 7, sizes, func(t *testing.T, a *archivetest.Archive) {
		root := must(a.NewClient().Checker.Resolver.LoadManifest(t.Context(), manifest.Link{CID: a.CID, Size: download.UnknownSize}, a.CID))
		page := root.Pages[1]
		destroyChunks(a, page.Link.CID.Key)
		time.Sleep(time.Minute)
		if _, err := a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Path: page.First.Path()}); !errors.Is(err, lumen.ErrLost) {
			t.Errorf("check of a path on the page: %v, expected ErrLost", err)
		}
		if check := checkCatalog(a, lumen.CatalogCheckOptions{}); check.FileCount != len(sizes) || int64(check.LostCount) != page.Totals.EntryCount || check.UnreadableCount != check.LostCount {
			t.Errorf("the catalog check is %+v, expected %d of %d files to be lost", check.CatalogTotals, page.Totals.EntryCount, len(sizes))
		}
	})
}

// The takedown also withholds the shards that would restore the first file, so an undo makes that readable again.
func TestTakenDownFilesAreNotReportedAsLost(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 8, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		var cids []lumen.CID
		var keys []chunk.Key
		for _, data := range [][]byte{a.MakeData(17 << 20), a.MakeData(100)} {
			cid := must(client.Put(t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: a.Publisher})).CID
			must(0, client.TakeDown(t.Context(), must(client.PlanTakedown(t.Context(), cid, "")), a.Moderator))
			cids, keys = append(cids, cid), append(keys, chunk.Sum(data[:min(len(data), chunk.MaxSize)]))
		}
		destroyChunks(a, keys...)
		time.Sleep(time.Minute)
		if result := must(a.NewClient().Check(t.Context(), cids[0], lumen.CheckOptions{})); result.LostCount != 1 || result.LostFileCount != 0 || result.BlockedFileCount != 1 {
			t.Errorf("the check is %+v, expected a lost chunk of a blocked file, and no lost file", result)
		}
		if check := checkCatalog(a, lumen.CatalogCheckOptions{}); check.AtRiskCount > 0 {
			t.Errorf("the catalog check is %+v, expected no file at risk", check)
		}
		if report := sampleCatalog(a); report.LostChunkCount != 2 || len(report.LostFiles) > 0 {
			t.Errorf("the sample is %+v, expected 2 lost chunks and no lost file", report)
		}
	})
}

package lumen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// emulatedArchive has a published tree, in virtual time.
type emulatedArchive struct {
	*nodetest.Cluster
	t         *testing.T
	moderator *Publisher
	contents  map[string][]byte
	cid       CID
	signers   map[ChunkKey][]*nodetest.Member
}

func runEmulatedArchive(t *testing.T, nodeCount int, sizes map[string]int, test func(*testing.T, *emulatedArchive)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &emulatedArchive{t: t, contents: make(map[string][]byte), signers: make(map[ChunkKey][]*nodetest.Member)}
		a.Cluster = nodetest.NewCluster(t, nodeCount, func(index int) (options nodetest.Options) {
			options.Config = node.Config{Repair: repair.Config{AbsenceTimeout: 5 * time.Minute, UrgentDelay: 5 * time.Minute}}
			if index >= 12 && index%3 == 0 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		a.moderator = must(IssueModerator(a.Network, a.Root, "moderator"))
		for name, size := range sizes {
			a.contents[name] = a.MakeData(size)
		}
		a.cid = a.publishContents()
		test(t, a)
	})
}

func (a *emulatedArchive) addClient() *Client {
	return newClient(a.Network, a.AddClient(nodetest.Options{}).Node, 0)
}

func (a *emulatedArchive) publishContents() CID {
	return a.publishWithClient(a.addClient(), PutOptions{Name: "site"})
}

func (a *emulatedArchive) publishWithClient(client *Client, options PutOptions) CID {
	directory := a.t.TempDir()
	for name, content := range a.contents {
		must(0, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	options.Publisher, options.AllowOwnerOnly = a.Publisher, true
	options.OnChunk = func(saved SavedChunk) {
		a.signers[saved.Key] = slices.DeleteFunc(slices.Clone(a.Nodes), func(member *nodetest.Member) bool {
			return !slices.ContainsFunc(saved.Receipts, func(receipt Receipt) bool { return receipt.Signer == member.Key.Public() })
		})
	}
	return must(client.PutPath(a.t.Context(), directory, options)).CID
}

func (a *emulatedArchive) takeDown(path string) (undo func()) {
	client := a.addClient()
	must(0, client.TakeDown(a.t.Context(), must(client.PlanTakedown(a.t.Context(), a.cid, path)), a.moderator))
	return func() {
		other := a.addClient()
		must(0, other.UndoTakedown(a.t.Context(), must(other.PlanTakedown(a.t.Context(), a.cid, path)), a.moderator))
	}
}

// requireBlocked reads every file, and expects exactly blockedNames to be blocked.
func (a *emulatedArchive) requireBlocked(client *Client, blockedNames ...string) {
	a.t.Helper()
	for name, expected := range a.contents {
		var actual []byte
		file, err := client.Open(a.t.Context(), a.cid, name)
		if err == nil {
			actual, err = io.ReadAll(file)
		}
		var expectedErr error
		if slices.Contains(blockedNames, name) {
			expected, expectedErr = nil, ErrBlocked
		}
		if !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
			a.t.Fatalf("%s: %d bytes and %v, expected %d and %v", name, len(actual), err, len(expected), expectedErr)
		}
	}
}

func requestURL(gateway http.Handler, url string, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	gateway.ServeHTTP(response, request)
	return response
}

func TestTakedownSparesOtherFilesAndDefeatsCacheAndParity(t *testing.T) {
	sizes := map[string]int{"a": 70_000, "b": 70_000, "c": 70_000, "d": 10, "e": 10, "f": 70_000, "large": 17 << 20}
	runEmulatedArchive(t, 10, sizes, func(t *testing.T, a *emulatedArchive) {
		cached := a.addClient()
		a.requireBlocked(cached)
		blockedNames := []string{"a", "c", "e", "large"}
		var undos []func()
		for _, name := range blockedNames {
			undos = append(undos, a.takeDown(name))
		}
		a.requireBlocked(a.addClient(), blockedNames...)
		time.Sleep(time.Minute)
		a.requireBlocked(cached, blockedNames...)

		var skipped []string
		output := filepath.Join(t.TempDir(), "copy")
		_, err := a.addClient().GetPath(t.Context(), a.cid, output, GetOptions{OnSkip: func(path string, _ error) { skipped = append(skipped, path) }})
		if !errors.Is(err, ErrBlocked) || !slices.Equal(skipped, blockedNames) || len(must(os.ReadDir(output))) != 3 {
			t.Errorf("GetPath skipped %v: %v", skipped, err)
		}
		for _, undo := range undos {
			undo()
		}
		time.Sleep(time.Minute)
		a.requireBlocked(cached)
		undo := a.takeDown("")
		if _, err := a.addClient().Stat(t.Context(), a.cid, ""); !errors.Is(err, ErrBlocked) {
			t.Errorf("Stat of a blocked tree: %v", err)
		}
		undo()
		a.requireBlocked(a.addClient())
	})
}

func TestTakedownReachesEveryNodeAndEndsWithItsModerator(t *testing.T) {
	runEmulatedArchive(t, 60, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		requireBlockedOn := func(members []*nodetest.Member, isExpected bool) {
			t.Helper()
			for index, member := range members {
				if isBlocked := len(must(member.GetBlocked(t.Context()))) > 0; isBlocked != isExpected {
					t.Fatalf("node %d of %d: blocked is %t", index, len(members), isBlocked)
				}
			}
		}
		stopped, cutOff, reader := a.Nodes[59], a.Nodes[58], a.addClient()
		must(0, stopped.Close())
		cutOff.SetCutOff(true)
		a.takeDown("a")
		time.Sleep(time.Minute)
		requireBlockedOn(a.Nodes[:58], true)
		// Fetch has no blocklist, as a reader of the first release.
		if result := a.AddClient(nodetest.Options{}).Fetch(chunk.Sum(a.contents["a"])); !errors.Is(result.Err, ErrTimeout) {
			t.Errorf("holders served %d blocked bytes: %v", len(result.Data), result.Err)
		}
		a.Start(stopped)
		cutOff.SetCutOff(false)
		time.Sleep(time.Minute)
		a.Start(stopped)
		stopped.SetCutOff(true)
		requireBlockedOn(a.Nodes, true)
		stopped.SetCutOff(false)

		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, a.moderator.Public()))
		must(0, a.addClient().PublishRevocations(t.Context(), &revoking))
		time.Sleep(time.Minute)
		requireBlockedOn(a.Nodes, false)
		a.requireBlocked(reader)
		client := a.addClient()
		if err := client.TakeDown(t.Context(), must(client.PlanTakedown(t.Context(), a.cid, "a")), a.moderator); !errors.Is(err, ErrRefused) {
			t.Errorf("revoked moderator: %v", err)
		}
	})
}

func TestBlockedChunksAreRepaired(t *testing.T) {
	runEmulatedArchive(t, 12, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		undo, key, client := a.takeDown("a"), chunk.Sum(a.contents["a"]), a.addClient()
		for departing := range slices.Chunk(a.signers[key][1:], 2) {
			for _, member := range departing {
				must(0, member.Close())
			}
			time.Sleep(20 * time.Minute)
		}
		if health := must(client.checkChunk(t.Context(), key, false)); health.LiveReplicas != ReplicaCount {
			t.Errorf("the blocked chunk has the holders %v", health.Holders)
		}
		undo()
		must(0, a.signers[key][0].Close())
		time.Sleep(time.Minute)
		a.requireBlocked(client)
	})
}

func TestBlocklistAddsNoRoundTrip(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		start := time.Now()
		must(a.addClient().newUnblockedResolver().Stat(t.Context(), a.cid, "a"))
		baseline := time.Since(start)
		start = time.Now()
		must(a.addClient().Stat(t.Context(), a.cid, "a"))
		if elapsed := time.Since(start); elapsed > baseline+10*time.Millisecond {
			t.Errorf("the first read took %v, and %v without the blocklist; a round trip is 40ms", elapsed, baseline)
		}
	})
}

func TestDenylistsApplyOnlyLocally(t *testing.T) {
	runEmulatedArchive(t, 8, map[string]int{"a": 2 << 20, "b": 10}, func(t *testing.T, a *emulatedArchive) {
		path, client := filepath.Join(t.TempDir(), "denylist"), a.addClient()
		must(0, os.WriteFile(path, []byte("# Comment\nletters\n"), 0o644))
		if _, err := client.OpenDenylist(path, nil); !errors.Is(err, ErrInvalidCID) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("invalid line: %v", err)
		}
		must(0, os.WriteFile(path, []byte("\ufeff# Comment\r\n\r\n "+strings.ToUpper(a.cid.String())+"/a \r\n"), 0o644))
		denylist := must(client.OpenDenylist(path, nil))
		defer denylist.Close()
		gateway := client.NewGateway(GatewayOptions{Denylist: denylist})
		requireStatus := func(name string, expected int) {
			t.Helper()
			if status := requestURL(gateway, "/lumen/test/site/"+name).Code; status != expected {
				t.Fatalf("%s has status %d, expected %d", name, status, expected)
			}
		}
		requireStatus("a", http.StatusUnavailableForLegalReasons)
		requireStatus("b", http.StatusOK)

		denying := a.signers[chunk.Sum(a.contents["a"])][:4]
		for _, member := range denying {
			member.SetDenylist(denylist.getRanges)
		}
		a.requireBlocked(client)
		if slices.ContainsFunc(denying, func(member *nodetest.Member) bool { return member.GetStatus().ServedBytes >= chunk.BlockSize }) {
			t.Error("a node served a block of its denylist")
		}
		requireStatus("a", http.StatusUnavailableForLegalReasons)
		must(0, os.WriteFile(path, nil, 0o644))
		time.Sleep(10 * time.Second)
		requireStatus("a", http.StatusOK)
	})
}

func TestGatewayServesNamesAndTheCatalog(t *testing.T) {
	runEmulatedArchive(t, 8, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		gateway := a.addClient().NewGateway(GatewayOptions{})
		etag := requestURL(gateway, "/lumen/test/site/a").Header().Get("Etag")
		if response := requestURL(gateway, "/lumen/test/site/a", "If-None-Match", etag); response.Code != http.StatusNotModified {
			t.Errorf("an unchanged edition has status %d", response.Code)
		}
		a.contents["a"] = []byte("second edition")
		cid := a.publishContents()
		for _, url := range []string{"/lumen/Test/SITE/a", "/list/test/site/a", "http://site.test.lumen.localhost/a"} {
			response := requestURL(gateway, url, "If-None-Match", etag)
			if header := response.Header(); response.Body.String() != "second edition" || header.Get("Cache-Control") != "public, no-cache" || header.Get("Lumen-Cid") != cid.String() {
				t.Errorf("%s: %v %q", url, header, response.Body)
			}
		}
		must(a.addClient().AddToCatalog(t.Context(), cid, "<script>?#%", a.Publisher))
		must(a.addClient().AddToCatalog(t.Context(), cid, "Lucía", a.Publisher))
		for url, expected := range map[string]int{
			"http://xn--luca-xpa.test.lumen.localhost/a": 200, "/lumen/test/site": 301, "/lumen/test/absent/a": 404, "/lumen/test/a%00": 400, "/?cid=test/site/a": 303,
			"/lumen/test/%3Cscript%3E%3F%23%25/a": 200, "/?q=" + strings.Repeat("a", 600): 400,
		} {
			if status := requestURL(gateway, url).Code; status != expected {
				t.Errorf("%.60s has status %d, expected %d", url, status, expected)
			}
		}
		if page := requestURL(gateway, "/").Body.String(); strings.Count(page, "<tr>") != 4 || strings.Contains(page, "<script>") || !strings.Contains(page, "lumen/test/%3Cscript%3E%3F%23%25") {
			t.Errorf("front page: %s", page)
		}
		if page := requestURL(gateway, "/?q=SITE").Body.String(); strings.Count(page, "<tr>") != 2 {
			t.Errorf("search: %s", page)
		}
	})
}

func TestCatalogCheckResumesAndNamesFilesAtRisk(t *testing.T) {
	runEmulatedArchive(t, 12, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		const entryCount = 20
		client := a.addClient()
		for index := range entryCount - 1 {
			must(client.Put(t.Context(), strings.NewReader(fmt.Sprintf("%02d", index)), PutOptions{Publisher: a.moderator}))
		}
		if usages := must(client.SumCatalog(t.Context(), CatalogFilter{})); !slices.Equal(usages, []PublisherUsage{{"test", 1, 2 << 20}, {"moderator", 19, 38}}) {
			t.Errorf("usage is %v", usages)
		}
		for _, member := range a.signers[chunk.Sum(a.contents["a"])][1:] {
			must(0, member.Close())
		}
		var check CatalogCheck
		var saved []byte
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_ = client.CheckCatalog(ctx, &check, CatalogCheckOptions{OnProgress: func() error {
			if check.EntryCount == 3 {
				saved = must(json.Marshal(check))
				cancel()
			}
			return nil
		}})
		var resumed CatalogCheck
		must(0, json.Unmarshal(saved, &resumed))
		must(0, client.CheckCatalog(t.Context(), &resumed, CatalogCheckOptions{}))
		isExpected := func(file FileAtRisk) bool { return file.Name == "site" && file.Path == "a" && file.LiveReplicas == 1 }
		if check.IsComplete || !resumed.IsComplete || resumed.EntryCount != entryCount || resumed.UnreadableCount > 0 || !slices.ContainsFunc(resumed.FilesAtRisk, isExpected) {
			t.Errorf("the resumed check is %+v", resumed)
		}
	})
}

func TestPreviewNamesTheUploaderOfContentWithoutAnEntry(t *testing.T) {
	runEmulatedArchive(t, 8, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		saved, _ := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(100))
		client := a.addClient()
		for _, cid := range []CID{{Key: saved.Key}, a.cid} {
			impact := must(client.FindAffectedEntries(t.Context(), must(client.PlanTakedown(t.Context(), cid, ""))))
			if impact.Uploader != a.Publisher.Name() || impact.UploaderKey != a.Publisher.Public().String() {
				t.Errorf("%s has the impact %+v, expected the uploader %q", cid, impact, a.Publisher.Name())
			}
		}
	})
}

func TestTakedownBeyondTheLimitIsRefusedAsFull(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		takeDownChunks := func(count int) (*TakedownPlan, error) {
			plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
			ranges := make([]takedown.Range, count)
			for index := range ranges {
				ranges[index] = takedown.NewRange(chunk.Sum(fmt.Append(nil, index)), 0, 1)
			}
			plan.ranges = takedown.NewRanges(ranges)
			return plan, client.TakeDown(t.Context(), plan, a.moderator)
		}
		must(takeDownChunks(takedown.MaxRangeCount))
		plan, err := takeDownChunks(2000)
		if refused, _ := errors.AsType[*RefusedError](err); refused == nil || refused.Cause != CauseFull || plan.FreeSize >= takedown.EstimateSize(plan.ranges) {
			t.Errorf("with %d bytes free: %v, expected a refusal as full", plan.FreeSize, err)
		}
		must(0, client.UndoTakedown(t.Context(), plan, a.moderator))
	})
}

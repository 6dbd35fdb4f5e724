package moderation_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/moderation"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/takedown"
)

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
	archivetest.Run(t, 10, sizes, func(t *testing.T, a *archivetest.Archive) {
		cached := a.NewClient()
		a.RequireBlocked(cached)
		blockedNames := []string{"a", "c", "e", "large"}
		var undos []func()
		for _, name := range blockedNames {
			undos = append(undos, a.TakeDown(name))
		}
		a.RequireBlocked(a.NewClient(), blockedNames...)
		time.Sleep(time.Minute)
		a.RequireBlocked(cached, blockedNames...)

		var skipped []string
		output := filepath.Join(t.TempDir(), "copy")
		_, err := a.NewClient().GetPath(t.Context(), a.CID, output, lumen.GetOptions{OnSkip: func(path string, _ error) { skipped = append(skipped, path) }})
		if !errors.Is(err, lumen.ErrBlocked) || !slices.Equal(skipped, blockedNames) || len(must(os.ReadDir(output))) != 3 {
			t.Errorf("GetPath skipped %v: %v", skipped, err)
		}
		for _, undo := range undos {
			undo()
		}
		time.Sleep(time.Minute)
		a.RequireBlocked(cached)
		undo := a.TakeDown("")
		if _, err := a.NewClient().Stat(t.Context(), a.CID, ""); !errors.Is(err, lumen.ErrBlocked) {
			t.Errorf("Stat of a blocked tree: %v", err)
		}
		undo()
		a.RequireBlocked(a.NewClient())
	})
}

func TestTakedownReachesEveryNodeAndEndsWithItsModerator(t *testing.T) {
	archivetest.Run(t, 60, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		requireBlockedOn := func(members []*nodetest.Member, isExpected bool) {
			t.Helper()
			for index, member := range members {
				if isBlocked := len(must(member.GetBlocked(t.Context()))) > 0; isBlocked != isExpected {
					t.Fatalf("node %d of %d: blocked is %t", index, len(members), isBlocked)
				}
			}
		}
		stopped, cutOff, reader := a.Nodes[59], a.Nodes[58], a.NewClient()
		must(0, stopped.Close())
		cutOff.SetCutOff(true)
		a.TakeDown("a")
		time.Sleep(time.Minute)
		requireBlockedOn(a.Nodes[:58], true)
		// Fetch has no blocklist, as a reader of the first release.
		if result := a.AddClient(nodetest.Options{}).Fetch(chunk.Sum(a.Contents["a"])); !errors.Is(result.Err, lumen.ErrTimeout) {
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
		must(0, revoking.Revoke(a.Root, a.Moderator.Public()))
		must(0, a.NewClient().PublishRevocations(t.Context(), &revoking))
		time.Sleep(time.Minute)
		requireBlockedOn(a.Nodes, false)
		a.RequireBlocked(reader)
		client := a.NewClient()
		if err := client.TakeDown(t.Context(), must(client.PlanTakedown(t.Context(), a.CID, "a")), a.Moderator); !errors.Is(err, lumen.ErrRefused) {
			t.Errorf("revoked moderator: %v", err)
		}
	})
}

func TestBlockedChunksAreRepaired(t *testing.T) {
	archivetest.Run(t, 12, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		undo, key, client := a.TakeDown("a"), chunk.Sum(a.Contents["a"]), a.NewClient()
		for departing := range slices.Chunk(a.Signers[key][1:], 2) {
			for _, member := range departing {
				must(0, member.Close())
			}
			time.Sleep(20 * time.Minute)
		}
		if health := must(client.Checker.CheckChunk(t.Context(), key, false)); health.LiveReplicas != placement.MaxReplicaCount {
			t.Errorf("the blocked chunk has the holders %v, expected %d verified", health.Holders, placement.MaxReplicaCount)
		}
		undo()
		must(0, a.Signers[key][0].Close())
		time.Sleep(time.Minute)
		a.RequireBlocked(client)
	})
}

func TestBlocklistAddsNoRoundTrip(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		start := time.Now()
		must(files.NewResolver(struct{ files.Fetcher }{a.NewClient().Backend}, 0).Stat(t.Context(), a.CID, "a"))
		baseline := time.Since(start)
		start = time.Now()
		must(a.NewClient().Stat(t.Context(), a.CID, "a"))
		if elapsed := time.Since(start); elapsed > baseline+10*time.Millisecond {
			t.Errorf("the first read took %v, and %v without the blocklist; a round trip is 40ms", elapsed, baseline)
		}
	})
}

func TestDenylistsApplyOnlyLocally(t *testing.T) {
	archivetest.Run(t, 8, map[string]int{"a": 2 << 20, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		path, client := filepath.Join(t.TempDir(), "denylist"), a.NewClient()
		must(0, os.WriteFile(path, []byte("# Comment\nletters\n"), 0o644))
		if _, err := client.OpenDenylist(path, nil); !errors.Is(err, lumen.ErrInvalidCID) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("invalid line: %v", err)
		}
		must(0, os.WriteFile(path, []byte("\ufeff# Comment\r\n\r\n "+strings.ToUpper(a.CID.String())+"/a \r\n"), 0o644))
		denylist := must(client.OpenDenylist(path, nil))
		defer denylist.Close()
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: denylist})
		requireStatus := func(name string, expected int) {
			t.Helper()
			if status := requestURL(gateway, "/lumen/test/site/"+name).Code; status != expected {
				t.Fatalf("%s has status %d, expected %d", name, status, expected)
			}
		}
		requireStatus("a", http.StatusUnavailableForLegalReasons)
		requireStatus("b", http.StatusOK)

		denying := a.Signers[chunk.Sum(a.Contents["a"])][:4]
		for _, member := range denying {
			member.SetDenylist(denylist.GetRanges)
		}
		a.RequireBlocked(client)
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
	archivetest.Run(t, 8, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		gateway := a.NewClient().NewGateway(lumen.GatewayOptions{})
		etag := requestURL(gateway, "/lumen/test/site/a").Header().Get("Etag")
		if response := requestURL(gateway, "/lumen/test/site/a", "If-None-Match", etag); response.Code != http.StatusNotModified {
			t.Errorf("an unchanged edition has status %d", response.Code)
		}
		a.Contents["a"] = []byte("second edition")
		cid := a.PublishContents()
		for _, url := range []string{"/lumen/Test/SITE/a", "/list/test/site/a", "http://site.test.lumen.localhost/a"} {
			response := requestURL(gateway, url, "If-None-Match", etag)
			if header := response.Header(); response.Body.String() != "second edition" || header.Get("Cache-Control") != "public, no-cache" || header.Get("Lumen-Cid") != cid.String() {
				t.Errorf("%s: %v %q", url, header, response.Body)
			}
		}
		must(a.NewClient().AddToCatalog(t.Context(), cid, "<script>?#%", a.Publisher))
		must(a.NewClient().AddToCatalog(t.Context(), cid, "Lucía", a.Publisher))
		for url, expected := range map[string]int{
			"http://xn--luca-xpa.test.lumen.localhost/a": 200, "/lumen/test/site": 301, "/lumen/test/absent/a": 404, "/lumen/test/a%00": 400, "/?cid=test/site/a": 303,
			"/lumen/test/%3Cscript%3E%3F%23%25/a": 200, "/?q=" + strings.Repeat("a", 600): 400,
		} {
			if status := requestURL(gateway, url).Code; status != expected {
				t.Errorf("%.60s has status %d, expected %d", url, status, expected)
			}
		}
		if page := requestURL(gateway, "/").Body.String(); strings.Count(page, "<tr>") != 4 || strings.Contains(page, "<script>") || !strings.Contains(page, "item/test/%3Cscript%3E%3F%23%25@1") {
			t.Errorf("front page: %s", page)
		}
		if page := requestURL(gateway, "/?q=SITE").Body.String(); strings.Count(page, "<tr>") != 2 {
			t.Errorf("search: %s", page)
		}
	})
}

func TestPreviewNamesTheUploaderOfContentWithoutAnEntry(t *testing.T) {
	archivetest.Run(t, 8, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		saved, _ := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(100))
		client := a.NewClient()
		for _, cid := range []lumen.CID{{Key: saved.Key}, a.CID} {
			impact := must(client.FindAffectedEntries(t.Context(), must(client.PlanTakedown(t.Context(), cid, ""))))
			if impact.Uploader != a.Publisher.Name() || impact.UploaderKey != a.Publisher.Public().String() {
				t.Errorf("%s has the impact %+v, expected the uploader %q", cid, impact, a.Publisher.Name())
			}
		}
	})
}

// publishStatement is the first half of a takedown or an undo, which replaces no parity.
func publishStatement(a *archivetest.Archive, client *archivetest.Client, plan *lumen.TakedownPlan, statement takedown.Statement) {
	must(0, moderation.PublishStatement(&moderation.Client{Backend: client.Backend, Network: a.Network}, a.T.Context(), plan, statement, a.Moderator))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package search_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRunningGatewayFollowsUploadsModerationAndRevocations(t *testing.T) {
	archivetest.Run(t, 8, map[string]int{"may letter": 10, "june letter": 10}, func(t *testing.T, a *archivetest.Archive) {
		client, denylistPath := a.NewClient(), filepath.Join(t.TempDir(), "denylist")
		requireNoError(t, os.WriteFile(denylistPath, nil, 0o600))
		denylist, err := client.OpenDenylist(denylistPath, nil)
		requireNoError(t, err)
		defer denylist.Close()
		index, err := client.OpenSearchIndex(t.TempDir(), lumen.SearchIndexOptions{})
		requireNoError(t, err)
		defer index.Close()
		gateway := client.NewGateway(lumen.GatewayOptions{SearchIndex: index, Denylist: denylist})
		requirePaths := func(expected ...string) {
			t.Helper()
			time.Sleep(time.Minute)
			response := httptest.NewRecorder()
			gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?q=letter&format=json", nil))
			var page lumen.SearchPage
			requireNoError(t, json.Unmarshal(response.Body.Bytes(), &page))
			var actual []string
			for _, result := range page.Results {
				actual = append(actual, result.Path)
			}
			if !slices.Equal(actual, expected) || page.Gaps != (lumen.SearchPage{}).Gaps {
				t.Fatalf("%s, expected exactly %q", response.Body, expected)
			}
		}
		requirePaths("june letter", "may letter")
		undo := a.TakeDown("may letter")
		requirePaths("june letter")
		undo()
		requireNoError(t, os.WriteFile(denylistPath, []byte("test/site/june letter\n"), 0o600))
		requirePaths("may letter")

		a.Contents = map[string][]byte{"forged letter": []byte("forged")}
		a.PublishContents()
		requirePaths("forged letter")
		revoking, key := *a.Network, a.Publisher.Public()
		requireNoError(t, revoking.Revoke(a.Root, key, lumen.NewCutoff(key, "site", 1)))
		requireNoError(t, a.NewClient().PublishRevocations(t.Context(), &revoking))
		requirePaths("may letter")
	})
}

package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/traffic"
)

var criticalProblem = lumen.Problem{Code: "duplicate_identity", Critical: true}

func newHandler(status lumen.Status) http.Handler { return New(newConfig(status)) }

func newConfig(status lumen.Status) Config {
	return Config{
		GetTrafficHistory: new(traffic.Ledger).GetHistory,
		Version:           "1.2.3",
		GetStatus:         func() lumen.Status { return status },
		CountTimeouts:     func() map[string]int64 { return map[string]int64{"holders_busy": 3} },
		CountPeerVersions: func() map[int]int { return map[int]int{1: 4, 200: 1, 201: 2} },
		Describe:          func(s lumen.Status, _ map[int]int) [][2]string { return [][2]string{{"State", s.StorageError}} },
	}
}

func newLocalRequest(path string) *http.Request {
	request := httptest.NewRequest(http.MethodGet, "http://localhost:4748"+path, nil)
	request.RemoteAddr = "127.0.0.1:50000"
	return request
}

func sendRequest(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

func TestOnlyLocalClientsAreServed(t *testing.T) {
	handler := newHandler(lumen.Status{})
	for _, test := range []struct {
		client, host, site string
		expected           int
	}{
		{"127.0.0.1:1", "LocalHost:9000", "", 200},
		{"[::1]:1", "[::1]:4748", "none", 200},
		{"[::ffff:127.0.0.1]:1", "127.0.0.1", "same-origin", 200},
		{"192.0.2.1:1", "localhost", "", 403},
		{"127.0.0.1:1", "rebound.example:4748", "same-origin", 403},
		{"127.0.0.1:1", "localhost.example", "", 403},
		{"127.0.0.1:1", "127.0.0.1.example", "", 403},
		{"127.0.0.1:1", "0.0.0.0:4748", "", 403},
		{"127.0.0.1:1", "", "", 403},
		{"127.0.0.1:1", "localhost", "cross-site", 403},
		{"127.0.0.1:1", "localhost", "same-site", 403}, // Such as a page from a local gateway.
	} {
		for _, path := range []string{"/metrics", "/debug/pprof/heap"} {
			request := newLocalRequest(path)
			request.RemoteAddr, request.Host = test.client, test.host
			request.Header.Set("Sec-Fetch-Site", test.site)
			if status := sendRequest(handler, request).Code; status != test.expected {
				t.Errorf("%s with %+v: status %d", path, test, status)
			}
		}
	}
}

func TestReadinessNeedsMembershipAndStorage(t *testing.T) {
	for status, expected := range map[lumen.Status]int{
		{Joined: true, CaughtUp: true}: 200,
		{Joined: true, CaughtUp: true, Problems: lumen.NewProblems(lumen.Problem{Code: "disk_full"})}: 200,
		{Joined: true, CaughtUp: true, Problems: lumen.NewProblems(criticalProblem)}:                  503,
		{Joined: true}: 503,
		{Joined: true, CaughtUp: true, StorageError: "<b>"}: 503,
	} {
		handler := newHandler(status)
		page := sendRequest(handler, newLocalRequest("/")).Body.String()
		actual := sendRequest(handler, newLocalRequest("/ready")).Code
		if actual != expected || strings.Contains(page, "Not ready") != (expected == 503) || strings.Contains(page, "<b>") {
			t.Errorf("%+v: status %d, expected %d; page:\n%s", status, actual, expected, page)
		}
	}
}

func TestMetricsHaveTheStatusValuesAndAreDocumented(t *testing.T) {
	status := lumen.Status{Joined: true, ChunkCount: 7, ServedBytes: 9, Problems: lumen.NewProblems(criticalProblem, criticalProblem)}
	text := sendRequest(newHandler(status), newLocalRequest("/metrics")).Body.String()
	for _, line := range []string{
		`lumen_problem{code="duplicate_identity",critical="true"} 1`,
		`lumen_fetch_timeouts_total{cause="holders_busy"} 3`,
		"lumen_joined 1", "lumen_caught_up 0", "lumen_stored_chunks 7", "lumen_served_bytes_total 9",
		`lumen_peers{protocol_version="1"} 4`, `lumen_peers{protocol_version="2"} 0`, `lumen_peers{protocol_version="newer"} 3`,
	} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("missing %q", line)
		}
	}
	documentation, err := os.ReadFile("../../docs/monitoring.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`# TYPE (lumen_\w+)`).FindAllStringSubmatch(text, -1) {
		if !strings.Contains(string(documentation), "`"+match[1]+"`") {
			t.Errorf("%s is not in docs/monitoring.md", match[1])
		}
	}
}

func TestPagesShowTrafficAndACachedSurvey(t *testing.T) {
	var ledger traffic.Ledger
	ledger.Record(time.Now().Add(-time.Hour), traffic.Totals{SentBytes: 3000, ReceivedBytes: 1000})
	surveyCount := 0
	config := newConfig(lumen.Status{})
	config.GetTrafficHistory = ledger.GetHistory
	config.DescribeNetwork = func(context.Context) ([][2]string, error) {
		surveyCount++
		return [][2]string{{"Publisher", "<script>"}}, nil
	}
	handler := New(config)
	for expected, path := range map[string]string{
		"3.0 kB sent, 1.0 kB received": "/", "height: 75.0%": "/", "&lt;script&gt;": "/network", "Lumen network": "/network",
	} {
		if page := sendRequest(handler, newLocalRequest(path)).Body.String(); !strings.Contains(page, expected) {
			t.Errorf("%s lacks %q:\n%s", path, expected, page)
		}
	}
	if surveyCount != 1 {
		t.Errorf("%d surveys, expected 1", surveyCount)
	}
}

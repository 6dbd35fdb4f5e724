package clienttest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func TestRcloneCopiesAFileWhoseHeadRequestIsRefusedByAProxy(t *testing.T) {
	contents := map[string]string{"a": "first", "b": "second"}
	upstream := must(url.Parse(serveTree(t, contents).getMirrorURL()))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: upstream.Host})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/b") {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	copyTree := func(flags ...string) error {
		output := t.TempDir()
		runProgram(t, "rclone", append([]string{"copy", "--http-url", server.URL + upstream.Path, ":http:", output}, flags...)...)
		if fileCount := len(readTree(output)); fileCount < len(contents) {
			return fmt.Errorf("rclone exits 0 with %d of %d files", fileCount, len(contents))
		}
		return nil
	}
	if err := copyTree("--http-no-head"); err != nil {
		t.Errorf("with --http-no-head: %v", err)
	}
	knownbug.ExpectFailure(t, "F8", copyTree())
}

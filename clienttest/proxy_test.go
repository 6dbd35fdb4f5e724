package clienttest

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// startCachingProxy starts nginx with directives in its location, and returns a transport that connects to it.
func startCachingProxy(t *testing.T, upstreamURL, directives string) *http.Transport {
	program, directory := findProgram(t, "nginx"), t.TempDir()
	config := fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
http {
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  proxy_cache_path cache keys_zone=cache:1m;
  server { listen unix:%s/s; location / { proxy_pass %s; proxy_cache cache; %s } }
}`, directory, upstreamURL, directives)
	must(0, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	nginx := exec.CommandContext(t.Context(), program, "-p", directory, "-e", "stderr", "-c", "nginx.conf")
	must(0, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	return &http.Transport{DialContext: func(context.Context, string, string) (conn net.Conn, err error) {
		for range 600 {
			if conn, err = net.Dial("unix", directory+"/s"); err == nil {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
		return conn, err
	}}
}

// serveBehindCachingProxy returns the URL that stands for mirrorURL behind nginx. The first large response breaks after breakOffset bytes.
func serveBehindCachingProxy(t *testing.T, mirrorURL, directives string, breakOffset int64) string {
	upstream := must(url.Parse(mirrorURL))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: upstream.Host})
	proxy.Transport = startCachingProxy(t, "http://"+upstream.Host, directives)
	var hasBroken atomic.Bool
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.ContentLength > breakOffset && !hasBroken.Swap(true) {
			response.Body = http.MaxBytesReader(nil, response.Body, breakOffset)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL + upstream.Path
}

func TestRcloneResumesANameBehindACachingProxy(t *testing.T) {
	expected, output := strings.Repeat("0123456", 300_000), t.TempDir()
	runProgram(t, "rclone", "copy", "--http-no-head", "--streaming-upload-cutoff", "0",
		"--http-url", serveBehindCachingProxy(t, serveEditions(t, expected), "", 1<<20), ":http:", output)
	if actual := string(must(os.ReadFile(filepath.Join(output, "a")))); actual != expected {
		t.Errorf("saved %d bytes that differ from the expected %d", len(actual), len(expected))
	}
}

func TestWgetJoinsNoEditionsBehindACachingProxy(t *testing.T) {
	resumeDownload := func(directives string) error {
		output := filepath.Join(writeTree(t, map[string]string{"a": "aa"}), "a")
		fileURL := serveBehindCachingProxy(t, serveEditions(t, "aaaa", "bbbb"), directives, 1<<20) + "a"
		err := exec.CommandContext(t.Context(), findProgram(t, "wget"), "--no-proxy", "-c", "-O", output, fileURL).Run()
		if actual := string(must(os.ReadFile(output))); actual != "aa" || err == nil {
			return fmt.Errorf("saved %q with success %v, expected a refusal", actual, err == nil)
		}
		return nil
	}
	directive := regexp.MustCompile("proxy_cache_[^`]*;").Find(must(os.ReadFile("../docs/gateway.md")))
	if err := resumeDownload(string(directive)); err != nil {
		t.Errorf("with the manual's directive %q: %v", directive, err)
	}
	knownbug.ExpectFailure(t, "F241", resumeDownload(""))
}

// nginx speaks HTTP/1.0 to the gateway by default, and takes an orderly close for the end of the body.
func TestGatewayExitBehindNginxIsDetectedAndNotCached(t *testing.T) {
	served := serveTree(t, map[string]string{"large": strings.Repeat("x", chunk.MaxSize+1)})
	resume := make(chan struct{})
	served.store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Size == 1 {
			<-resume
		}
		return nil
	})
	client := http.Client{Transport: startCachingProxy(t, served.server.URL, "")}
	archiveURL := "http://localhost/lumen/" + served.cid + "?download"

	truncated := must(client.Get(archiveURL)) //nolint:bodyclose // The linter does not follow must.
	defer truncated.Body.Close()
	served.server.CloseClientConnections()
	size, err := io.Copy(io.Discard, truncated.Body)
	close(resume)
	if err == nil {
		t.Errorf("%d bytes passed for the whole archive", size)
	}
	complete := must(client.Get(archiveURL)) //nolint:bodyclose // The linter does not follow must.
	defer complete.Body.Close()
	if size, err := io.Copy(io.Discard, complete.Body); err != nil || size < chunk.MaxSize+1024 {
		t.Errorf("the second download gave %d bytes and %v", size, err)
	}
}

package clienttest

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// nginx speaks HTTP/1.0 to the gateway by default, and takes an orderly close for the end of the body.
func TestGatewayExitBehindNginxIsDetectedAndNotCached(t *testing.T) {
	program, directory := findProgram(t, "nginx"), t.TempDir()
	served := serveTree(t, map[string]string{"large": strings.Repeat("x", chunk.MaxSize+1)})
	resume := make(chan struct{})
	served.store.BeforeFetch = func(_ context.Context, request download.Request) error {
		if request.Size == 1 {
			<-resume
		}
		return nil
	}
	config := fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
http {
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  proxy_cache_path cache keys_zone=cache:1m;
  server { listen unix:%s/s; location / { proxy_pass %s; proxy_cache cache; } }
}`, directory, served.server.URL)
	must(0, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	nginx := exec.CommandContext(t.Context(), program, "-p", directory, "-e", "stderr", "-c", "nginx.conf")
	must(0, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	client := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (conn net.Conn, err error) {
		for range 600 {
			if conn, err = net.Dial("unix", directory+"/s"); err == nil {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
		return conn, err
	}}}
	url := "http://localhost/lumen/" + served.cid + "?download"

	truncated := must(client.Get(url)) //nolint:bodyclose // The linter does not follow must.
	defer truncated.Body.Close()
	served.server.CloseClientConnections()
	size, err := io.Copy(io.Discard, truncated.Body)
	close(resume)
	if err == nil {
		t.Errorf("%d bytes passed for the whole archive", size)
	}
	complete := must(client.Get(url)) //nolint:bodyclose // The linter does not follow must.
	defer complete.Body.Close()
	if size, err := io.Copy(io.Discard, complete.Body); err != nil || size < chunk.MaxSize+1024 {
		t.Errorf("the second download gave %d bytes and %v", size, err)
	}
}

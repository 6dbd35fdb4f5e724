//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// startGateway returns the URL of a new gateway process, with a trailing slash.
func (u *user) startGateway(arguments ...string) (url string, stop func(os.Signal) int) {
	command := u.buildCommand(append([]string{"gateway", "--json", "--listen", "localhost:0"}, arguments...)...)
	stdout := must(command.StdoutPipe())
	stop = u.start(command)
	var ready struct{ URL string }
	if err := json.NewDecoder(stdout).Decode(&ready); err != nil || ready.URL == "" {
		u.t.Fatalf("the gateway did not start: %v", err)
	}
	return ready.URL, stop
}

func fetchURL(t *testing.T, url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestGatewayAndAdminAddress(t *testing.T) {
	d := startDevnet(t, "--nodes", "6")
	d.writeRandomFile("source/a/large", 9<<20)
	cid, expected := d.put("source"), string(must(os.ReadFile(d.getPath("source/a/large"))))

	t.Run("gateway", func(t *testing.T) {
		for _, arguments := range [][]string{nil, {"--data-dir", d.nodes[0].DataDirectory}} {
			url, stop := d.startGateway(arguments...)
			if status, body := fetchURL(t, url+"lumen/"+cid+"/a/large"); body != expected {
				t.Errorf("%v: status %d with %d wrong bytes", arguments, status, len(body))
			}
			if status, body := fetchURL(t, url+"lumen/"+manifest.CID{Key: chunk.Key{1}}.String()); status != http.StatusNotFound {
				t.Errorf("%v: absent CID: %s", arguments, body)
			}
			if code := stop(syscall.SIGTERM); code != 0 {
				t.Errorf("exit code %d", code)
			}
		}
	})

	t.Run("unfinished request body", func(t *testing.T) {
		url, _ := d.startGateway()
		conn := must(net.Dial("tcp", strings.Trim(url[len("http:"):], "/")))
		defer conn.Close()
		must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
		must(fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\n"))
		if reply, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(reply), "HTTP/1.1 400") {
			t.Errorf("reply %q, %v; expected 400 and a closed connection", reply, err)
		}
	})

	t.Run("admin", func(t *testing.T) {
		if message := d.runExpecting(2, "node", "--admin-listen", ":4748"); !strings.Contains(message, "expected a loopback address") {
			t.Errorf("message %q", message)
		}
		url, stop := d.startAdminNode()
		waitUntil(t, "the node is ready", func() bool {
			status, _ := fetchURL(t, url+"ready")
			return status == http.StatusOK
		})
		for path, text := range map[string]string{"": "Caught up", "metrics": "\nlumen_joined 1\n", "debug/pprof/": "goroutine"} {
			if _, body := fetchURL(t, url+path); !strings.Contains(body, text) {
				t.Errorf("/%s lacks %q:\n%s", path, text, body)
			}
		}
		if code := stop(syscall.SIGTERM); code != 0 {
			t.Errorf("exit code %d", code)
		}
	})
}

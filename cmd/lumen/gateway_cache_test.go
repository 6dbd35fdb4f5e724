//go:build unix

package main

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestKilledGatewayKeepsItsDiskCacheAndItsDenylist(t *testing.T) {
	const size = 9 << 20
	d := startDevnet(t, "--nodes", "6")
	d.writeRandomFile("film", size)
	cid, expected := d.put("film"), string(must(os.ReadFile(d.getPath("film"))))
	flags := []string{"--no-local-node", "--cache-dir", "cache"}
	url, stop := d.startGateway(flags...)
	if status, body := fetchURL(t, url+"lumen/"+cid); body != expected {
		t.Fatalf("status %d with %d wrong bytes", status, len(body))
	}
	waitUntil(t, "the cache has the file", func() bool {
		var total int64
		for _, path := range must(filepath.Glob(d.getPath("cache/*.blocks"))) {
			total += must(os.Stat(path)).Size()
		}
		return total > size
	})
	requireContains(t, d.runExpecting(1, append([]string{"gateway", "--listen", "127.0.0.1:0"}, flags...)...), "cache directory")
	stop(syscall.SIGKILL)

	url, stop = d.startGateway(flags...)
	if status, body := fetchURL(t, url+"lumen/"+cid); body != expected {
		t.Errorf("status %d with %d wrong bytes after a restart", status, len(body))
	}
	stop(syscall.SIGKILL)
	d.writeFile("denylist", cid+"\n")
	url, _ = d.startGateway(append(flags, "--denylist", "denylist")...)
	if status, _ := fetchURL(t, url+"lumen/"+cid); status != http.StatusUnavailableForLegalReasons {
		t.Errorf("status %d for a cached file on the denylist, expected 451", status)
	}
}

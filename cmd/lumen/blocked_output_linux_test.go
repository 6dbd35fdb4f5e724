package main

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestSignalEndsACommandWhoseOutputIsBlocked(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	put := d.buildCommand("put", "-")
	put.Stdin = strings.NewReader(strings.Repeat("x", 2<<20))
	cat := d.buildCommand("cat", strings.TrimSpace(string(must(put.Output()))))
	reader, writer, err := os.Pipe()
	must(0, err)
	defer reader.Close()
	cat.Stdout = writer
	stop := d.start(cat)
	must(0, writer.Close())
	must(reader.Read(make([]byte, 1)))
	defer time.AfterFunc(30*time.Second, func() { _ = cat.Process.Kill() }).Stop()
	if code := stop(syscall.SIGTERM); code != 130 {
		t.Errorf("%v, expected exit code 130", cat.ProcessState)
	}
}

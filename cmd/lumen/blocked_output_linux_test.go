package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
	assertEndsOnSignal(t, cat, stop)
}

func TestSignalEndsACommandWhoseErrorOutputIsBlocked(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	reader, writer, err := os.Pipe()
	must(0, err)
	defer reader.Close()
	defer writer.Close()
	must(writer.Write(make([]byte, must(unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)))))
	put := d.buildCommand("put", "-")
	put.Stderr = writer
	input := must(put.StdinPipe())
	stop := d.start(put)
	must(input.Write(make([]byte, 2<<20))) // This returns once the command runs.
	assertEndsOnSignal(t, put, stop)
}

func assertEndsOnSignal(t *testing.T, command *exec.Cmd, stop func(os.Signal) int) {
	defer time.AfterFunc(30*time.Second, func() { _ = command.Process.Kill() }).Stop()
	if code := stop(syscall.SIGTERM); code != 130 {
		t.Errorf("%v, expected exit code 130", command.ProcessState)
	}
}

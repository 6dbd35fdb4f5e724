package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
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
	put := d.buildCommand("put", "-")
	put.Stderr = createFullPipe(t)
	input := must(put.StdinPipe())
	stop := d.start(put)
	must(input.Write(make([]byte, 2<<20))) // This returns once the command runs.
	assertEndsOnSignal(t, put, stop)
}

func TestNodeServesAndStopsWhileItsLogIsBlocked(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	node := d.buildCommand("node", "--create", "--no-port-mapping", "--listen", "127.0.0.1:0", "--data-dir", "data", "--log-level", "debug")
	node.Stderr = createFullPipe(t)
	stop := d.start(node)
	waitUntil(t, "the node answers", func() bool { return d.buildCommand("peers", "--data-dir", "data").Run() == nil })
	if code := stop(syscall.SIGTERM); code != 0 {
		t.Errorf("%v, expected exit code 0", node.ProcessState)
	}
}

func TestGatewayStartsWhileItsOutputIsBlocked(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	address := fmt.Sprint("@lumen-test-notify-", os.Getpid())
	supervisor := must(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: address}))
	defer supervisor.Close()
	gateway := d.buildCommand("gateway", "--listen", "127.0.0.1:0")
	gateway.Stdout, gateway.Env = createFullPipe(t), append(gateway.Env, "NOTIFY_SOCKET="+address)
	stop := d.start(gateway)
	must(0, supervisor.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := supervisor.Read(make([]byte, 100)); err != nil {
		t.Errorf("the gateway did not report readiness: %v", err)
	}
	stop(syscall.SIGTERM)
}

func TestServiceLogDropsLinesInsteadOfBlocking(t *testing.T) {
	log := startServiceLog(createFullPipe(t), func(int64) {})
	for range 2 * maxQueuedLines {
		must(log.Write([]byte("line\n")))
	}
	if droppedCount := log.droppedCount.Load(); droppedCount < maxQueuedLines-1 {
		t.Errorf("dropped %d lines, expected all beyond the queue", droppedCount)
	}
}

func TestServiceLogBoundsItsBytes(t *testing.T) {
	log := startServiceLog(createFullPipe(t), func(int64) {})
	for range 10 {
		must(log.Write(make([]byte, 1<<20)))
	}
	if droppedCount := log.droppedCount.Load(); droppedCount < 8 {
		t.Errorf("dropped %d of 10 lines of 1 MiB, expected at least 8", droppedCount)
	}
}

func TestServiceExitsWhileItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log := startServiceLog(createFullPipe(t), func(int64) {})
	must(log.Write([]byte("error\n")))
	if log.close(ctx); ctx.Err() != nil {
		t.Error("the log closed only after a signal")
	}
}

func TestServiceExitsWhileItsJSONErrorIsBlocked(t *testing.T) {
	t.Parallel()
	output, exitCodes := createFullPipe(t), make(chan int, 1)
	go func() {
		exitCodes <- run(t.Context(), []string{"gateway", "--json", "--config", os.DevNull, "--timeout", "0s"}, output, output)
	}()
	select {
	case <-exitCodes:
	case <-time.After(time.Minute):
		t.Error("the failed gateway did not exit")
	}
}

func TestFatalErrorOfAServiceWaitsForItsLog(t *testing.T) {
	t.Parallel()
	reader, writer := io.Pipe()
	go func() {
		run(t.Context(), []string{"gateway", "--config", os.DevNull, "--timeout", "0s", "--listen", "127.0.0.1:0"}, io.Discard, writer)
		_ = writer.Close()
	}()
	time.Sleep(blockedWriteTimeout + time.Second)
	requireContains(t, string(must(io.ReadAll(reader))), "--timeout")
}

func createFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	must(0, err)
	t.Cleanup(func() { must(0, errors.Join(reader.Close(), writer.Close())) })
	must(writer.Write(make([]byte, must(unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)))))
	return writer
}

func assertEndsOnSignal(t *testing.T, command *exec.Cmd, stop func(os.Signal) int) {
	defer time.AfterFunc(30*time.Second, func() { _ = command.Process.Kill() }).Stop()
	if code := stop(syscall.SIGTERM); code != 130 {
		t.Errorf("%v, expected exit code 130", command.ProcessState)
	}
}

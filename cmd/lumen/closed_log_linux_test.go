package main

import (
	"bufio"
	"net/http"
	"os"
	"syscall"
	"testing"
)

func TestServicesOutliveTheirLogReader(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	logReader, logWriter, err := os.Pipe()
	must(0, err)
	defer logWriter.Close()
	must(0, logReader.Close())

	gateway := d.buildCommand("gateway", "--json", "--no-local-node", "--listen", "127.0.0.1:0", "--log-level", "debug")
	gateway.Stderr = logWriter
	output := bufio.NewReader(must(gateway.StdoutPipe()))
	stopGateway := d.start(gateway)
	if response, err := http.Get(decodeJSON[map[string]string](must(output.ReadString('\n')))["url"] + "absent"); err == nil {
		response.Body.Close()
	}
	if code := stopGateway(syscall.SIGTERM); code != 0 {
		t.Fatalf("gateway: %v, expected exit code 0", gateway.ProcessState)
	}

	node := d.buildCommand("node", "--create", "--no-port-mapping", "--listen", "127.0.0.1:0", "--data-dir", "data", "--log-level", "info")
	node.Stderr = logWriter
	stopNode := d.start(node)
	waitUntil(t, "the node answers", func() bool { return d.buildCommand("peers", "--data-dir", "data").Run() == nil })
	if code := stopNode(syscall.SIGTERM); code != 0 {
		t.Errorf("node: %v, expected exit code 0", node.ProcessState)
	}
}

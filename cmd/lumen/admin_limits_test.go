//go:build unix

package main

import (
	"bufio"
	"os"
	"syscall"
	"testing"
)

func TestNodeWithATrafficLimitRunsNoSurvey(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	for _, flag := range []string{"--download-rate=1Mbit/s", "--upload-rate=1Mbit/s", "--monthly-traffic=50GB"} {
		url, stop := d.startAdminNode("--create", "--no-port-mapping", "--listen", "127.0.0.1:0", "--data-dir", "data", flag)
		_, body := fetchURL(t, url+"network")
		requireContains(t, body, "run `lumen network health`")
		stop(syscall.SIGTERM)
	}
}

// startAdminNode returns the URL of the node's status page.
func (d *user) startAdminNode(flags ...string) (url string, stop func(os.Signal) int) {
	command := d.buildCommand(append([]string{"node", "--json", "--admin-listen", "localhost:0"}, flags...)...)
	logs := bufio.NewScanner(must(command.StderrPipe()))
	stop = d.start(command)
	for url == "" && logs.Scan() {
		url = decodeJSON[struct{ URL string }](logs.Text()).URL
	}
	return url, stop
}

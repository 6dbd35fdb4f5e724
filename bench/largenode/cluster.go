//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// nodeCount nodes hold every chunk. Node 0 is the measured one.
const nodeCount = 5

const networkPath = "network/network.toml"

func requireSuccess(err error) {
	if err != nil {
		log.Panic(err) // Deferred calls stop the nodes.
	}
}

func must[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}

func runCommand(name string, arguments ...string) string {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	return strings.TrimSpace(string(must(command.Output())))
}

// cluster runs nodes in the working directory.
type cluster struct {
	binaryPath string
	// recordLimit is the provider limit of node 0.
	recordLimit int
	processes   [nodeCount]*exec.Cmd
}

func getDataDirectory(index int) string {
	if index == 0 {
		return "image/node0"
	}
	return fmt.Sprint("node", index)
}

func getAddress(index int) string { return fmt.Sprintf("127.%d.0.1:4747", index+1) }

func getAdminAddress(index int) string { return fmt.Sprint("127.0.0.1:", 5000+index) }

func (c *cluster) startNode(index int) {
	limit := 1 << 30
	if index == 0 {
		limit = c.recordLimit
	}
	process := exec.Command(c.binaryPath, "node", "--network", networkPath, "--data-dir", getDataDirectory(index), "--founder",
		"--listen", getAddress(index), "--admin-listen", getAdminAddress(index), "--no-port-mapping", "--always-on",
		"--quota", "50TB", "--provider-limit", strconv.Itoa(limit), "--recreate")
	logFile := must(os.OpenFile(fmt.Sprintf("node%d.log", index), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer logFile.Close()
	process.Stderr = logFile
	requireSuccess(process.Start())
	c.processes[index] = process
}

func (c *cluster) stopNodes(signal syscall.Signal) {
	for index, process := range c.processes {
		if process != nil {
			_ = process.Process.Signal(signal) // It may have exited.
			_ = process.Wait()
			c.processes[index] = nil
		}
	}
}

// fetchMetrics returns none while the node does not answer.
func fetchMetrics(index int) map[string]float64 {
	metrics := make(map[string]float64)
	response, err := http.Get("http://" + getAdminAddress(index) + "/metrics")
	if err != nil {
		return metrics
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if name, value, isFound := strings.Cut(lines.Text(), " "); isFound && name != "#" {
			metrics[name], _ = strconv.ParseFloat(value, 64) // Labels with spaces give 0.
		}
	}
	return metrics
}

func waitUntil(ctx context.Context, isDone func() bool) {
	for !isDone() {
		sleep(ctx, 100*time.Millisecond)
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
		requireSuccess(context.Cause(ctx))
	case <-time.After(duration):
	}
}

// describeMemory returns the present and the highest resident memory of a node.
func (c *cluster) describeMemory(index int) string {
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", c.processes[index].Process.Pid)))
	getMegabytes := func(name string) int {
		return must(strconv.Atoi(string(regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(status)[1]))) * 1024 / 1e6
	}
	return fmt.Sprintf("resident_mb=%d peak_mb=%d", getMegabytes("VmRSS"), getMegabytes("VmHWM"))
}

// diskReads counts what the loop device of the image has served.
type diskReads struct{ requestCount, byteCount int }

func countDiskReads() diskReads {
	device := filepath.Base(runCommand("findmnt", "-no", "SOURCE", "image"))
	fields := strings.Fields(string(must(os.ReadFile("/sys/block/" + device + "/stat"))))
	return diskReads{must(strconv.Atoi(fields[0])), 512 * must(strconv.Atoi(fields[2]))}
}

func (r diskReads) subtract(earlier diskReads) diskReads {
	return diskReads{r.requestCount - earlier.requestCount, r.byteCount - earlier.byteCount}
}

func (r diskReads) String() string {
	return fmt.Sprintf("read_requests=%d read_mb=%d", r.requestCount, r.byteCount/1e6)
}

func mountImage(path string) { runCommand("mount", "--mkdir", "-o", "loop,noatime", path, "image") }

// unmountImage also empties the kernel's caches of the image.
func unmountImage() { runCommand("umount", "image") }

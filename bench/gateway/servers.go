//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

// nginxAddress is free, because the namespace is new. Its port is not an ephemeral one.
const nginxAddress = "127.0.0.1:8080"

const nginxConfiguration = `daemon off; user root; pid nginx.pid; worker_processes %d; worker_rlimit_nofile 20000;
events { worker_connections 19000; }
http {
  access_log off; sendfile on; keepalive_requests 1000000; open_file_cache max=4096;
  server { listen %s reuseport backlog=4096; root %q; }
}`

// server is a running gateway, or nginx.
type server struct {
	process    *exec.Cmd
	processIDs []int
	address    string
	// treeURL is the path of the tree on the server.
	treeURL string
}

func (b *benchmark) prepareVariant(v *rig.Variant) error {
	if v.Devnet == nil {
		return nil
	}
	near := b.Namespaces.Near
	return v.Prepare(rig.Host{Cores: b.nodeCores, Namespace: near}, rig.Host{Cores: b.testedCores, Namespace: near}, b.getTreePath(), filepath.Base(b.getTreePath()))
}

// startServer returns one with an empty cache.
func (b *benchmark) startServer(v *rig.Variant, host rig.Host, flags []string) (*server, error) {
	if v.Devnet == nil {
		return b.startNginx(host)
	}
	process := v.Devnet.Command(host, append([]string{"gateway", "--json", "--no-local-node", "--listen", "127.0.0.1:0"}, flags...)...)
	output, err := process.StdoutPipe()
	if err = cmp.Or(err, process.Start()); err != nil {
		return nil, err
	}
	var result struct{ URL string }
	decodeErr := json.NewDecoder(output).Decode(&result)
	parsed, err := url.Parse(result.URL)
	if err = errors.Join(decodeErr, err); err != nil {
		rig.StopProcess(process)
		return nil, fmt.Errorf("start the gateway: %w", err)
	}
	return &server{process: process, processIDs: []int{process.Process.Pid}, address: parsed.Host, treeURL: "/lumen/" + v.CID}, nil
}

func (b *benchmark) startNginx(host rig.Host) (*server, error) {
	path := filepath.Join(b.Directory, "nginx.conf")
	if err := os.WriteFile(path, fmt.Appendf(nil, nginxConfiguration, len(host.Cores), nginxAddress, b.getTreePath()), 0o644); err != nil {
		return nil, err
	}
	s := &server{process: host.Command("nginx", "-e", "stderr", "-p", b.Directory, "-c", path), address: nginxAddress}
	if err := s.process.Start(); err != nil {
		return nil, err
	}
	err := rig.WaitUntil(10*time.Second, func() error {
		children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.process.Process.Pid))
		s.processIDs = nil
		for field := range strings.FieldsSeq(string(children)) {
			processID, _ := strconv.Atoi(field) // The kernel writes numbers.
			s.processIDs = append(s.processIDs, processID)
		}
		if len(s.processIDs) < len(host.Cores) {
			return errors.Join(err, fmt.Errorf("nginx has %d workers, expected %d", len(s.processIDs), len(host.Cores)))
		}
		return nil
	})
	if err != nil {
		rig.StopProcess(s.process)
	}
	return s, err
}

// readCounter returns the number after label in a file of /proc/PID.
func readCounter(processID int, name, label string) (value float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", processID, name)) // A process that has exited counts as 0.
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &value)
	return value
}

func (s *server) getPeakMebibytes() (total float64) {
	for _, processID := range s.processIDs {
		total += readCounter(processID, "status", "VmHWM:") / 1024
	}
	return total
}

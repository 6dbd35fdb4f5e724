//go:build linux

package rig

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// Devnet is a `lumen devnet`, and the commands that use it.
type Devnet struct {
	Binary, Directory string
	// Nodes is set by Start.
	Nodes   []Node
	process *exec.Cmd
}

// Node is an element of a devnet's nodes.json.
type Node struct {
	ProcessID     int    `json:"pid"`
	Address       string `json:"address"`
	DataDirectory string `json:"data_dir"`
}

// GetNetworkPath returns the path of the network file.
func (d *Devnet) GetNetworkPath() string { return filepath.Join(d.Directory, "network.toml") }

// Command prepares `lumen --quiet ARGUMENTS` for this network, without the user's configuration.
func (d *Devnet) Command(host Host, arguments ...string) *exec.Cmd {
	command := host.Command(d.Binary, append([]string{"--quiet"}, arguments...)...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + filepath.Join(d.Directory, "home"),
		"LUMEN_NETWORK=" + d.GetNetworkPath(), "LUMEN_PUBLISHER_KEY=" + filepath.Join(d.Directory, "publisher.key"),
	}
	return command
}

// Start returns when the nodes are ready. They keep the data of an earlier devnet in Directory.
func (d *Devnet) Start(host Host, nodeCount int) error {
	listPath := filepath.Join(d.Directory, "nodes.json")
	// Saved peers have the ports of the previous start.
	if err := errors.Join(os.RemoveAll(listPath), os.RemoveAll(filepath.Join(d.Directory, "home"))); err != nil {
		return err
	}
	process := d.Command(host, "devnet", "--nodes", strconv.Itoa(nodeCount), "--dir", d.Directory)
	process.Env = append(process.Env, "GOMAXPROCS="+strconv.Itoa(len(host.Cores)))
	if err := process.Start(); err != nil {
		return err
	}
	d.process = process
	return WaitUntil(time.Minute, func() error {
		list, err := os.ReadFile(listPath)
		if err != nil {
			return fmt.Errorf("start the devnet: %w", err)
		}
		return json.Unmarshal(list, &d.Nodes)
	})
}

// Stop ends the nodes, if they are running.
func (d *Devnet) Stop() {
	if d.process != nil {
		StopProcess(d.process)
		d.process = nil
	}
}

// GetCPUTime returns the sum over the running nodes.
func (d *Devnet) GetCPUTime() (total time.Duration) {
	for _, node := range d.Nodes {
		total += GetCPUTime(node.ProcessID)
	}
	return total
}

// Put uploads path, and returns its CID and the command's CPU time.
func (d *Devnet) Put(host Host, path string) (cid string, cpuTime time.Duration, err error) {
	command := d.Command(host, "put", path, "--no-local-node", "--allow-owner-only")
	output, err := command.Output()
	if err != nil {
		return "", 0, fmt.Errorf("put %s: %w", path, err)
	}
	return strings.TrimSpace(string(output)), GetExitedCPUTime(command), nil
}

// PutOnce is Put and LinkReplicas, unless an earlier devnet in Directory has uploaded a path with this label.
func (d *Devnet) PutOnce(host Host, path, label string) (cid string, err error) {
	cidPath := filepath.Join(d.Directory, label+".cid")
	if saved, err := os.ReadFile(cidPath); err == nil {
		return string(saved), nil
	}
	if cid, _, err = d.Put(host, path); err != nil {
		return "", err
	}
	return cid, errors.Join(d.LinkReplicas(), os.WriteFile(cidPath, []byte(cid), 0o644))
}

// LinkReplicas replaces equal large files of the nodes by hard links, which frees four fifths of their space.
func (d *Devnet) LinkReplicas() error {
	originals := make(map[string]string)
	return filepath.WalkDir(filepath.Join(d.Directory, "nodes"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.Contains(path, "/chunks/") || !entry.Type().IsRegular() {
			return nil // Running nodes delete their temporary files.
		}
		original, isKnown := originals[entry.Name()]
		if !isKnown {
			originals[entry.Name()] = path
			return nil
		}
		return linkEqualFile(original, path)
	})
}

func linkEqualFile(original, path string) error {
	const minLinkedSize = 1 << 20
	originalData, originalErr := os.ReadFile(original)
	data, err := os.ReadFile(path)
	if originalErr != nil || err != nil || len(data) < minLinkedSize || !bytes.Equal(originalData, data) {
		return nil
	}
	temporaryPath := path + ".link"
	return errors.Join(os.Link(original, temporaryPath), os.Rename(temporaryPath, path), os.RemoveAll(temporaryPath))
}

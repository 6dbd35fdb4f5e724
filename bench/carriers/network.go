//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	bootstrapCount = 5
	// unprivilegedID is the user and group of every lumen process.
	unprivilegedID = "65534"
)

// network is a set of node processes in the Near namespace, each at an address of its own.
type network struct {
	directory  string
	namespaces *rig.Namespaces
	cores      rig.Cores
	nodes      []*exec.Cmd
}

// nodeRole is what distinguishes a node.
type nodeRole struct {
	isRented, isUnreachable, isReleased bool
}

// getRole makes a sixth of the nodes rented, 30% unreachable, and 40% candidates for the released binary.
func getRole(index int) nodeRole {
	isRented := index < bootstrapCount || index%8 == 0
	return nodeRole{isRented: isRented, isUnreachable: !isRented && index%11 < 4, isReleased: index >= bootstrapCount && index%5 < 2}
}

func getNodeIP(index int) string { return fmt.Sprintf("198.18.%d.2", index+1) }

func (n *network) getNetworkPath() string {
	return filepath.Join(n.directory, "archive", "network.toml")
}

// buildCommand prepares an unprivileged `lumen --quiet ARGUMENTS`, with the home directory of the given name.
func (n *network) buildCommand(namespace, binary, homeName string, arguments ...string) *exec.Cmd {
	prefix := []string{"--reuid", unprivilegedID, "--regid", unprivilegedID, "--clear-groups", "--pdeathsig", "TERM", binary, "--quiet"}
	command := rig.Host{Cores: n.cores, Namespace: namespace}.Command("setpriv", append(prefix, arguments...)...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + filepath.Join(n.directory, homeName), "LUMEN_NETWORK=" + n.getNetworkPath(),
		"LUMEN_PUBLISHER_KEY=" + filepath.Join(n.directory, "archive", "publisher.key"),
	}
	return command
}

func (n *network) runLumen(binary, homeName string, arguments ...string) (string, error) {
	output, err := n.buildCommand(n.namespaces.Near, binary, homeName, arguments...).Output()
	if err != nil {
		return "", fmt.Errorf("lumen %s: %w", strings.Join(arguments, " "), err)
	}
	return strings.TrimSpace(string(output)), nil
}

// applyRules replaces the input rules of namespace.
func applyRules(namespace, rules string) error {
	script := "flush ruleset; table ip bench { chain input { type filter hook input priority filter; " + rules + "; }; }"
	if output, err := exec.Command("ip", "netns", "exec", namespace, "nft", script).CombinedOutput(); err != nil {
		return fmt.Errorf("nft %s: %w: %s", script, err, output)
	}
	return nil
}

func (n *network) createNetworkFile(binary string) error {
	_, err := n.runLumen(binary, "owner", "network", "create", "--open", "--dir", filepath.Dir(n.getNetworkPath()))
	for index := 0; index < bootstrapCount && err == nil; index++ {
		var line string
		if line, err = n.runLumen(binary, fmt.Sprint("node", index), "id", "--advertise", getNodeIP(index)+":4747"); err == nil {
			_, err = n.runLumen(binary, "owner", "network", "add-peer", line)
		}
	}
	return err
}

// start returns when nodeCount nodes are ready. releasedBinary may be empty.
func (n *network) start(binary, releasedBinary string, nodeCount int) error {
	rules := "ct state established accept"
	for index := range nodeCount {
		if getRole(index).isUnreachable {
			rules += "; ip daddr " + getNodeIP(index) + " drop"
		}
	}
	if err := errors.Join(applyRules(n.namespaces.Near, rules), n.createNetworkFile(binary)); err != nil {
		return err
	}
	for index := range nodeCount {
		role, nodeBinary := getRole(index), binary
		if role.isReleased && releasedBinary != "" {
			nodeBinary = releasedBinary
		}
		arguments := []string{"node", "--no-port-mapping", "--cache-size=0", "--log-level=error", "--listen", getNodeIP(index) + ":4747", "--upload-rate=30Mbit/s"}
		if role.isRented {
			arguments = append(arguments[:len(arguments)-1], "--upload-rate=400Mbit/s", "--always-on")
		}
		if index < bootstrapCount {
			arguments = append(arguments, "--founder")
		}
		process := n.buildCommand(n.namespaces.Near, nodeBinary, fmt.Sprint("node", index), arguments...)
		process.Env = append(process.Env, "GOMAXPROCS=2")
		if err := process.Start(); err != nil {
			return err
		}
		n.nodes = append(n.nodes, process)
	}
	for index := range nodeCount {
		if err := rig.WaitUntil(2*time.Minute, func() error { return n.checkJoined(binary, index) }); err != nil {
			return err
		}
	}
	return nil
}

func (n *network) checkJoined(binary string, index int) error {
	command := n.buildCommand(n.namespaces.Near, binary, fmt.Sprint("node", index), "status", "--json")
	command.Stderr = nil
	output, _ := command.Output() // It fails while the node starts.
	var status lumen.Status
	if json.Unmarshal(output, &status) != nil || !status.Joined || getRole(index).isUnreachable && status.RelayCount == 0 || index < bootstrapCount && !status.CaughtUp {
		return fmt.Errorf("node %d has not joined: %s", index, output)
	}
	return nil
}

func (n *network) stop() {
	for _, process := range n.nodes {
		_ = process.Process.Kill() // Its data is deleted next.
		_ = process.Wait()
	}
}

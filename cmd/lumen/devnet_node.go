package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/lumen-archive/lumen"
)

// devnetStopTimeout is how long nodes may take to shut down before they are killed.
const devnetStopTimeout = 10 * time.Second

// devnetNode is a node process, and its element of nodes.json.
type devnetNode struct {
	ID            string `json:"id"`
	PID           int    `json:"pid"`
	Address       string `json:"address"`
	DataDirectory string `json:"data_dir"`

	logPath string
	process *exec.Cmd
	exited  chan struct{}
}

func (n *devnetNode) start(arguments []string, nodeCount int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	n.process = exec.Command(executable, arguments...)
	n.process.Stdout, n.process.Stderr = log, log
	// The user's settings are for the user's own node. A GOMAXPROCS of the user's comes later, and wins.
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "LUMEN_") || strings.HasPrefix(variable, "NOTIFY_SOCKET=")
	})
	// Idle scheduler threads in many processes cost more than their parallelism gains.
	threadCount := min(max(2*runtime.NumCPU()/nodeCount, 2), runtime.NumCPU())
	n.process.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}, inherited...)
	tieToParent(n.process)
	if err := n.process.Start(); err != nil {
		return err
	}
	n.PID, n.exited = n.process.Process.Pid, make(chan struct{})
	go func() {
		_ = n.process.Wait() // describeExit reports the state.
		close(n.exited)
	}()
	return nil
}

func (n *devnetNode) checkReady(ctx context.Context, nodeCount int) error {
	connection, err := lumen.ConnectNode(ctx, n.DataDirectory)
	if err != nil {
		return err
	}
	status, err := connection.GetStatus(ctx)
	if err == nil && !status.IsReadyAmong(nodeCount) {
		return fmt.Errorf("joined: %t, caught up: %t, neighborhood size: %d", status.Joined, status.CaughtUp, status.NeighborhoodSize)
	}
	return err
}

func (n *devnetNode) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (n *devnetNode) describeExit() string {
	return fmt.Sprintf("the node in %s has exited (%s)", n.DataDirectory, n.process.ProcessState)
}

func (n *devnetNode) readLastLogLine() string {
	log, err := os.ReadFile(n.logPath)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(log))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func stopNodes(nodes []*devnetNode) {
	for _, node := range nodes {
		requestStop(node.process.Process)
	}
	ctx, cancel := context.WithTimeout(context.Background(), devnetStopTimeout)
	defer cancel()
	for _, node := range nodes {
		select {
		case <-node.exited:
		case <-ctx.Done():
			_ = node.process.Process.Kill() // Fails only if it has just exited.
			<-node.exited
		}
	}
}

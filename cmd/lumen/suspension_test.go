//go:build unix

package main

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

func TestCommandsContinueAfterASuspension(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "5")
	d.writeFile("letter", "text")
	d.put("letter", "--name", "letter")
	signalNodes := func(signal syscall.Signal) {
		for _, node := range d.nodes {
			must(0, syscall.Kill(node.PID, signal))
		}
	}
	signalNodes(syscall.SIGSTOP) // This keeps the commands from ending before their suspension.
	commands := []*exec.Cmd{d.buildCommand("catalog"), d.buildCommand("resolve", "default/letter"), d.buildCommand("put", "letter")}
	for _, command := range commands {
		command.Stderr = new(strings.Builder)
		must(0, command.Start())
	}
	time.Sleep(time.Second)
	for _, command := range commands {
		must(0, command.Process.Signal(syscall.SIGSTOP))
	}
	signalNodes(syscall.SIGCONT)
	time.Sleep(lumen.DefaultTimeout + time.Second)
	for _, command := range commands {
		must(0, command.Process.Signal(syscall.SIGCONT))
		if err := command.Wait(); err != nil {
			t.Errorf("%v: %v: %s", command.Args[1:], err, command.Stderr)
		}
	}
}

//go:build unix

package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lukechampine.com/blake3"
)

// runAsLumenVariable makes the test binary the lumen command, so that tests run real processes
// without building anything.
const runAsLumenVariable = "TEST_RUN_AS_LUMEN"

func TestMain(m *testing.M) {
	if os.Getenv(runAsLumenVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// user runs commands with a home directory of its own, which is also the working directory.
type user struct {
	t         testing.TB
	home      string
	variables []string
}

func newUser(t testing.TB, variables ...string) *user {
	return &user{t: t, home: t.TempDir(), variables: variables}
}

func (u *user) getPath(name string) string { return filepath.Join(u.home, name) }

func (u *user) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(must(os.Executable()), arguments...)
	command.Dir = u.home
	command.Env = append([]string{runAsLumenVariable + "=1", "HOME=" + u.home, "GORACE=atexit_sleep_ms=0"}, u.variables...)
	return command
}

// runExpecting returns stdout, or stderr if the command fails without --json.
func (u *user) runExpecting(expectedCode int, arguments ...string) string {
	u.t.Helper()
	var stdout, stderr bytes.Buffer
	command := u.buildCommand(arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		u.t.Fatalf("lumen %s: %v, expected exit code %d\n%.2000s%s", strings.Join(arguments, " "), err, expectedCode, &stdout, &stderr)
	}
	if expectedCode != 0 && !slices.Contains(arguments, "--json") {
		return stderr.String()
	}
	return stdout.String()
}

func (u *user) run(arguments ...string) string {
	u.t.Helper()
	return u.runExpecting(0, arguments...)
}

func (u *user) put(arguments ...string) string {
	u.t.Helper()
	return strings.TrimSpace(u.run(append([]string{"put"}, arguments...)...))
}

// start runs a command until stop is called or the test ends. stop returns its exit code.
func (u *user) start(command *exec.Cmd) (stop func(os.Signal) int) {
	tieToParent(command)
	must(0, command.Start())
	stop = func(signal os.Signal) int {
		if command.ProcessState == nil {
			_ = command.Process.Signal(signal)
			_ = command.Wait()
		}
		return command.ProcessState.ExitCode()
	}
	u.t.Cleanup(func() { stop(syscall.SIGTERM) })
	return stop
}

func (u *user) writeFile(name, content string) {
	must(0, errors.Join(os.MkdirAll(filepath.Dir(u.getPath(name)), 0o755), os.WriteFile(u.getPath(name), []byte(content), 0o644)))
}

func (u *user) writeRandomFile(name string, size int64) {
	must(0, os.MkdirAll(filepath.Dir(u.getPath(name)), 0o755))
	file := must(os.Create(u.getPath(name)))
	must(io.CopyN(file, rand.Reader, size))
	must(0, file.Close())
}

// hashTree hashes the names, types, executable bits, link targets and contents at name.
func (u *user) hashTree(name string) string {
	root, hash := u.getPath(name), blake3.New(32, nil)
	must(0, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		target, _ := os.Readlink(path)
		must(io.WriteString(hash, must(filepath.Rel(root, path))+(info.Mode()&(fs.ModeType|0o100)).String()+target))
		if info.Mode().IsRegular() {
			file := must(os.Open(path))
			defer file.Close()
			_, err = io.CopyBuffer(hash, struct{ io.Reader }{file}, make([]byte, min(info.Size()+1, 4<<20)))
		}
		return err
	}))
	return string(hash.Sum(nil))
}

func (u *user) requireSameTree(actual, expected string) {
	u.t.Helper()
	if u.hashTree(actual) != u.hashTree(expected) {
		u.t.Fatalf("%s differs from %s", actual, expected)
	}
}

func decodeJSON[T any](text string) (value T) {
	must(0, json.Unmarshal([]byte(text), &value))
	return value
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// devnet is a running `lumen devnet`, and a user whose variables name its files.
type devnet struct {
	*user
	nodes []*devnetNode
	stop  func(os.Signal) int
}

func startDevnet(t testing.TB, arguments ...string) *devnet {
	d := &devnet{user: newUser(t, "LUMEN_NETWORK=devnet/network.toml", "LUMEN_PUBLISHER_KEY=devnet/publisher.key")}
	d.startNodes(arguments...)
	return d
}

func (d *devnet) startNodes(arguments ...string) {
	command := d.buildCommand(append([]string{"devnet", "--json", "--dir", "devnet"}, arguments...)...)
	stdout := must(command.StdoutPipe())
	d.stop = d.start(command)
	var ready struct{ Error *errorReport }
	if err := json.NewDecoder(stdout).Decode(&ready); err != nil || ready.Error != nil {
		d.t.Fatalf("devnet: %v, %+v", err, ready.Error)
	}
	d.nodes = decodeJSON[[]*devnetNode](string(must(os.ReadFile(d.getPath("devnet/nodes.json")))))
}

func (d *devnet) findNode(id string) *devnetNode {
	return d.nodes[slices.IndexFunc(d.nodes, func(node *devnetNode) bool { return node.ID == id })]
}

type putOutput struct {
	CID    string
	Size   int64
	Chunks []chunkOutput
}

// signalSigners sends signal to the first count signers of chunk.
func (d *devnet) signalSigners(chunk chunkOutput, count int, signal syscall.Signal) {
	for _, receipt := range chunk.Receipts[:count] {
		must(0, syscall.Kill(d.findNode(receipt.NodeID).PID, signal))
	}
}

package clienttest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const clientAddress = "192.0.2.1"

// releasedCommands are those of earlier manuals, which users' scripts still run.
var releasedCommands = []string{
	"curl -C - -o film.mp4 http://localhost:8080/lumen/CID/films/film.mp4",
	"curl --fail 'http://localhost:8080/lumen/CID/photos?download' | tar -x",
	"rclone copy --http-url http://localhost:8080/list/CID/ :http: copy",
	"rclone sync --http-url http://localhost:8080/list/PUBLISHER/NAME/ :http: copy",
}

func listManualCommands() (commands []string) {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllSubmatch(must(os.ReadFile("../docs/gateway.md")), -1) {
		commands = append(commands, strings.Split(string(block[1]), "\n")...)
	}
	return commands
}

// runInNamespace runs test in a child process with a network namespace of its own, in which
// connections to localhost come from clientAddress.
func runInNamespace(t *testing.T, test func()) {
	const variable = "CLIENTTEST_IN_NAMESPACE"
	if os.Getenv(variable) != "" {
		runProgram(t, "ip", "link", "set", "lo", "up")
		runProgram(t, "ip", "address", "add", clientAddress, "dev", "lo")
		runProgram(t, "ip", "route", "replace", "local", "127.0.0.1", "dev", "lo", "src", clientAddress, "table", "local")
		test()
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := child.CombinedOutput()
	if errors.Is(err, os.ErrPermission) || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("%v\n%s", err, output)
	}
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// faultyBackend is a network with one name, whose calls fail once remainingCalls is used up.
type faultyBackend struct {
	gateway.Catalog
	store          filestest.Store
	root           atomic.Pointer[manifest.CID]
	remainingCalls atomic.Int64
}

func (b *faultyBackend) simulateCall() error {
	isFailing := b.remainingCalls.Add(-1) < 0
	time.Sleep(20 * time.Millisecond)
	if isFailing {
		return download.ErrTimeout
	}
	return nil
}

func (b *faultyBackend) Resolve(context.Context, string, string) (catalog.Entry, error) {
	return catalog.Entry{CID: *b.root.Load()}, b.simulateCall()
}

// buildEdition returns a tree whose files have the same sizes for each one-digit edition.
func buildEdition(edition int) map[string]string {
	contents := map[string]string{"films/film.mp4": strings.Repeat(fmt.Sprint(edition), chunk.MaxSize+1000)}
	for index := range 80 {
		contents[fmt.Sprintf("photos/%d/%d.txt", index%8, index)] = strings.Repeat(fmt.Sprint(edition, index), 5000)
	}
	return contents
}

// runCommand reports whether command has produced its part of contents, and returns its error.
func runCommand(t *testing.T, command, directory string, root manifest.CID, contents map[string]string) (isComplete bool, err error) {
	shell := exec.CommandContext(t.Context(), "sh", "-c", `python() { /usr/bin/python3 "$@"; }; `+strings.ReplaceAll(command, "CID", root.String()))
	shell.Dir, shell.Env = directory, []string{"HOME=" + t.TempDir(), "LANG=C.UTF-8", "PATH=" + os.Getenv("PATH")}
	output, err := shell.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	actual, expected := readTree(directory), map[string]string{}
	for name, text := range contents {
		switch {
		case strings.HasPrefix(command, "rclone"):
			expected["copy/"+name] = text
		case strings.HasPrefix(command, "python") && !strings.Contains(string(output), name):
			return false, err
		case strings.Contains(command, name):
			expected[filepath.Base(name)] = text
		case strings.Contains(command, "photos?download") && strings.HasPrefix(name, "photos/"):
			expected[name] = text
		}
	}
	delete(actual, "photos.tar")
	return maps.Equal(actual, expected), err
}

func TestManualCommandsGiveACompleteCopyOrFail(t *testing.T) {
	for index, command := range append(listManualCommands(), releasedCommands...) {
		if program := strings.Fields(command)[0]; program != "lumen" {
			t.Run(fmt.Sprint(program, index), func(t *testing.T) {
				if program == "python" {
					requireFsspec(t)
				} else {
					findProgram(t, program)
				}
				runInNamespace(t, func() { checkCommand(t, command) })
			})
		}
	}
}

func checkCommand(t *testing.T, command string) {
	const unlimited = 1 << 30
	backend := new(faultyBackend)
	backend.store.BeforeFetch.Set(func(context.Context, download.Request) error { return backend.simulateCall() })
	run := func(directory string, edition int, callCount int64) {
		contents := buildEdition(edition)
		root := putTree(t, &backend.store, contents)
		backend.root.Store(&root)
		backend.remainingCalls.Store(callCount)
		handler := gateway.New(gateway.Config{Resolver: files.NewResolver(&backend.store, 0), Catalog: backend})
		server := &httptest.Server{Listener: must(net.Listen("tcp", "127.0.0.1:8080")), Config: &http.Server{
			ReadHeaderTimeout: time.Minute,
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasPrefix(r.RemoteAddr, clientAddress) {
					t.Errorf("request from %s, expected %s", r.RemoteAddr, clientAddress)
				}
				handler.ServeHTTP(w, r)
			}),
		}}
		server.Start()
		defer server.Close()
		isComplete, err := runCommand(t, command, directory, root, contents)
		if !isComplete && (err == nil || callCount == unlimited) {
			t.Errorf("%s: edition %d, backend fails after %d calls: complete %t, error %.300v", command, edition, callCount, isComplete, err)
		}
	}
	var directory string
	for _, callCount := range []int64{0, 1, 3, 30} {
		directory = t.TempDir()
		run(directory, 1, callCount)
		run(directory, 1, 0)
		run(directory, 1, unlimited)
	}
	if strings.HasPrefix(command, "rclone sync") {
		run(directory, 1, 30)
		run(directory, 2, 30)
		run(directory, 2, unlimited)
		run(directory, 3, unlimited)
	}
}

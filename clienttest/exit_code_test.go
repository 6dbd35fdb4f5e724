package clienttest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func TestDocumentedFsspecProgramFailsIfTheGatewayStops(t *testing.T) {
	requireFsspec(t)
	program := regexp.MustCompile("(?s)```python\n(.*?)```").FindStringSubmatch(string(must(os.ReadFile("../docs/gateway.md"))))[1]
	served := serveTree(t, map[string]string{"top": "0", "a/first": "1", "a/b/second": "2"})
	replaceURL := func(serverURL string) string {
		return strings.Replace(program, "http://localhost:8080/list/CID/", serverURL+"/list/"+served.cid+"/", 1)
	}
	output := runProgram(t, python, "-c", replaceURL(served.server.URL))
	if paths := strings.ReplaceAll(output, served.getMirrorURL(), ""); paths != "a/b/second\na/first\ntop\n" {
		t.Errorf("found %q", paths)
	}

	checkOutage := func(buildProgram func(serverURL string) string) error {
		stopping := httptest.NewUnstartedServer(nil)
		stopping.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = stopping.Listener.Close()
			writer.Header().Set("Connection", "close")
			served.server.Config.Handler.ServeHTTP(writer, request)
		})
		stopping.Start()
		defer stopping.Close()
		return checkExitFailure(exec.CommandContext(t.Context(), python, "-c", buildProgram(stopping.URL)))
	}
	if err := checkOutage(replaceURL); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "F391", checkOutage(func(serverURL string) string {
		return fmt.Sprintf("import fsspec; print(fsspec.filesystem('http').find('%s/list/%s/'))", serverURL, served.cid)
	}))
}

func TestWget2FailsIfItsResumptionIsRefused(t *testing.T) {
	url := serveTree(t, map[string]string{"tree/file": "content"}).getPathURL() + "tree?download"
	command := exec.CommandContext(t.Context(), findProgram(t, "wget2"), "--no-config", "--no-proxy", "-c", url)
	command.Dir = t.TempDir()
	must(0, os.WriteFile(filepath.Join(command.Dir, "tree?download"), []byte("partial"), 0o600))
	err := checkExitFailure(command)
	if err != nil && !strings.Contains(err.Error(), " 428 ") {
		t.Fatalf("expected status 428: %v", err)
	}
	knownbug.ExpectFailure(t, "F392", err)
}

// checkExitFailure returns an error if command exits 0.
func checkExitFailure(command *exec.Cmd) error {
	output, err := command.CombinedOutput()
	if err != nil {
		return nil
	}
	return fmt.Errorf("exit code 0, with output %q", output)
}

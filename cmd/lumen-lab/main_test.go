package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/checker"
)

// executable is a build without the race detector or coverage, which the test binary may have: they
// would overload a small machine that runs dozens of nodes.
var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "lumen-lab-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "lumen-lab.exe")
	if output, err := exec.Command("go", "build", "-o", executable, ".").CombinedOutput(); err != nil {
		panic(string(output) + err.Error())
	}
	m.Run()
}

// figures is the part of a report that the tests read.
type figures struct {
	Violations map[string]int `json:"violations"`
	Warnings   []string       `json:"warnings"`
	Goals      []struct {
		Key   string `json:"key"`
		IsMet bool   `json:"is_met"`
	} `json:"goals"`
	Download struct {
		Count         int `json:"count"`
		PromisedCount int `json:"promised_count"`
		Groups        map[string]struct {
			Count        int     `json:"count"`
			SuccessRatio float64 `json:"success_ratio"`
		} `json:"groups"`
	} `json:"download"`
	Archive struct {
		Groups map[string]struct {
			Count int `json:"count"`
		} `json:"groups"`
	} `json:"archive"`
	Absent struct {
		SuccessRatio float64 `json:"success_ratio"`
	} `json:"absent"`
}

func getScenarioPath(name string) string { return filepath.Join("..", "..", "scenarios", name+".toml") }

// runExecutable returns the output of the command, after checking its exit code.
func runExecutable(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	command := exec.Command(executable, arguments...)
	output, err := command.CombinedOutput()
	if _, ok := errors.AsType[*exec.ExitError](err); err != nil && !ok {
		t.Fatal(err)
	}
	if code := command.ProcessState.ExitCode(); code != expectedCode {
		t.Fatalf("lumen-lab %s exited with %d, expected %d:\n%s", strings.Join(arguments, " "), code, expectedCode, output)
	}
	return string(output)
}

func readFigures(t *testing.T, path string) (result figures) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &result)
	}
	if err != nil || len(result.Violations) != len(checker.Kinds) {
		t.Fatalf("the report lacks a kind of violation, or is unreadable (%v):\n%s", err, text)
	}
	return result
}

func expectEmpty(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the run left %v in its work directory (%v)", entries, err)
	}
}

func formatOverrides(overrides string) (arguments []string) {
	for override := range strings.FieldsSeq(overrides) {
		arguments = append(arguments, "--set", override)
	}
	return arguments
}

// runScenario takes overrides separated by spaces.
func runScenario(t *testing.T, expectedCode int, name, overrides string, flags ...string) figures {
	t.Helper()
	workDirectory, path := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"run", getScenarioPath(name), "--seed", "1", "--report", path, "--work-dir", workDirectory}
	t.Log(runExecutable(t, expectedCode, slices.Concat(arguments, flags, formatOverrides(overrides))...))
	expectEmpty(t, workDirectory)
	return readFigures(t, path)
}

func skipUnlessFullRun(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a network of processes in real time")
	}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the executable is built without the race detector, so this would only repeat the plain run")
	}
}

func TestInvalidArguments(t *testing.T) {
	smoke := getScenarioPath("smoke")
	for expected, arguments := range map[string][]string{
		"either a scenario file or --trace": {"run"},
		"missing.toml":                      {"run", "missing.toml"},
		`unknown field "cuont"`:             {"run", smoke, "--set", "nodes.cuont=1"},
		`unknown field "Typo"`:              {"run", smoke, "--set", "controls.Typo=true"},
		"not to --trace":                    {"run", "--trace", "a.jsonl", "--seed", "2"},
		"cannot run in virtual time":        {"run", getScenarioPath("power-loss"), "--virtual"},
		"go together":                       {"run", smoke, "--hosts", "127.0.0.1"},
		"give --result":                     {"run", smoke, "--hosts", "127.0.0.1", "--start-time", "1"},
		"is not a directory":                {"run", smoke, "--report", filepath.Join("missing", "report.json")},
		"not a regular file":                {"demo", "."},
	} {
		if output := runExecutable(t, exitUsage, arguments...); !strings.Contains(output, expected) {
			t.Errorf("%v printed %q, expected %q", arguments, output, expected)
		}
	}
}

func TestDemo(t *testing.T) {
	skipUnlessFullRun(t)
	workDirectory, path := t.TempDir(), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, bytes.Repeat([]byte("lumen"), 1<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	output := runExecutable(t, 0, "demo", path, "--work-dir", workDirectory)
	for _, expected := range []string{"Uploaded 3 chunk(s)", "Killed nodes", "Every byte matches"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
	expectEmpty(t, workDirectory)
}

package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// startRunner returns once the runner has printed a line of progress that contains phase.
func startRunner(t *testing.T, phase string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), executable, arguments...)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reader.Close() })
	command.Stderr = writer
	err = command.Start()
	_ = writer.Close()
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	for scanner := bufio.NewScanner(reader); phase != "" && !strings.Contains(scanner.Text(), phase); {
		if !scanner.Scan() {
			t.Fatalf("the runner ended before %q:\n%s", phase, strings.Join(lines, "\n"))
		}
		lines = append(lines, scanner.Text())
	}
	return command
}

func listChildren(pid int) (children []string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		children = append(children, strings.Fields(string(text))...)
	}
	return children
}

func waitUntilExited(t *testing.T, pids []string) {
	t.Helper()
	isRunning := func(pid string) bool {
		arguments, _ := os.ReadFile(filepath.Join("/proc", pid, "cmdline")) // Empty for a zombie.
		return len(arguments) > 0
	}
	for deadline := time.Now().Add(30 * time.Second); slices.ContainsFunc(pids, isRunning); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("process %s outlived its runner", pids[slices.IndexFunc(pids, isRunning)])
		}
	}
}

func TestNothingOutlivesTheRunner(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	for signal, expectedCode := range map[syscall.Signal]int{syscall.SIGINT: exitInterrupted, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			overrides := formatOverrides(tinyRun + `timing.measure=60s faults=[{kind="pause",select={count=3}}]`)
			command := startRunner(t, "t=", append([]string{"run", getScenarioPath("smoke"), "--work-dir", directory}, overrides...)...)
			children := listChildren(command.Process.Pid)
			if err := command.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if err := command.Wait(); command.ProcessState.ExitCode() != expectedCode {
				t.Errorf("the runner ended with %v, expected exit code %d", err, expectedCode)
			}
			if len(children) == 0 {
				t.Skip("this kernel does not list the children of a process")
			}
			waitUntilExited(t, children)
			expectEmpty(t, directory)
		})
	}
}

// Three runners on loopback stand for three machines. One is killed during the workload, and is
// started again with the same command.
func TestClusterSurvivesTheLossOfAMachine(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	const machineCount, setupSeconds = 3, 27
	directory, subnet := t.TempDir(), 1+rand.IntN(254)
	startTime := time.Now().Unix() + 1
	overrides := formatOverrides(lightUploads + "nodes.count=30 timing.measure=20s timing.max_drain=5s uploads.until=15s " +
		`uploads.read_back=[[18,20]] signer_trials.versions=[3] signer_trials.kinds=["crash"] signer_trials.size=50kB`)
	var results []string
	var runners []*exec.Cmd
	startMachine := func(machine int, phase string) *exec.Cmd {
		return startRunner(t, phase, append([]string{
			"run", getScenarioPath("signer-failure"), "--hosts", fmt.Sprintf("127.%[1]d.255.2,127.%[1]d.255.3,127.%[1]d.255.4:5000", subnet),
			"--machine", strconv.Itoa(machine), "--start-time", strconv.FormatInt(startTime, 10), "--setup-time", fmt.Sprint(setupSeconds, "s"),
			"--work-dir", filepath.Join(directory, "work"), "--result", results[machine],
		}, overrides...)...)
	}
	for machine := range machineCount {
		results = append(results, filepath.Join(directory, fmt.Sprint("result-", machine)))
		runners = append(runners, startMachine(machine, ""))
	}
	time.Sleep(time.Until(time.Unix(startTime+setupSeconds+10, 0)))
	children := listChildren(runners[1].Process.Pid)
	if err := runners[1].Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = runners[1].Wait()
	waitUntilExited(t, children)
	time.Sleep(2 * time.Second)
	runners[1] = startMachine(1, "resuming")
	for machine, runner := range runners {
		if err := runner.Wait(); err != nil {
			t.Fatalf("machine %d: %v", machine, err)
		}
	}
	expectEmpty(t, filepath.Join(directory, "work"))

	path := filepath.Join(directory, "report.json")
	t.Log(runExecutable(t, 0, append([]string{"report", "--report", path}, results...)...))
	result := readFigures(t, path)
	for _, group := range []string{"signer_trial", "read_back"} {
		if figures := result.Download.Groups[group]; figures.Count < 3 || figures.SuccessRatio == 0 {
			t.Errorf("downloads of %s are %+v, expected at least 3, and successes", group, figures)
		}
	}
	if warnings := strings.Join(result.Warnings, "\n"); !strings.Contains(warnings, "while their machine was down") {
		t.Errorf("the report does not mention the outage: %s", warnings)
	}
	if output := runExecutable(t, 0, "report", results[0], results[2], "--cut-off", "2:1:2"); !strings.Contains(output, "only 2 of 3 machines") {
		t.Errorf("the report does not mention the missing machine:\n%s", output)
	}
}

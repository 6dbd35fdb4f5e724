package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	guideCommandTimeout = 2 * time.Minute
	guideGatewayPort    = "8080"
)

var (
	consoleBlockPattern = regexp.MustCompile("(?ms)^```console\n(.*?)^```$")
	// guidePortPattern matches the fixed ports of the guides, which a test replaces with free ones.
	guidePortPattern = regexp.MustCompile(`\b(47[45]\d|` + guideGatewayPort + `)\b`)
)

// guideStep is one command of a console block. The command starts with "$ ", and continues on indented
// lines. The other lines are its standard output and standard error.
type guideStep struct {
	command        string
	expectedOutput string
}

func parseGuideSteps(guide string) []guideStep {
	var steps []guideStep
	for _, block := range consoleBlockPattern.FindAllStringSubmatch(guide, -1) {
		isCommandOpen := false
		for line := range strings.Lines(block[1]) {
			command, isCommandStart := strings.CutPrefix(line, "$ ")
			isCommandOpen = isCommandStart || isCommandOpen && strings.HasPrefix(line, " ")
			switch {
			case isCommandStart:
				steps = append(steps, guideStep{command: command})
			case isCommandOpen:
				steps[len(steps)-1].command += line
			default:
				steps[len(steps)-1].expectedOutput += line
			}
		}
	}
	return steps
}

// matchOutput compares all of output with expected, in which "…" stands for any text within a line, and a
// line that is only "…" for any number of lines. Indentation and the width of other spaces are ignored.
func matchOutput(expected, output string) bool {
	var pattern, normalized strings.Builder
	for line := range strings.Lines(expected) {
		if line = strings.Join(strings.Fields(line), " "); line == "…" {
			pattern.WriteString(`(.*\n)*`)
		} else {
			pattern.WriteString(strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*") + `\n`)
		}
	}
	for line := range strings.Lines(output) {
		normalized.WriteString(strings.Join(strings.Fields(line), " ") + "\n")
	}
	return regexp.MustCompile("^" + pattern.String() + "$").MatchString(normalized.String())
}

// guideShell is one POSIX shell, so variables and background jobs last from one step to the next.
type guideShell struct {
	t         *testing.T
	processID int
	input     io.Writer
	exitCodes *bufio.Reader
	exitCode  int
}

func startGuideShell(t *testing.T) *guideShell {
	binaryDirectory := t.TempDir()
	must(0, os.Symlink(must(os.Executable()), filepath.Join(binaryDirectory, "lumen")))
	template := newUser(t, "PATH="+binaryDirectory+":"+os.Getenv("PATH")).buildCommand()
	shell := exec.Command("sh")
	shell.Dir = template.Dir
	shell.Env = template.Env
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input := must(shell.StdinPipe())
	exitCodes := bufio.NewReader(must(shell.StdoutPipe()))
	must(0, shell.Start())
	t.Cleanup(func() {
		_ = input.Close()
		_ = shell.Wait()
	})
	// The end of input stops the shell's process group, also if the test process is killed.
	must(fmt.Fprintln(input, `trap 'trap "" TERM; kill 0; wait' EXIT`))
	return &guideShell{t: t, processID: shell.Process.Pid, input: input, exitCodes: exitCodes}
}

// runStep sets s.exitCode. For a background command, it waits until the expected output has appeared.
func (s *guideShell) runStep(step guideStep) {
	outputPath := filepath.Join(s.t.TempDir(), "output")
	readOutput := func() string { return string(must(os.ReadFile(outputPath))) }
	deadline := time.Now().Add(guideCommandTimeout)
	timer := time.AfterFunc(guideCommandTimeout, func() { _ = syscall.Kill(-s.processID, syscall.SIGKILL) })
	defer timer.Stop()

	must(fmt.Fprintf(s.input, "(exit %d); { %s} </dev/null >'%s' 2>&1; echo $?\n", s.exitCode, step.command, outputPath))
	line, err := s.exitCodes.ReadString('\n')
	if err != nil {
		s.t.Fatalf("$ %ssyntax error, or no exit within %v: %v", step.command, guideCommandTimeout, err)
	}
	s.exitCode = must(strconv.Atoi(strings.TrimSpace(line)))
	isBackground := strings.HasSuffix(step.command, "&\n")
	for !matchOutput(step.expectedOutput, readOutput()) {
		if !isBackground || time.Now().After(deadline) {
			s.t.Fatalf("$ %s%s\nexit code %d; expected output:\n%s", step.command, readOutput(), s.exitCode, step.expectedOutput)
		}
		time.Sleep(20 * time.Millisecond)
	}
	s.t.Logf("$ %s%s", step.command, readOutput())
}

func replaceGuidePorts(t *testing.T, guide string) string {
	freePorts := map[string]string{}
	return guidePortPattern.ReplaceAllStringFunc(guide, func(port string) string {
		if freePorts[port] == "" {
			reservation := must(reservePort())
			t.Cleanup(func() { _ = reservation.Close() })
			if port == guideGatewayPort {
				_ = reservation.Close() // The gateway needs the TCP port itself.
			}
			freePorts[port] = strconv.Itoa(reservation.Addr().(*net.TCPAddr).Port)
		}
		return freePorts[port]
	})
}

// A command may fail only if the next one shows its exit code. The founding in the coordinator's guide needs Linux.
func TestGuideCommandsPrintTheDocumentedOutput(t *testing.T) {
	t.Parallel()
	for _, entry := range must(os.ReadDir("../../docs/guides")) {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			steps := parseGuideSteps(replaceGuidePorts(t, string(must(os.ReadFile("../../docs/guides/"+entry.Name())))))
			if len(steps) == 0 {
				t.Fatal("the guide has no console block")
			}
			shell := startGuideShell(t)
			for index, step := range steps {
				if _, err := exec.LookPath("curl"); err != nil && strings.HasPrefix(step.command, "curl ") {
					t.Logf("skipped, because curl is not installed: %s", step.command)
					continue
				}
				shell.runStep(step)
				isExitCodeShown := index+1 < len(steps) && steps[index+1].command == "echo $?\n"
				if shell.exitCode != 0 && !isExitCodeShown {
					t.Fatalf("$ %sexit code %d, expected 0", step.command, shell.exitCode)
				}
			}
		})
	}
}

func TestGuideOutputMatchesOnlyWithinItsWildcards(t *testing.T) {
	for _, test := range []struct {
		expected, output string
		isMatch          bool
	}{
		{"", "", true},
		{"", "warning\n", false},
		{"size  1… B\n", " size 12 B\n", true},
		{"a.c\n", "abc\n", false},
		{"first…\n", "first\nsecond\n", false},
		{"…\nsecond\n…\n", "first\nsecond\n", true},
		{"…\nsecond\n", "second\nthird\n", false},
	} {
		if actual := matchOutput(test.expected, test.output); actual != test.isMatch {
			t.Errorf("matchOutput(%q, %q) = %t, expected %t", test.expected, test.output, actual, test.isMatch)
		}
	}
}

//go:build unix

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// lightLoad keeps two or three concurrent scenarios within two cores.
const lightLoad = "timing.settle=0.5s catalog.size=3MB catalog.sizes={median=300000,sigma=0.5,min=100000,max=1000000} " +
	"downloads.rate=1 lookups.rate=1 catalog.seeder_count=2 "

const lightUploads = lightLoad + "uploads.uploader_count=3 uploads.rate=1.5 uploads.sizes.max=200kB "

func TestSmoke(t *testing.T) {
	skipUnlessFullRun(t)
	assertGoals(t, runScenario(t, 0, "smoke", ""))
}

// Virtual time makes the slowdown and the send ratio independent of the machine.
func TestReadSpeed(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	assertGoals(t, runScenario(t, 0, "reader-mix", "", "--virtual"))
}

func assertGoals(t *testing.T, result figures) {
	t.Helper()
	if len(result.Goals) == 0 {
		t.Error("the scenario has no goals")
	}
	for _, goal := range result.Goals {
		if !goal.IsMet {
			t.Errorf("the goal for %s was missed", goal.Key)
		}
	}
}

// The scenario restarts nodes, which must find their disks unlocked.
func TestVirtualTime(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	if result := runScenario(t, 0, "rollback", lightUploads+"nodes.count=24", "--virtual"); result.Download.PromisedCount == 0 {
		t.Error("no download had to succeed, so the run proves nothing")
	}
	if result := runScenario(t, exitViolation, "smoke", "plant=wrong_data", "--virtual"); result.Violations["wrong_data"] == 0 {
		t.Error("the injected violation was not found")
	}
}

// Each small version has the faults of its scenario, on fewer nodes and closer together.
func TestFaultScenarios(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	// The drain lets every download of the measured interval reach its timeout.
	const shortRun = lightUploads + "nodes.count=24 time_scale=0.25 timing.max_drain=32s "
	for name, overrides := range map[string]string{
		"signer-failure": lightLoad + "nodes.count=30 timing.measure=5s signer_trials.versions=[1] signer_trials.size=50kB signer_trials.pause=0.3s",
		"power-loss":     shortRun,
		"stale-disk":     shortRun,
		"spillover":      shortRun + "nodes.count=50",
		"partition":      shortRun,
		"growth":         shortRun + "time_scale=0.2 nodes.count=30 faults.0.select.count=15",
		"rollback":       shortRun,
		"overload":       shortRun + "nodes.count=12 streams.0.rate=100 streams.0.identity_count=10 streams.1.identity_count=10 streams.2.identity_count=10",
		// With 6 always-on nodes, churn stops too many voters, so absent keys may time out.
		"absent-key/few-always-on": lightLoad + "nodes.count=30 time_scale=0.2 absent.rate=5",
		// Not-found needs all but 4 of 20 voters, so nearly all of them are always on, as in the full scenario.
		"absent-key": lightLoad + "nodes.count=30 nodes.rented_share=0.6 nodes.nat_share=0.2 time_scale=0.2 absent.rate=5",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenarioName, _, _ := strings.Cut(name, "/")
			result := runScenario(t, 0, scenarioName, overrides)
			if result.Download.PromisedCount == 0 {
				t.Error("no download had to succeed, so the run proves nothing")
			}
			if name == "absent-key" && result.Absent.SuccessRatio < 0.99 {
				t.Errorf("a share of %v of the absent keys gave not-found, expected at least 0.99", result.Absent.SuccessRatio)
			}
		})
	}
}

// The network has 6 always-on nodes, so most voters are home nodes.
func TestAbsentKeysWithFewAlwaysOnNodes(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	checkNotFound := func(overrides string) error {
		result := runScenario(t, 0, "absent-key", lightLoad+"nodes.count=30 time_scale=0.2 absent.rate=5 "+overrides, "--virtual")
		if ratio := result.Absent.SuccessRatio; ratio < 0.99 {
			return fmt.Errorf("a share of %v of the absent keys gave not-found, expected at least 0.99", ratio)
		}
		return nil
	}
	if err := checkNotFound("churn.availability=1"); err != nil {
		t.Errorf("without churn: %v", err)
	}
	knownbug.ExpectFailure(t, "K27", checkNotFound(""))
}

func TestNamesResolveDuringPartitions(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	result := runScenario(t, 0, "partition", lightUploads+"nodes.count=24 time_scale=0.25 timing.max_drain=32s archive.rate=2", "--virtual")
	if result.Archive.Groups["resolve"].Count == 0 {
		t.Error("no name was resolved, so the run proves nothing")
	}
}

const tinyRun = lightUploads + "nodes.count=12 nodes.full_share=0 faults=[] timing.warm_up=0s timing.measure=2s " +
	"downloads.rate=3 uploads.rate=3 uploads.until=1s uploads.read_back=[] absent.rate=0 "

func TestInjectedViolationsAreDetected(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	for kind, overrides := range map[string]string{
		checker.WrongData:           "plant=wrong_data",
		checker.FalseNotFound:       "plant=false_not_found",
		checker.UnderReceipted:      "plant=under_receipted",
		checker.LostAfterAck:        "plant=lost_after_ack",
		checker.UnansweredRequest:   "plant=unanswered_request timing.measure=10s",
		checker.UnadvertisedMessage: "controls.Transport.IgnoreCapabilities=true nodes.versions=[1,0,1] catalog.seeder_version=1 timing.max_drain=1s",
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			if result := runScenario(t, exitViolation, "smoke", tinyRun+overrides); result.Violations[kind] == 0 {
				t.Errorf("violations are %v, expected %s", result.Violations, kind)
			}
		})
	}
}

func TestTraceReplayWithAnotherBinary(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	wrapper := "#!/bin/sh\ntouch '" + getPath("started") + "'\nexec '" + executable + "' \"$@\"\n"
	if err := os.WriteFile(getPath("other"), []byte(wrapper), 0o700); err != nil {
		t.Fatal(err)
	}
	arguments := append([]string{"trace", getScenarioPath("smoke"), "--set", "nodes.binary=" + getPath("other")}, formatOverrides(tinyRun+"nodes.binary_share=0.5")...)
	if err := os.WriteFile(getPath("trace.jsonl"), []byte(runExecutable(t, 0, arguments...)), 0o600); err != nil {
		t.Fatal(err)
	}
	runExecutable(t, 0, "run", "--trace", getPath("trace.jsonl"), "--result", getPath("result"), "--report", getPath("direct.json"))
	runExecutable(t, 0, "report", getPath("result"), "--report", getPath("merged.json"), "--html", getPath("report.html"))
	direct, merged := readFigures(t, getPath("direct.json")), readFigures(t, getPath("merged.json"))
	if direct.Download.Count == 0 || merged.Download.PromisedCount != direct.Download.Count {
		t.Errorf("the run has downloads %+v, and its result file %+v", direct.Download, merged.Download)
	}
	if _, err := os.Stat(getPath("started")); err != nil {
		t.Errorf("the other binary never ran: %v", err)
	}
}

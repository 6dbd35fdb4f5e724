//go:build unix

package main

import (
	"bufio"
	"flag"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

var includesLongTests = flag.Bool("long", false, "also run the tests that wait for the default timers of maintenance")

type catalogCheckOutput struct {
	lumen.CatalogTotals
	Error errorReport
}

func TestEveryCheckReportsADestroyedFile(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "6")
	d.writeFile("destroyed", "destroyed")
	d.writeFile("intact", "intact")
	d.put("intact")
	saved := decodeJSON[putOutput](d.run("put", "destroyed", "--json"))
	d.stop(os.Interrupt)
	d.deleteReplicas(saved.Chunks[0])
	d.startNodes("--nodes", "6")

	const lostExitCode = 7
	for _, arguments := range [][]string{{"check", saved.CID, "--timeout", "2s"}, {"catalog", "check", "--timeout", "2s"}, {"network", "health"}} {
		output := decodeJSON[struct{ Error errorReport }](d.runExpecting(lostExitCode, append(arguments, "--json")...))
		if output.Error.Code != "lost" || output.Error.IsRetryable {
			t.Errorf("%v printed %+v, expected the code lost and no retry", arguments, output.Error)
		}
	}

	arguments := []string{"catalog", "check", "--watch", "--json", "--timeout", "2s", "--interval", "1s", "--metrics-file", "metrics"}
	watch := d.buildCommand(arguments...)
	lines := bufio.NewScanner(must(watch.StdoutPipe()))
	stop := d.start(watch)
	for range 2 {
		lines.Scan()
		if pass := decodeJSON[catalogCheckOutput](lines.Text()); pass.EntryCount != 2 || pass.LostCount != 1 || pass.Error.Code != "lost" {
			t.Errorf("the pass is %s, expected 1 lost file in 2 entries", lines.Text())
		}
	}
	if exitCode := stop(syscall.SIGTERM); exitCode != 0 {
		t.Errorf("the watch exited %d, expected 0", exitCode)
	}

	// A pass that has found nothing yet keeps the counts of the last one.
	d.stop(os.Interrupt)
	must(0, os.Remove(d.getPath("metrics")))
	d.start(d.buildCommand(append(arguments, "--restart")...))
	var metrics []byte
	waitUntil(t, "the metrics are written", func() bool {
		metrics, _ = os.ReadFile(d.getPath("metrics"))
		return len(metrics) > 0
	})
	for _, expected := range []string{"lumen_catalog_lost_files 1\n", `lumen_catalog_chunks{live_replicas="0"} 1`, "lumen_catalog_check_progress_ratio 0\n"} {
		requireContains(t, string(metrics), expected)
	}
}

func TestNetworkHealthTimesOutIfTheCatalogCannotBeListed(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "6")
	d.writeFile("file", "file")
	d.put("file")
	for _, node := range d.nodes[1:] {
		must(0, syscall.Kill(node.PID, syscall.SIGKILL))
	}

	const timeoutExitCode = 4
	var text strings.Builder
	textCommand := d.buildCommand("network", "health")
	textCommand.Stdout = &text
	must(0, textCommand.Start())
	defer func() {
		if err := textCommand.Wait(); textCommand.ProcessState.ExitCode() != timeoutExitCode || !strings.Contains(text.String(), "1 running") {
			t.Errorf("%v after %q, expected the report and exit code %d", err, &text, timeoutExitCode)
		}
	}()
	output := decodeJSON[struct {
		lumen.NetworkHealth
		Error errorReport
	}](d.runExpecting(timeoutExitCode, "network", "health", "--json"))
	if output.Error.Code != "timeout" || !output.Error.IsRetryable || output.CatalogError == "" || len(output.Nodes) == 0 {
		t.Errorf("the output is %+v, expected the nodes, a catalog error and a retryable timeout", output)
	}
}

func TestCatalogCheckRefusesABadPart(t *testing.T) {
	requireContains(t, newUser(t).runExpecting(2, "catalog", "check", "--part", "5/4"), "expected K/N")
}

func TestCatalogCheckRefusesAnIntervalWithoutWatch(t *testing.T) {
	requireContains(t, newUser(t).runExpecting(2, "catalog", "check", "--interval", "1h"), "--interval needs --watch")
}

func TestNodesRebuildALostChunk(t *testing.T) {
	if !*includesLongTests {
		t.Skip("takes up to 5 minutes; run with -long")
	}
	t.Parallel()
	d := startDevnet(t, "--nodes", "8", "--protocol-versions", "1,2,3")
	d.writeRandomFile("file", 18e6)
	saved := decodeJSON[putOutput](d.run("put", "file", "--json"))
	d.stop(os.Interrupt)
	must(0, os.Rename(d.getPath("devnet/publisher.key"), d.getPath("offline.key")))
	d.deleteReplicas(saved.Chunks[slices.IndexFunc(saved.Chunks, func(chunk chunkOutput) bool { return chunk.Size == lumen.MaxChunkSize })])
	d.startNodes("--nodes", "8")
	hasRebuilt := func(node *devnetNode) bool {
		return strings.Contains(d.run("status", "--json", "--data-dir", node.DataDirectory), `"rebuilt_chunk_count":1`)
	}
	for deadline := time.Now().Add(6 * time.Minute); !slices.ContainsFunc(d.nodes, hasRebuilt) && time.Now().Before(deadline); {
		time.Sleep(5 * time.Second)
	}
	d.run("check", saved.CID)
}

func TestPassThatSkipsEntriesKeepsEarlierLosses(t *testing.T) {
	last := finishedPass{CatalogTotals: lumen.CatalogTotals{LostCount: 3}}
	for expected, check := range map[int]*lumen.CatalogCheck{3: {IncompleteShards: []int{7}}, 0: {}} {
		if next := last.addPass(check, time.Now()); next.LostCount != expected {
			t.Errorf("%d lost files after %+v, expected %d", next.LostCount, check, expected)
		}
	}
}

func TestOnlyAnOutageOfFilesIsRetryable(t *testing.T) {
	for expected, totals := range map[errorReport]lumen.CatalogTotals{
		{Code: "lost", ExitCode: 7}:                                {AtRiskCount: 2, UnreadableCount: 2, LostCount: 1},
		{Code: "under_replicated", ExitCode: 1, IsRetryable: true}: {AtRiskCount: 2, UnreadableCount: 1},
		{Code: "under_replicated", ExitCode: 1}:                    {AtRiskCount: 2},
		{Code: "timeout", ExitCode: 4, IsRetryable: true}:          {UncheckedEntryCount: 1},
	} {
		report := classifyError(getCatalogFault(totals))
		report.Message = ""
		if report != expected {
			t.Errorf("%+v gives %+v, expected %+v", totals, report, expected)
		}
	}
}

package integration

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

// Exit codes of lumen.
const (
	exitSuccess  = 0
	exitNotFound = 3
	exitTimeout  = 4
	exitRefused  = 5
	exitBlocked  = 6
)

type operationKind string

const (
	putOperation     operationKind = "put"
	getOperation     operationKind = "get"
	absentOperation  operationKind = "absent"
	checkOperation   operationKind = "check"
	blockedOperation operationKind = "blocked"
	publishOperation operationKind = "publish"
	resolveOperation operationKind = "resolve"
	listOperation    operationKind = "list"
)

// operation is one command of a client, and its result.
type operation struct {
	Kind       operationKind
	IsReleased bool
	CID        string
	// StartPhase and EndPhase are those of the network when the command started and ended.
	StartPhase, EndPhase upgradePhase
	Duration             time.Duration
	ExitCode             int
	Diagnostics          string
	// Violation describes the wrong output of a command that succeeded.
	Violation string
}

type acknowledgedFile struct {
	cid  string
	hash [sha256.Size]byte
}

// workload runs the commands of clients, and records every result. It is safe for concurrent use.
type workload struct {
	t *testing.T
	// blockedCID has been taken down.
	blockedCID string

	mutex      sync.Mutex // Guards the fields below.
	phase      upgradePhase
	files      []acknowledgedFile
	operations []operation
	names      map[string]*nameHistory
	// listedCIDs are those whose catalog entries have been acknowledged.
	listedCIDs []string
}

func (w *workload) setPhase(phase upgradePhase) {
	w.t.Logf("%s: phase %v", time.Now().Format(time.TimeOnly), phase)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.phase = phase
}

func (w *workload) getPhase() upgradePhase {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.phase
}

func (w *workload) listFiles() []acknowledgedFile {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.files)
}

// runOperation passes the output of a successful command to verify, which returns a violation or "".
func (w *workload) runOperation(client *machine, o operation, input []byte, verify func(output []byte) string, arguments ...string) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var diagnostics strings.Builder
	command, startTime := client.buildLumenCommand(ctx, arguments...), time.Now()
	command.Stdin = bytes.NewReader(input)
	command.Stderr = &diagnostics
	o.IsReleased = client.binaryPath != *binaryPath
	o.StartPhase = w.getPhase()
	if output, err := command.Output(); err == nil {
		o.Violation = verify(output)
	}
	o.Duration = time.Since(startTime)
	o.ExitCode = command.ProcessState.ExitCode()
	o.Diagnostics = diagnostics.String()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	o.EndPhase = w.phase
	w.operations = append(w.operations, o)
}

func (w *workload) generateContent(size int) (data []byte, cid string) {
	data = make([]byte, size)
	_, _ = cryptorand.Read(data)
	preview, err := lumen.Preview(context.Background(), bytes.NewReader(data))
	if err != nil {
		w.t.Error(err)
	}
	return data, preview.CID.String()
}

// putRandomFile draws log-uniform sizes, the largest of which get parity.
func (w *workload) putRandomFile(client *machine) {
	const minSize, maxSize = 1e3, 25e6
	data, cid := w.generateContent(int(minSize * math.Pow(maxSize/minSize, rand.Float64())))
	w.runOperation(client, operation{Kind: putOperation, CID: cid}, data, func(output []byte) string {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.files = append(w.files, acknowledgedFile{cid: cid, hash: sha256.Sum256(data)})
		if !bytes.Contains(output, []byte(`"catalog_error"`)) {
			w.listedCIDs = append(w.listedCIDs, cid)
		}
		return verifyPutOutput(output, cid)
	}, "put", "-", "--json")
}

func verifyPutOutput(output []byte, expectedCID string) (violation string) {
	var result struct {
		CID    string
		Chunks []struct {
			Receipts []struct {
				NodeID string `json:"node_id"`
			}
		}
	}
	if err := json.Unmarshal(output, &result); err != nil || result.CID != expectedCID || len(result.Chunks) == 0 {
		return fmt.Sprintf("the output has CID %s and %d chunks (error %v)", result.CID, len(result.Chunks), err)
	}
	for index, chunk := range result.Chunks {
		signers := make(map[string]bool)
		for _, receipt := range chunk.Receipts {
			signers[receipt.NodeID] = true
		}
		if len(signers) < lumen.ReplicaCount {
			return fmt.Sprintf("chunk %d has %d signers", index, len(signers))
		}
	}
	return ""
}

func (w *workload) getFile(client *machine, file acknowledgedFile) {
	w.runOperation(client, operation{Kind: getOperation, CID: file.cid}, nil, func(output []byte) string {
		if sha256.Sum256(output) != file.hash {
			return fmt.Sprintf("the %d bytes of output differ from the upload", len(output))
		}
		return ""
	}, "cat", file.cid)
}

func (w *workload) getRandomFile(client *machine) {
	if files := w.listFiles(); len(files) > 0 {
		w.getFile(client, files[rand.IntN(len(files))])
	}
}

func (w *workload) getLatestFile(client *machine) {
	if files := w.listFiles(); len(files) > 0 {
		w.getFile(client, files[len(files)-1])
	}
}

func (w *workload) getAbsentKey(client *machine) {
	_, cid := w.generateContent(32)
	w.runOperation(client, operation{Kind: absentOperation, CID: cid}, nil, func([]byte) string { return "an absent key has content" },
		"cat", cid, "--timeout", "5s")
}

func (w *workload) getBlockedFile(client *machine) {
	w.runOperation(client, operation{Kind: blockedOperation, CID: w.blockedCID}, nil, func([]byte) string { return "a taken-down file has content" },
		"cat", w.blockedCID)
}

func (w *workload) checkFile(client *machine, file acknowledgedFile) {
	w.runOperation(client, operation{Kind: checkOperation, CID: file.cid}, nil, func([]byte) string { return "" }, "check", file.cid)
}

// startClients makes each client repeat every kind of command. stop waits for those in progress. The caller
// defers it, because a cleanup function would run after those that kill the restarted nodes.
func (w *workload) startClients(clients []*machine) (stop func()) {
	const interval = 500 * time.Millisecond
	ctx, cancel := context.WithCancel(w.t.Context())
	var loops sync.WaitGroup
	for index, client := range clients {
		useCatalog := func(*machine) {
			w.publishEdition(client, fmt.Sprint("client-", index))
			if names := w.listNames(); len(names) > 0 {
				w.resolveName(client, names[rand.IntN(len(names))])
			}
			w.listCatalog(client)
		}
		for _, runCommand := range []func(*machine){w.putRandomFile, w.getRandomFile, w.getLatestFile, w.getAbsentKey, w.getBlockedFile, useCatalog} {
			loops.Go(func() {
				for ctx.Err() == nil {
					runCommand(client)
					time.Sleep(interval)
				}
			})
		}
	}
	return func() {
		cancel()
		loops.Wait()
	}
}

// checkHistory requires that no command is in progress. It saves the history as an artifact of the test.
func (w *workload) checkHistory() {
	durations := make(map[string][]time.Duration)
	for _, o := range w.operations {
		if allowed := listAllowedExitCodes(o); o.Violation != "" || !slices.Contains(allowed, o.ExitCode) {
			w.t.Errorf("%+v: expected no violation, and an exit code in %v", o, allowed)
		}
		group := fmt.Sprintf("%v: %s, released client: %t, exit code %d", o.StartPhase, o.Kind, o.IsReleased, o.ExitCode)
		durations[group] = append(durations[group], o.Duration.Round(time.Millisecond))
	}
	for _, group := range slices.Sorted(maps.Keys(durations)) {
		sorted := slices.Sorted(slices.Values(durations[group]))
		w.t.Logf("%s: count %d, median %v, maximum %v", group, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	encoded, _ := json.MarshalIndent(w.operations, "", " ") // Every field has an encoding.
	if err := os.WriteFile(filepath.Join(w.t.ArtifactDir(), "history.json"), encoded, 0o600); err != nil {
		w.t.Error(err)
	}
}

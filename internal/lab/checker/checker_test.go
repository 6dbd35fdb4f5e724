package checker

import (
	"maps"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const reader = 20

// buildHistory has an upload from 10 s to 12 s, of two chunks whose only common signer is node 4,
// and a download from 20 s to 30 s.
func buildHistory(outcome history.Outcome) *history.History {
	return &history.History{
		Runs: []*history.Run{{StorageNodes: []int{0, 1, 2, 3, 4, 5, 6, 7, 8}}},
		Operations: []*history.Operation{
			{ID: 1, Kind: trace.Upload, Start: 10, Result: history.Result{Outcome: history.Success, Elapsed: 2, SavedChunks: []history.SavedChunk{
				{Time: 1, Signers: []int{0, 1, 2, 3, 4}}, {Time: 2, Signers: []int{4, 5, 6, 7, 8}},
			}}},
			{ID: 2, Kind: trace.Download, Start: 20, Client: history.Client{Node: reader}, Result: history.Result{Outcome: outcome, Elapsed: 10}},
		},
	}
}

func addFault(h *history.History, kind trace.FaultKind, begin, finish trace.Seconds, nodes ...int) {
	id := len(h.Faults) + 1
	h.Faults = append(h.Faults, &history.Fault{ID: id, Kind: kind, Phase: history.Begin, Time: begin, Nodes: nodes},
		&history.Fault{ID: id, Kind: kind, Phase: history.Finish, Time: finish})
}

func expectViolations(t *testing.T, h *history.History, expected ...string) {
	t.Helper()
	kinds := map[string]bool{}
	for _, violation := range New(h).FindViolations() {
		kinds[violation.Kind] = true
	}
	if actual := slices.Sorted(maps.Keys(kinds)); !slices.Equal(actual, expected) {
		t.Errorf("violations are %v, expected %v", actual, expected)
	}
}

func TestOutcomesWithoutFaults(t *testing.T) {
	expectViolations(t, buildHistory(history.Success))
	expectViolations(t, buildHistory(history.Unfinished))
	expectViolations(t, buildHistory(history.WrongData), WrongData)
	expectViolations(t, buildHistory(history.Timeout), LostAfterAck)
	expectViolations(t, buildHistory(history.Failure), LostAfterAck)
	expectViolations(t, buildHistory(history.NotFound), FalseNotFound, LostAfterAck)
}

func TestNothingIsPromisedBeforeTheAcknowledgement(t *testing.T) {
	early := buildHistory(history.NotFound)
	early.Operations[1].Start = 11
	expectViolations(t, early)
	refused := buildHistory(history.NotFound)
	refused.Operations[0].Outcome = history.Refused
	expectViolations(t, refused)
}

// In each case nodes 0 to 3 are destroyed, so the first chunk depends on node 4.
func TestFaultsOfTheLastSigner(t *testing.T) {
	onlyFalse, both := []string{FalseNotFound}, []string{FalseNotFound, LostAfterAck}
	for _, test := range []struct {
		name          string
		kind          trace.FaultKind
		begin, finish trace.Seconds
		nodes         []int
		expected      []string
	}{
		{"another node crashes", trace.Crash, 15, 40, []int{5}, both},
		{"crash during the fetch", trace.Crash, 25, 26, []int{4}, onlyFalse},
		{"crash after the fetch", trace.Crash, 31, 40, []int{4}, both},
		{"power loss before the fetch", trace.PowerLoss, 13, 15, []int{4}, both},
		{"pause", trace.Pause, 15, 40, []int{4}, onlyFalse},
		{"stalled disk", trace.DiskStall, 15, 40, []int{4}, both},
		{"limited CPU", trace.CPULimit, 15, 40, []int{4}, both},
		{"slow link", trace.LinkChange, 15, 40, []int{4}, both},
		{"slow link of the reader", trace.LinkChange, 15, 40, []int{reader}, both},
		{"full disk", trace.DiskFull, 15, 40, []int{4}, both},
		{"drain", trace.Drain, 15, 40, []int{4}, both},
		{"other version throughout", trace.Version, 15, 40, []int{4}, both},
		{"restart during the fetch", trace.Version, 25, 40, []int{4}, onlyFalse},
		{"partition from the reader", trace.Partition, 15, 40, []int{4}, onlyFalse},
		{"partition with the reader", trace.Partition, 15, 40, []int{4, reader}, both},
		{"outage of the reader", trace.Outage, 15, 40, []int{reader}, onlyFalse},
		{"disk destroyed after the upload", trace.Destroy, 13, 14, []int{4}, onlyFalse},
		{"disk destroyed before the upload", trace.Destroy, 5, 6, []int{4}, both},
		{"snapshot from before the upload", trace.Restore, 5, 15, []int{4}, onlyFalse},
		{"snapshot from after the upload", trace.Restore, 13, 15, []int{4}, both},
		{"snapshot restored after the fetch", trace.Restore, 5, 40, []int{4}, both},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := buildHistory(history.NotFound)
			addFault(h, trace.Destroy, 13, 100, 0, 1, 2, 3)
			addFault(h, test.kind, test.begin, test.finish, test.nodes...)
			expectViolations(t, h, test.expected...)
		})
	}
}

func TestNewReaderNeedsOneBootstrapPeer(t *testing.T) {
	h := buildHistory(history.Timeout)
	h.Runs[0].Bootstrap, h.Operations[1].Client.IsNew = []int{0, 1}, true
	addFault(h, trace.Crash, 15, 40, 0)
	expectViolations(t, h, LostAfterAck)
	addFault(h, trace.Crash, 15, 40, 1)
	expectViolations(t, h)
	h.Operations[1].Client.IsNew = false
	expectViolations(t, h, LostAfterAck)
}

func TestSignersCountAsDownOnlyWhileTheyAre(t *testing.T) {
	h := buildHistory(history.Timeout)
	addFault(h, trace.Crash, 15, 22, 0, 1, 2, 3)
	addFault(h, trace.Pause, 25, 40, 4)
	expectViolations(t, h, LostAfterAck)
	addFault(h, trace.Outage, 28, 29, 0, 1, 2, 3)
	expectViolations(t, h)
}

func TestBootstrapPeersCountAsDownOnlyWhileTheyAre(t *testing.T) {
	h := buildHistory(history.Timeout)
	h.Runs[0].Bootstrap, h.Operations[1].Client.IsNew = []int{0, 1}, true
	addFault(h, trace.Crash, 15, 22, 0)
	addFault(h, trace.Crash, 25, 40, 1)
	expectViolations(t, h, LostAfterAck)
}

func TestEachRequestOfAStreamIsChecked(t *testing.T) {
	h := buildHistory(history.Timeout)
	stream := &history.Stream{
		StartMilliseconds: []int32{0, 1000, 5000, 6000, 7000}, LatencyMilliseconds: []int32{-1, 20, -1, -1, -1},
		Outcomes: map[history.Outcome]int{history.Success: 1, history.Timeout: 3, history.Unfinished: 1},
	}
	h.Operations[1].Kind, h.Operations[1].Stream = trace.Stream, stream
	expectCount := func(expected int) {
		t.Helper()
		if violations := New(h).FindViolations(); len(violations) != 1 || violations[0].Kind != LostAfterAck || violations[0].Count != expected {
			t.Errorf("violations are %+v, expected %d of %s", violations, expected, LostAfterAck)
		}
	}
	expectCount(3)
	addFault(h, trace.Crash, 15, 22, 0, 1, 2, 3, 4)
	expectCount(2)
	stream.UnansweredCount = 2
	expectViolations(t, h, LostAfterAck, UnansweredRequest)
}

// buildNameHistory has a publication from 14 s to 15 s, and a resolution from 20 s to 30 s.
func buildNameHistory(publicationOutcome, resolutionOutcome history.Outcome) *history.History {
	h := buildHistory(resolutionOutcome)
	h.Operations[1].Kind = trace.Resolve
	h.Operations = append(h.Operations, &history.Operation{
		ID: 3, Kind: trace.Publish, Start: 14, Client: history.Client{Node: reader + 1}, Result: history.Result{Outcome: publicationOutcome, Elapsed: 1},
	})
	return h
}

func TestAcknowledgedNameHasToResolve(t *testing.T) {
	expectViolations(t, buildNameHistory(history.Refused, history.Skipped))
	expectViolations(t, buildNameHistory(history.Timeout, history.Timeout))
	expectViolations(t, buildNameHistory(history.Success, history.NotFound), FalseNotFound, LostAfterAck)

	h := buildNameHistory(history.Success, history.Timeout)
	addFault(h, trace.Crash, 13, 40, 8) // It was down during the publication, and so is no signer.
	addFault(h, trace.Crash, 16, 40, 0, 1, 2)
	addFault(h, trace.Destroy, 16, 17, 3)
	expectViolations(t, h, LostAfterAck)
	addFault(h, trace.Pause, 16, 40, 5)
	expectViolations(t, h)
	for node := 100; node < 200; node++ {
		h.Runs[0].StorageNodes = append(h.Runs[0].StorageNodes, node)
	}
	expectViolations(t, h, LostAfterAck)
}

func TestSurveyHasToEnd(t *testing.T) {
	h := buildHistory(history.Timeout)
	h.Operations[1].Kind = trace.Survey
	expectViolations(t, h, UnansweredRequest)
	addFault(h, trace.Outage, 15, 40, reader)
	expectViolations(t, h)
}

func TestSendRatio(t *testing.T) {
	for name, test := range map[string]struct {
		fileSize   trace.Bytes
		counters   history.Counters
		isViolated bool
	}{
		"under the limit":           {20e6, history.Counters{history.SentBytes: 29e6}, false},
		"at the limit":              {20e6, history.Counters{history.SentBytes: 30e6}, true},
		"repair is not charged":     {20e6, history.Counters{history.SentBytes: 90e6, history.BackgroundBytes: 61e6}, false},
		"overhead of small reads":   {1e3, history.Counters{history.SentBytes: 90e6, history.HedgedBytes: 9e6}, false},
		"duplicates of small reads": {1e3, history.Counters{history.HedgedBytes: 9e6, history.DuplicateBytes: 1e6}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := buildHistory(history.Success)
			h.Operations[1].Size = test.fileSize
			h.Samples = []*history.Sample{
				{Time: history.SetupTime, Counters: history.Counters{history.SentBytes: 1e9}},
				{Time: 25, Counters: history.Counters{history.DeliveredBytes: 20e6}},
			}
			h.UnmeasuredSamples = []*history.Sample{{Time: 30, Counters: test.counters}}
			if test.isViolated {
				expectViolations(t, h, SendRatio)
			} else {
				expectViolations(t, h)
			}
		})
	}
}

func TestSignersOfAMissingMachineAreNotAssumedAlive(t *testing.T) {
	h := buildHistory(history.Timeout)
	h.Runs[0].StorageNodes = []int{5, 6, 7, 8}
	expectViolations(t, h)
}

func TestAcknowledgementsAndIncidents(t *testing.T) {
	h := buildHistory(history.Success)
	h.Operations[0].Outcome, h.Operations[0].SavedChunks[1].Signers = history.Unfinished, []int{1, 2, 3, 4}
	h.Incidents = []*history.Incident{{Kind: history.UnansweredRequest, Count: 1}, {Kind: history.UnadvertisedMessage, Count: 2}, {Kind: history.NodeError}}
	expectViolations(t, h, UnadvertisedMessage, UnansweredRequest, UnderReceipted)
}

func TestFindSignersCountsOnlyValidDistinctReceipts(t *testing.T) {
	const seed, size, uploader = 3, 100, 7
	run := &trace.Trace{Header: trace.Header{Seed: seed}}
	for id := range uploader {
		run.Nodes = append(run.Nodes, trace.Node{ID: id, Role: trace.RoleStorage})
	}
	run.Nodes = append(run.Nodes, trace.Node{ID: uploader, Role: trace.RoleClient})
	network, _ := trace.DeriveNetwork(seed)
	key := chunk.Sum([]byte("chunk"))
	sign := func(node int, network identity.NetworkID, key chunk.Key, size uint32) []byte {
		encoded, _ := trace.DeriveNodeKey(seed, node).SignReceipt(network, key, size, 1, identity.GenerateNonce()).MarshalBinary()
		return encoded
	}
	forged := sign(5, network.ID, key, size)
	forged[receiptSignatureOffset-1] ^= 1
	receipts := [][]byte{
		sign(1, network.ID, key, size), sign(0, network.ID, key, size), sign(1, network.ID, key, size),
		sign(2, identity.NetworkID{}, key, size), sign(3, network.ID, chunk.Key{}, size), sign(4, network.ID, key, size+1),
		forged, sign(6, network.ID, key, size)[1:], sign(uploader, network.ID, key, size),
	}
	if signers := NewReceiptVerifier(run).FindSigners(key[:], size, receipts); !slices.Equal(signers, []int{0, 1}) {
		t.Errorf("signers are %v, expected [0 1]", signers)
	}
}

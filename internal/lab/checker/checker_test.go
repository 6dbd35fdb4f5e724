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
	excused, onlyFalse, both := []string(nil), []string{FalseNotFound}, []string{FalseNotFound, LostAfterAck}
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
		{"overload", trace.DiskStall, 15, 40, []int{4}, onlyFalse},
		{"full disk", trace.DiskFull, 15, 40, []int{4}, both},
		{"drain", trace.Drain, 15, 40, []int{4}, both},
		{"other version throughout", trace.Version, 15, 40, []int{4}, both},
		{"restart during the fetch", trace.Version, 25, 40, []int{4}, onlyFalse},
		{"partition from the reader", trace.Partition, 15, 40, []int{4}, onlyFalse},
		{"partition with the reader", trace.Partition, 15, 40, []int{4, reader}, both},
		{"outage of the reader", trace.Outage, 15, 40, []int{reader}, onlyFalse},
		{"disk destroyed after the upload", trace.Destroy, 13, 14, []int{4}, excused},
		{"disk destroyed before the upload", trace.Destroy, 5, 6, []int{4}, both},
		{"snapshot from before the upload", trace.Restore, 5, 15, []int{4}, excused},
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

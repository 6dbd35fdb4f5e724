package checker

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestFileInPartsNeedsASignerOfEveryPart(t *testing.T) {
	buildPart := func(signer int) *history.Operation {
		return &history.Operation{Kind: trace.Upload, PartCount: 2, Start: history.SetupTime, Result: history.Result{
			Outcome: history.Success, SavedChunks: []history.SavedChunk{{Signers: []int{signer}}},
		}}
	}
	const liveSigner, crashedSigner = 1, 2
	for name, test := range map[string]struct {
		parts    []*history.Operation
		expected bool
	}{
		"all parts":          {[]*history.Operation{buildPart(liveSigner), buildPart(liveSigner)}, true},
		"missing part":       {[]*history.Operation{buildPart(liveSigner)}, false},
		"first part is down": {[]*history.Operation{buildPart(crashedSigner), buildPart(liveSigner)}, false},
		"last part is down":  {[]*history.Operation{buildPart(liveSigner), buildPart(crashedSigner)}, false},
	} {
		c := New(&history.History{
			Runs: []*history.Run{{StorageNodes: []int{liveSigner, crashedSigner}}}, Operations: test.parts,
			Faults: []*history.Fault{{ID: 1, Kind: trace.Crash, Phase: history.Begin, Nodes: []int{crashedSigner}}},
		})
		if actual := c.IsAvailable(&history.Operation{Kind: trace.Download, Start: 5}); actual != test.expected {
			t.Errorf("%s: IsAvailable is %v, expected %v", name, actual, test.expected)
		}
	}
}

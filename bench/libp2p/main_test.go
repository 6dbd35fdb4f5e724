package main

import (
	"math"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/scenario"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestScenarioExpandsToReplayedOperations(t *testing.T) {
	loaded, err := scenario.Load("peak.toml", nil)
	if err != nil {
		t.Fatal(err)
	}
	workload, err := loaded.Expand(1)
	if err != nil {
		t.Fatal(err)
	}
	for _, operation := range workload.Operations {
		if !isReplayed(workload, operation) {
			t.Fatalf("operation %+v would load only Lumen", operation)
		}
	}
}

func TestPiecesCoverFile(t *testing.T) {
	for pieceSize, expectedCount := range map[int]int{0: 1, 400: 1 + 3} {
		split, err := splitFile(1, trace.File{Size: 1050}, settings{BlockSize: 100, PieceSize: pieceSize})
		if err != nil {
			t.Fatal(err)
		}
		size := -len(split.pieces[0][0].RawData()) // the root
		for _, p := range split.pieces {
			for _, block := range p {
				size += len(block.RawData())
			}
		}
		if len(split.pieces) != expectedCount || size != 1050 {
			t.Errorf("PieceSize %d gives %d pieces with %d bytes, expected %d with 1050", pieceSize, len(split.pieces), size, expectedCount)
		}
	}
}

func TestFailuresRankHighest(t *testing.T) {
	actual := summarizeValues([]float64{math.Inf(1), 3, 1, 2})
	if actual.FailureCount != 1 || *actual.P50 != 2 || actual.P90 != nil {
		t.Fatalf("summary is %+v, expected one failure, P50 2 and no P90", actual)
	}
}

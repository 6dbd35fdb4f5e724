package scenario

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// focusSize is the number of nodes that hold a key's provider records.
	focusSize = 20
	// neighborRank bounds a neighboring key: it is closer to the focus key than the node of this
	// rank, so that the two keys have nearly the same focusSize closest nodes.
	neighborRank = 5
)

type distance [32]byte

// focusArea is a key, and the reachable storage nodes in order of their distance from it.
type focusArea struct {
	key    chunk.Key
	nodes  []int
	radius distance
}

func (f focusArea) measureDistance(point [32]byte) (result distance) {
	subtle.XORBytes(result[:], f.key[:], point[:])
	return result
}

func compareDistances(a, b distance) int { return bytes.Compare(a[:], b[:]) }

func (f focusArea) getClosest() []int { return f.nodes[:min(focusSize, len(f.nodes))] }

func (e *expander) findFocus(classes []int) focusArea {
	seed := e.trace.Header.Seed
	focus := focusArea{key: trace.DeriveSecret(seed, "focus")}
	if len(e.streamFiles) > 0 {
		focus.key = e.hashFile(e.trace.Files[e.streamFiles[0]])
	}
	distances := make([]distance, len(classes))
	for id, class := range classes {
		if class != classHomeNAT {
			focus.nodes = append(focus.nodes, id)
			distances[id] = focus.measureDistance(trace.DeriveNodeKey(seed, id).Public().ID())
		}
	}
	slices.SortFunc(focus.nodes, func(a, b int) int { return compareDistances(distances[a], distances[b]) })
	if len(focus.nodes) > 0 {
		focus.radius = distances[focus.nodes[min(neighborRank, len(focus.nodes))-1]]
	}
	return focus
}

// exchangeRentedNodes swaps the class of each rented node among the closest with that of a distant
// home node, which keeps the shares as they are.
func (f focusArea) exchangeRentedNodes(classes []int) {
	distantIndex := len(f.nodes) - 1
	for _, id := range f.getClosest() {
		if classes[id] != classRented {
			continue
		}
		classes[id] = classHome
		for distantIndex >= focusSize && classes[f.nodes[distantIndex]] != classHome {
			distantIndex--
		}
		if distantIndex >= focusSize {
			classes[f.nodes[distantIndex]] = classRented
		}
	}
}

// moveNearFocus gives a file of one chunk a key that neighbors the focus key.
func (e *expander) moveNearFocus(id int) {
	e.selectVariant(id, func(key [32]byte) bool {
		return len(e.focus.nodes) == 0 || compareDistances(e.focus.measureDistance(key), e.focus.radius) <= 0
	})
}

// selectVariant searches the variants of a file of one chunk for an accepted key.
func (e *expander) selectVariant(id int, isAccepted func(key [32]byte) bool) {
	for file := &e.trace.Files[id]; !isAccepted(e.hashFile(*file)); {
		file.Variant++
	}
}

func (e *expander) hashFile(file trace.File) chunk.Key {
	data := make([]byte, file.Size)
	// Pseudorandom content cannot fail to open or to be read.
	content, _ := trace.OpenContent(e.trace.Header.Seed, file)
	_, _ = content.ReadAt(data, 0)
	return chunk.Sum(data)
}

package placement

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Map finds the candidates for a chunk's holders in a routing table. It is safe for concurrent use.
type Map struct{ table *routing.Table }

// NewMap returns a Map that follows the changes of table.
func NewMap(table *routing.Table) *Map { return &Map{table: table} }

// Predict is the function Predict for the nodes of the table.
func (m *Map) Predict(key chunk.Key, size int) []wire.Contact {
	count := routing.NeighborhoodSize
	if size >= MinLargeChunkSize {
		count = SearchWidth
	}
	return Predict(key, size, m.table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: count}))
}

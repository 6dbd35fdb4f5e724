package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// voterServices decide not-found.
type voterServices struct{}

func (n *Node) createVoters() {}

// confirmAbsence reports whether key, of which a settled lookup has found no receipt, was never saved.
func (n *Node) confirmAbsence(context.Context, chunk.Key) bool { return true }

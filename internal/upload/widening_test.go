package upload

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestUnresponsiveNodesDoNotEndTheSearchForSpace(t *testing.T) {
	for _, test := range []struct {
		foundCount, width int
		expected          bool
	}{{19, 20, true}, {37, 40, true}, {37, 80, false}, {6, 20, false}, {lookup.MaxWidth, lookup.MaxWidth, false}} {
		neighborhood := lookup.Neighborhood{Closest: make([]wire.Contact, test.foundCount)}
		if new(Uploader).canWiden(neighborhood, test.width) != test.expected {
			t.Errorf("canWiden differs from %+v", test)
		}
	}
}

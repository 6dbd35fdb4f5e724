package server

import (
	"context"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestOnlyTheFirstReleaseGetsAnOwnersAnswerAndOnlyForAMarkedChunk(t *testing.T) {
	markedKey, currentTypes := chunk.Key{1}, wire.GetTypes(wire.LatestVersion)
	findMark := func(_ context.Context, key chunk.Key) (bool, error) { return key == markedKey, nil }
	s := &Server{Config: Config{FindMark: findMark}}
	for _, test := range []struct {
		callerTypes transport.TypeSet
		key         chunk.Key
		isOwner     bool
	}{{wire.BaseTypes, markedKey, true}, {wire.BaseTypes, chunk.Key{2}, false}, {currentTypes, markedKey, false}} {
		if s.answersAsOwner(t.Context(), test.callerTypes, test.key) != test.isOwner {
			t.Errorf("types %x and key %.2s: expected the owner flag %t", test.callerTypes, test.key, test.isOwner)
		}
	}
}

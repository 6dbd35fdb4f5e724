package lumen

import (
	"context"
	"errors"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestNodeOfTheSecondReleaseConfirmsNothing(t *testing.T) {
	handlers := make(map[string]control.Handler)
	for _, method := range []string{methodCatalogPage, methodCatalogWrite, methodTakedowns, methodRevocations, methodCheck, methodRepair, methodDrain} {
		handlers[method] = control.NewHandler(func(context.Context, any, []byte) (any, error) { return nil, nil })
	}
	backend, _ := serveHandlers(t, handlers)
	_, pageErr := backend.FetchCatalogPage(t.Context(), catalog.PageRequest{})
	_, takedownErr := backend.PublishTakedowns(t.Context(), takedown.Hash{}, nil)
	_, checkErr := backend.CheckChunk(t.Context(), ChunkKey{})
	_, repairErr := backend.RepairChunk(t.Context(), ChunkKey{})
	for index, err := range []error{pageErr, takedownErr, checkErr, repairErr, backend.PublishRevocations(t.Context(), nil)} {
		if !errors.Is(err, ErrNoNode) {
			t.Errorf("call %d: error %v, expected ErrNoNode", index, err)
		}
	}
	connection := NodeConnection{backend: backend}
	if connection.HasCatalog(t.Context()) {
		t.Error("HasCatalog is true, so commands use the node")
	}
	must(0, connection.Drain(t.Context(), 0))
}

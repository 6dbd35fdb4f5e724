package control

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestNodeStopsDuringAFetch(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	store := new(filestest.Store)
	store.BeforeFetch.Set(func(context.Context, download.Request) error {
		close(started)
		<-release
		return nil
	})
	client, server := startServer(t, store, map[string]Handler{})
	results := client.StartFetch(t.Context(), download.Request{Size: 1})
	<-started
	server.cancel()
	if err := (<-results).Err; !errors.Is(err, ErrNoNode) || errors.Is(err, io.EOF) {
		t.Fatalf("got %v, expected ErrNoNode without io.EOF", err)
	}
}

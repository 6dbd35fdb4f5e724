// Package browser answers the requests of the browser client's page. It has no JavaScript dependency:
// the command in wasm/ connects it to a worker. docs/browser.md describes the client.
package browser

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// connectTimeout ends a request of a client that no node has ever answered. It leaves time for the TCP candidates.
const connectTimeout = 15 * time.Second

// Catalog is implemented by catalog.Client.
type Catalog interface {
	Resolve(ctx context.Context, publisher, name string) (catalog.Entry, error)
	List(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error]
}

// Client is safe for concurrent use.
type Client struct {
	Network  *identity.Network
	Resolver *files.Resolver
	Catalog  Catalog
	// HasConnected reports whether any node has completed a handshake.
	HasConnected func() bool
}

// Request is a call of the page. web/src/protocol.ts has the same types.
type Request struct {
	// Method is "open", "list", "read" or "catalog".
	Method string `json:"method"`
	// Text is anything that link.Parse reads or, for "catalog", the words of a search.
	Text string `json:"text"`
	// Range is the Range header of a "read", or empty for the whole file.
	Range string `json:"range"`
}

// Message is a part of an answer. Exactly one field is set.
type Message struct {
	Item    *Item          `json:"item,omitzero"`
	Entries []Entry        `json:"entries,omitzero"`
	Catalog *CatalogResult `json:"catalog,omitzero"`
	Content *Content       `json:"content,omitzero"`
	// Data is verified content. It is valid only during the call that receives it.
	Data []byte `json:"-"`
	// Failure is the last message of an answer that is incomplete.
	Failure *Failure `json:"failure,omitzero"`
}

// SendFunc blocks until the page can take the message, which bounds the memory of an answer.
type SendFunc func(Message) error

// Serve sends the answer to request.
func (c *Client) Serve(ctx context.Context, request Request, send SendFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(connectTimeout, func() {
		if !c.HasConnected() {
			cancel(newNoPeersError(c.Network))
		}
	})
	defer timer.Stop()
	if err := c.dispatch(ctx, request, send); err != nil {
		_ = send(Message{Failure: describeError(cmp.Or(context.Cause(ctx), err))}) // Fails only if the page has canceled the request.
	}
}

func (c *Client) dispatch(ctx context.Context, request Request, send SendFunc) error {
	if request.Method == "catalog" {
		return c.sendCatalog(ctx, request.Text, send)
	}
	t, err := c.findTarget(ctx, request.Text)
	if err != nil {
		return err
	}
	switch request.Method {
	case "open":
		return c.sendItem(ctx, t, send)
	case "list":
		return c.sendEntries(ctx, t, send)
	case "read":
		return c.sendContent(ctx, t, request.Range, send)
	}
	return fmt.Errorf("unknown method %q", request.Method)
}

//go:build js && wasm

// Command wasm is the browser client's WebAssembly module. web/src/workers/worker.ts runs it.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime/debug"
	"syscall/js"

	"github.com/lumen-archive/lumen/internal/browser"
	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
)

// The memory of a module never shrinks, and phones end a tab that takes a few hundred megabytes.
const (
	memoryLimit, cacheLimit = 96 << 20, 32 << 20
	runtimeMemory           = 48 << 20
)

func main() {
	host := js.Global().Get("lumenHost")
	if err := startClient(host); err != nil {
		host.Call("reportError", err.Error())
		return
	}
	host.Call("reportReady")
	select {}
}

func startClient(host js.Value) error {
	debug.SetMemoryLimit(memoryLimit + runtimeMemory)
	network, err := identity.ParseNetwork([]byte(host.Get("network").String()))
	if err != nil {
		return fmt.Errorf("network file: %w", err)
	}
	client, dialer := &browser.Client{Network: network}, newDialer()
	dialer.host = host.Call("connect", map[string]any{
		"serve": js.FuncOf(func(_ js.Value, arguments []js.Value) any {
			return serveRequest(client, arguments[0].String(), arguments[1])
		}),
		"onOpen":  newCallback(func(arguments []js.Value) { dialer.handleOpen(arguments[0].Int()) }),
		"onClose": newCallback(func(arguments []js.Value) { dialer.handleClose(arguments[0].Int(), arguments[1].String()) }),
		"onBatch": newCallback(func(arguments []js.Value) { dialer.handleBatch(arguments[0], arguments[1].Float()) }),
	})
	ownNode, err := node.Start(node.Config{Network: network, Conn: carrierpool.New(carrierpool.Config{Dialer: dialer, Kind: carrierpool.WebRTC})})
	if err != nil {
		return err
	}
	memory := files.NewMemory(memoryLimit)
	memory.LimitCache(cacheLimit)
	client.Resolver = memory.NewResolver(ownNode, 0)
	client.Catalog = catalog.Client{Backend: ownNode, Network: network.ID}
	client.HasConnected = func() bool { return ownNode.GetStatus().Transport.Handshakes > 0 }
	return nil
}

func newCallback(handle func(arguments []js.Value)) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		handle(arguments)
		return nil
	})
}

// serveRequest returns the function that cancels the request. It is released once output has been closed.
func serveRequest(client *browser.Client, requestText string, output js.Value) js.Func {
	ctx, cancel := context.WithCancel(context.Background())
	written := make(chan struct{}, 1)
	onCancel := newCallback(func([]js.Value) { cancel() })
	onWritten := newCallback(func([]js.Value) { written <- struct{}{} })
	send := func(message browser.Message) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		output.Call("write", encodeMessage(message), onWritten)
		select {
		case <-written:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	go func() {
		defer onCancel.Release()
		defer onWritten.Release()
		defer cancel()
		var request browser.Request
		_ = json.Unmarshal([]byte(requestText), &request) // Serve refuses an empty request.
		client.Serve(ctx, request, send)
		output.Call("close")
	}()
	return onCancel
}

var uint8Array = js.Global().Get("Uint8Array")

func encodeMessage(message browser.Message) any {
	if message.Data == nil {
		encoded, _ := json.Marshal(message) // Every field of a message encodes.
		return string(encoded)
	}
	array := uint8Array.New(len(message.Data))
	js.CopyBytesToJS(array, message.Data)
	return array
}

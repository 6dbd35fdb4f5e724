// Package transport carries request/response exchanges over encrypted, congestion-controlled
// sessions on one UDP socket. docs/transport.md has the model and the wire format.
//
// Callbacks, the Handler and Message.Release run one at a time on an endpoint goroutine with no
// transport lock held, and never inside Start, Cancel or Respond. They must not block.
// The exception is a call with OnSegments: that and its OnDone can run at the same time as any other callback.
//
// # Behavior
//
// A short transfer has no later packets that would reveal a loss, so some control packets and the last
// retransmissions of a download are sent twice. Under an upload cap, which counts every IP byte, ACKs, handshakes and
// refusals get at most half. The state of all sessions changes under one mutex. Encryption, decryption, hashing and a
// responder's key exchanges run outside it, on up to 8 cores, except outside Linux and on emulated links.
//
// # Limits
//
//   - Peers choose their timestamps. Two that report congestion can lower the uplink estimate, and one that hides
//     delay can fill the queue until packets are lost.
//   - Behind a router with a queue for each flow, each session has to notice a collapse of the uplink by itself.
//   - A new session takes an existing queue for the path's delay, so a node that is saturated by short flows can keep
//     its router's queue long.
//   - While a node serves only busy readers, it yields to other traffic on its uplink from about 40 ms of queue on,
//     instead of 6.
//   - A node whose peers all have slow downlinks underestimates its uplink until traffic corrects that. Above 1.2
//     Gbit/s, a measurement is only a lower bound.
//
// # Measurements
//
//	go test ./internal/transport -v -sweep -run Sweep   # virtual time; add -seed N, -unmeasured or -controller reno
//	go test ./internal/transport -run '^$' -bench . -cpu 1
//	go test -C bench ./transfer -v -compare             # against quic-go and its BBR fork
package transport

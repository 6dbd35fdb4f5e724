// Package carrierserver accepts carriers for a storage node: WebRTC data channels on its UDP socket, and WebSockets and
// ICE-TCP on its TCP listeners. Their datagrams go to the node's own transport, and nowhere else (docs/networking.md).
//
// It starts up to 512 handshakes a second on each of UDP and TCP, and 64 for one IPv4 address or IPv6 /64. At a limit
// of open carriers, one that has been idle for 10 s yields to a new one.
package carrierserver

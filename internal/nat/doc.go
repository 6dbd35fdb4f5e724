// Package nat makes nodes behind NAT full members: it tests reachability, keeps relays, and relays
// for others.
//
// A small network has no prober that a node has not contacted, so a peer pings from a new socket instead, which some
// NATs let through. A node that is shown reachable only in that way, or through a port forward, asks for a fallback:
// it counts as attached to every node with which it has had contact within fallbackTTL.
package nat

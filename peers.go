package lumen

import (
	"cmp"
	"slices"
	"time"
)

// Peer is an entry of a node's routing table.
type Peer struct {
	// ID and PublicKey are in hexadecimal.
	ID              string `json:"id"`
	PublicKey       string `json:"public_key"`
	Address         string `json:"address"`
	ProtocolVersion int    `json:"protocol_version"`
	AlwaysOn        bool   `json:"always_on"`
	// Live is false for a peer that has stopped answering.
	Live bool `json:"live"`
	// RoundTrip and LastHeard are zero for a peer that the node has never contacted.
	RoundTrip time.Duration `json:"round_trip_ns"`
	LastHeard time.Time     `json:"last_heard,omitzero"`
}

// ListPeers returns the node's routing table, in order of ID.
func (n *Node) ListPeers() []Peer {
	peers := []Peer{}
	for _, p := range n.node.ListPeers() {
		peers = append(peers, Peer{
			ID: p.ID.String(), PublicKey: p.Key.String(), Address: formatAddress(p.Address), ProtocolVersion: p.Version,
			AlwaysOn: p.AlwaysOn, Live: p.Live, RoundTrip: p.RoundTrip, LastHeard: p.LastHeard,
		})
	}
	slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.ID, b.ID) })
	return peers
}

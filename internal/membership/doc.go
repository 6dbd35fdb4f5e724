// Package membership keeps a node in the network: it joins, finds out whether the node is
// reachable, fills the routing table, and rejoins after outages and address changes.
//
// A storage node remembers up to 64 peers in peers.bin, and a client in peers-NETWORK.bin of its peer directory. A
// damaged file is ignored.
//
//	go test ./internal/membership -run Merge -split-nodes 410 -timeout 1h
//	go test ./internal/membership -measure -run MeasureTableSync -v
package membership

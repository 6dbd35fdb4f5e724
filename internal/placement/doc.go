// Package placement decides which nodes should hold a chunk. Writers and readers compute the same
// order, so a reader's first request usually reaches a holder. Only Map has state.
//
// From 256 KiB on, the candidates for primary replicas are the 32 closest primary nodes, and for a smaller chunk the
// always-on nodes among the 20 closest. The replica behind NAT goes to one of the 8 closest such nodes, and any other
// to the 20 closest. A node has one position for each mean capacity of the network, and the positions near a key
// compete in proportion to capacity.
//
//	go test ./internal/placement -v -run MeasureFill -fill-nodes 1000   # disk use, first refusal and predictions while a network fills
//	go test ./internal/placement -v -run Measure -measure               # shares on 20,000 empty nodes, and the loss of parity groups
//	go run -C bench ./durability -filled                                # storage and losses with one primary replica
package placement

// Package repair keeps saved chunks alive without a coordinator or their publisher. Record keepers
// and holders watch a chunk's holders; a holder copies the chunk when replicas are missing, scrubs
// its disk, and hands its chunks off when it drains. docs/maintenance.md describes the protocol.
//
// # Rules
//
// Whoever stores a chunk sends its holders a notice that names them all. A holder without one learns its co-holders
// from the provider records. If the digests of a probe differ, the two nodes compare their lists; the prober then
// starts the repair of what the other has lost, and alerts further co-holders. A repair first asks the co-holders,
// which settles late and false reports cheaply. It brings a chunk to 3 reachable replicas, then to 5, and then to its
// replica count. If all holders are always-on and a third of the 20 closest nodes are not, it adds a replica on one
// of those.
//
// A slow node passes a chunk that it has served more than once to a primary node, if the chunk has fewer than 3
// primary holders. A node whose reserve is in use drops sixth and seventh replicas. A drain hands off a chunk whose
// file cannot be deleted, and then lasts only until the next restart.
//
// # Limits
//
//   - A machine that returns with a new key looks absent if it is behind NAT, has another address, or is in no
//     co-holder's routing table.
//   - A node with n > 1,024 co-holders probes each only every n seconds, so a loss without an alert can wait that
//     long.
//   - On a hard disk, each changed directory can add 90 s to the time in which a listing finds a deleted file.
//   - If all other holders of a chunk run a5fea08, a loss is noticed only if the key is near the holder's ID.
//   - Each node behind NAT counts as a host of its own when a chunk is judged to be concentrated, since its address
//     is not published.
//   - A node needs one other directly reachable node to find targets.
//
// # Measurements
//
//	lumen-lab run scenarios/repair.toml --link-replicas        # time to replace a fifth of the nodes
//	lumen-lab run scenarios/peak-repair.toml --link-replicas   # downloads meanwhile; nodes.absence_timeout=24h turns repair off
//	go test ./internal/repair -v -timeout 2h -measure -run 'MeasureNotice|MeasureWatch|MeasureProbe|MeasureLargeNode'
//	go test ./internal/repair -v -timeout 1h -run SuccessiveMassLosses -mass-losses
//	go test ./internal/repair -v -timeout 2h -run Turnover -turnover   # also with -turnover-table-fill 0.8
package repair

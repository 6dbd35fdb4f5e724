// Package rpc connects the wire messages to the transport: it authenticates peers, dispatches
// requests, routes calls through relays, and feeds liveness into the routing table.
//
// [Throttle] paces repair, scrubbing, rebalancing, drains, and the upkeep of records, routing tables and voters. It
// never delays keepalives to relays, or a voter's join, merge and leave. A task waits before its timeouts start, so
// the throttle causes no timeout or retry. To see its effect:
//
//	taskset -c 0,1 lumen-lab run scenarios/growth.toml --set timing.measure=180s
package rpc

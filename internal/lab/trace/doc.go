// Package trace defines the complete description of a testbed run: nodes, files, timed operations
// and timed faults. Keys and file contents derive from the seed, so every machine that has the
// trace can compute them.
//
// A trace is JSON Lines. Each line has one [Header], [Node], [File], [Operation] or [Fault], under that name in lower
// case. Nodes and files count from 0, operations and faults from 1. Time 0 is the end of the setup. A download after
// a failed upload is skipped.
//
//	{"header": {"format": 1, "name": "example", "seed": 7, "timing": {"settle": 1, "measure": 2}}}
//	{"node": {"id": 0, "role": "storage", "version": 3, "bootstrap": true, "link": {"uplink": "5Mbit"}}}
//	{"file": {"id": 0, "size": "4MiB"}}
//	{"operation": {"id": 1, "kind": "upload", "at": 0.5, "node": 1, "file": 0}}
//	{"fault": {"id": 1, "kind": "pause", "after": 1, "file": 0, "signers": [0, 1, 2, 3], "duration": 5}}
//
// The rates of a [Link] count IP bytes, and its Reorder is the share of packets that arrive 10 ms late. The stalls of
// [DiskStall] are on average 1 s apart. [Pause] needs Linux or macOS.
package trace

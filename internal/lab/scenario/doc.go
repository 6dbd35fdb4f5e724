// Package scenario reads scenario files and expands them into traces. A scenario states
// distributions and shares; its trace, for one seed, lists every node, file, operation and fault.
//
// A scenario file is TOML, with the field names of [Scenario]. Its key extends names a file, or a list of files, to
// merge under it; scenarios/base/archive.toml has the archive's network. Shares are exact, not sampled. Churn and
// overload are in their steady state at time 0. The order of popularity gives the mean download the mean size of the
// distribution, so every seed has the same load.
//
// controls has the fields of node.Controls by their Go names. full_share fills the disks of half of its nodes, and
// the provider tables of the others. The nodes of nat_share have strict NAT. playback has a buffer of 5 s.
package scenario

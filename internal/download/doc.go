// Package download fetches chunks: it finds their holders, schedules range requests across them
// and verifies every block.
//
// docs/reading.md has the model. Each request states the bytes that its download lacks. A download that has been
// delayed states fewer, so that large files do not bear all the delay of a busy network, but the next two chunks of a
// video still come first. lumen get keeps 128 MiB of chunks open, or five round trips' worth if that is more and its
// memory limit allows. It turns to parity once a chunk is predicted to end four round trips after the rest, and the
// overhead budget does not apply to the last 3% of a download of over 8 MiB.
//
// A client saves its capacity in NETWORK-downlink.json of its peer directory, as {"bytes_per_second": N}.
package download

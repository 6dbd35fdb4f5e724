// Package report turns a history into figures, and presents them as JSON, as a table and as a page.
//
// The JSON is a [Report], and a dot in the key of a goal is nesting. A section is absent if the run had no such
// operation, and infinity is written as 1e99. The figures of [Host] need Linux.
//
// Downloads are grouped by size, NAT, version, new reader, first access, label, downlink, and the eighth of the key
// space that had the last chunk. The group after_surge begins 60 s after backlog_end. For each file,
// slowest_holder_search is the longest time to a holder's reply, and slowest_lookup that to a first block, which
// includes the wait behind earlier chunks. A downlink counts as full from 80%. send_ratio_all covers all traffic, and
// adds five times the saved bytes to its denominator.
//
// A result file is the history as JSON Lines in gzip, with the types of package history.
package report

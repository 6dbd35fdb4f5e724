// Package rebuild restores from parity the chunks that have no live replica, without their publisher or an
// operator. The holders of a parity list probe the chunks that it names. One that stays without a replica is
// reconstructed by the node that obtains its lease, and stored with the publisher's original authorization.
// docs/parity.md describes it.
//
// # Limits
//
//   - A list needs one holder of a release that rebuilds. A holder that falsely claims a replica prevents the
//     rebuild.
//   - A revoked publisher's chunk is rebuilt only if one voter has its mark.
//   - A chunk that a takedown withholds is rebuilt if enough of its group is served, or else after the undo.
//   - The authorization of a list, a page or metadata is only in its provider records, for 2 days after its holders
//     withdraw them. After that, and for a member whose metadata is lost too, lumen check --repair needs a publisher
//     key.
package rebuild

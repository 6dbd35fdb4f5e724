// Package takedown keeps the moderators' statements on every node, and says which bytes they block.
// docs/takedown.md has the model, and docs/formats.md the encodings.
//
// A peer record says whether its node knows any statement, so in a network without takedowns a reader waits for
// nothing. A PONG has their digest and size, and a different digest starts an exchange. Nodes descend into the ranges
// of IDs whose digests differ. A reader copies all statements up to 3 MiB, and otherwise asks 3 nodes about the
// chunks that it reads; a moderator then selects by subject. TAKEDOWNS is the exchange with a5fea08: it has no
// selector, and its answer has all of the sender's IDs as known. A statement takes about 275 bytes, and 24 for each
// range.
//
// A holder rejects a GET for any block that is wholly blocked, and a reader never takes that rejection for a
// takedown. A holder that has to rewrite a damaged replica is served withheld blocks for a minute, if the chunk's
// repair is due.
//
// A node keeps its latest statements as a bundle in takedowns.bin. Each further MiB is a sequence of [Signed] in
// takedowns/, in a file that is named by its BLAKE3 hash. A client keeps a bundle in its peer directory.
package takedown

// Package moderation turns paths and names into the byte ranges that nodes withhold: a takedown for the whole
// network, or a denylist for one operator. Package takedown has the signed statements that nodes exchange.
//
// An ambiguous line of a denylist, such as "CID/Track #1", denies every reading until one has matched content. If a
// changed file has an invalid line, its valid lines are added to the previous list. After 2 minutes of a failing
// lookup, a node also accepts handoffs of a line's bytes. In an undo, a name stands for the latest edition in which
// the path is taken down.
package moderation

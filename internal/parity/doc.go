// Package parity protects groups of chunks with a Reed-Solomon code, and defines the chunks that
// describe those groups. It does no I/O. docs/formats.md specifies the code and the formats.
//
// A parity chunk has the size of its group's largest member. A scope, which is a root or a file of at least
// [MinFileSize], that is smaller than that has parity only for the chunks of up to a quarter of its size. Parity is
// in no receipt bundle.
//
// The rewritten directory pages of an update get as many parity chunks as the base's best group, and the update fails
// if it cannot save them. Its new content gets at least [MinParityCount], even beyond the budget.
//
// A chunk that a takedown withholds counts as lost for the rest of its group, so new groups are saved without it. An
// upload with such a chunk saves that group's parity twice, which can exceed the budget; the first protects the chunk
// after an undo. A pack that is withheld in part can get a group of its own, which keeps its other files readable but
// cannot restore the pack.
package parity

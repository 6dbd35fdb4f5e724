package lumen

import (
	"context"
	"log/slog"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/moderation"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// ErrBlocked means that a moderator has taken the content down, or that it is on a [Denylist].
var ErrBlocked = takedown.ErrBlocked

// IssueModerator is like [IssuePublisher], for a key that may also sign takedowns.
func IssueModerator(network *Network, root RootKey, name string) (*Publisher, error) {
	return identity.IssueModerator(network, root, name)
}

// TakedownPlan is what a takedown of its CID and Path covers. PathBase64 is set if Path is not UTF-8.
//
//   - The embedded [FileSample] has the files. Size is the number of distinct bytes, in RangeCount chunks or parts of chunks.
//   - HashedCount small files that share a chunk are also covered by the hash of their content, so that they cannot be
//     uploaded again. UnhashedCount are not. The method AllowCopies removes those hashes from the plan.
//   - IsInForce means that the same CID and Path are taken down already.
//   - StatementSize is the most that the takedown uses of FreeSize, the bytes that remain for the network's takedowns.
//   - ParityError is set by [Client.TakeDown] if other files lost parity that it could not replace, or may have,
//     because [Client.FindAffectedEntries] did not compare every entry. [Client.UndoTakedown] sets it likewise for
//     the files that it restores.
type TakedownPlan = moderation.TakedownPlan

// FileSample has the FileCount of some files, and the Paths of the first 20. PathsBase64 has those that are not UTF-8.
type FileSample = moderation.FileSample

// TakedownImpact is the result of [Client.FindAffectedEntries].
//
//   - Uploader and UploaderKey have authorized the root chunk, which need not be in the catalog. They are empty if unknown.
//   - Published has the entries of the plan's own CID.
//   - SharingFiles are in the plan's own CID but outside its path, and have some of its bytes. LikelyCopies are as in [AffectedEntry].
//   - Sharing has up to 1,000 entries of other CIDs with some of the same bytes, which SharingCount counts, or with likely copies.
//   - ComparedCount entries of other CIDs were read, and UnreadableCount could not be.
type TakedownImpact = moderation.TakedownImpact

// AffectedEntry embeds a [CatalogEntry], and the [FileSample] of its files that have bytes of a takedown. Its
// LikelyCopies have the name and size of a covered file, but other chunks, and so stay readable.
type AffectedEntry = moderation.AffectedEntry

// PlanTakedown describes the takedown of a file, or of every file of a directory. It changes nothing, except that it
// repairs a root manifest that the denylists of all its holders withhold. It reads the small files, to hash them.
func (c *Client) PlanTakedown(ctx context.Context, cid CID, contentPath string) (*TakedownPlan, error) {
	return c.newModerationClient().PlanTakedown(ctx, cid, contentPath)
}

// FindAffectedEntries reads the manifests of every catalog entry. With an error, such as the end of
// ctx, it returns what it has found so far. It extends plan to the empty files at its path in other editions of its CID's names.
func (c *Client) FindAffectedEntries(ctx context.Context, plan *TakedownPlan) (TakedownImpact, error) {
	return c.newModerationClient().FindAffectedEntries(ctx, plan)
}

// CheckModerator returns an error that wraps [ErrRefused] unless moderator may sign takedowns,
// according to the network file.
func (c *Client) CheckModerator(moderator *Publisher) error {
	return c.newModerationClient().CheckModerator(moderator)
}

// TakeDown stops nodes, gateways and clients from serving the bytes of plan. It deletes nothing.
// Files that share parity with those bytes get new parity: those of plan's CID, and of the entries that
// [Client.FindAffectedEntries] has found or that were published after it.
func (c *Client) TakeDown(ctx context.Context, plan *TakedownPlan, moderator *Publisher) error {
	return c.newModerationClient().TakeDown(ctx, plan, moderator)
}

// UndoTakedown cancels the takedowns of plan's CID and Path, by any moderator. The error wraps
// [ErrNotFound] if there is none. In both cases, the files get new parity if they share it with another
// takedown, so a repetition completes an undo that was interrupted.
func (c *Client) UndoTakedown(ctx context.Context, plan *TakedownPlan, moderator *Publisher) error {
	return c.newModerationClient().UndoTakedown(ctx, plan, moderator)
}

// ReplaceParityAfterRevocation follows [Client.PublishRevocations], which voids the takedowns and undos of revoked
// moderators. It gives new parity to the catalog's files that share theirs with a remaining takedown. Only then does it need publisher.
func (c *Client) ReplaceParityAfterRevocation(ctx context.Context, publisher *Publisher) error {
	return c.newModerationClient().ReplaceParityAfterRevocation(ctx, publisher)
}

// Denylist is content that one operator does not serve. Its file has one [Reference] on each line, and
// # starts a comment line. A name stands for all of its editions. Changes of the file apply within seconds.
// Its Close method stops following the file. What the list has denied then stays denied.
type Denylist = moderation.Denylist

// OpenDenylist reads the file at path, and looks up its content in the background until Close.
// logger, which may be nil, receives the lines that cannot be looked up, and invalid changes.
func (c *Client) OpenDenylist(path string, logger *slog.Logger) (*Denylist, error) {
	return c.newModerationClient().OpenDenylist(path, logger)
}

// SetDenylist makes the node refuse to serve the files of denylist to other nodes and readers. It serves
// their manifests, without which no other process could apply the same line. Call it directly after [StartNode].
func (n *Node) SetDenylist(denylist *Denylist) {
	moderation.ApplyDenylist(n.node, denylist)
}

func (c *Client) newModerationClient() *moderation.Client {
	return &moderation.Client{
		Backend: c.backend, Network: c.network, Resolver: c.resolver, Memory: c.memory,
		Catalog: c.getCatalog(), ListCatalog: c.ListCatalog, Checker: c.newChecker(), Timeout: c.timeout,
	}
}

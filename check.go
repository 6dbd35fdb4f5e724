package lumen

import (
	"context"

	"github.com/lumen-archive/lumen/internal/audit"
)

const (
	// DefaultMinReplicas allows for the two replicas of each chunk that are on home nodes, which are often offline.
	DefaultMinReplicas = audit.DefaultMinReplicas
	// MaxListedFilesAtRisk bounds the FilesAtRisk of a [CatalogCheck].
	MaxListedFilesAtRisk = audit.MaxListedFilesAtRisk
)

// ErrLost means that content is destroyed: no replica is left, no holder is merely offline, and parity cannot replace it.
// Only checks return it. Reads of such content end with [ErrTimeout].
var ErrLost = audit.ErrLost

// CheckOptions configures [Client.Check]. The zero value checks a whole CID and changes nothing.
//
//   - Path limits the check to a slash-separated path below a directory's CID.
//   - Repair asks holders to copy each chunk that is short or concentrated, and restores from parity each
//     that has no live replica. It needs no publisher key.
//   - Publisher lets Repair add parity to content whose own is absent, incomplete or weakened by a takedown,
//     which downloads that content. An open network needs none.
//   - OnChunk receives each chunk's final [ChunkHealth], and OnParityChunk that of each other chunk that
//     the content's parity consists of or covers. No two calls overlap.
//   - OnFile receives the [FileHealth] of each file that is not empty and each unreadable entry, after all chunks.
type CheckOptions = audit.CheckOptions

// FileHealth has a file's Path below the CID, the keys of its LostChunks, which have no live replica, and
// its Margin: the number of further chunks that parity can replace, whichever they are. Margin is 0 for a
// file without parity, and negative for one that is unreadable. IsLost means that it would stay so even if
// every offline holder returned. IsBlocked replaces that if the missing bytes are taken down.
type FileHealth = audit.FileHealth

// ChunkHealth is the state of the replicas of the chunk Key.
//
//   - LiveReplicas is the number of its Holders that proved that they have it. The method IsShort reports
//     whether that is below [ReplicaCount].
//   - IsConcentrated means that it has enough live replicas, but on fewer than 3 hosts or subnets, although
//     the network has more.
//   - IsRepaired means that it was short or concentrated before this check, and no longer is.
//   - IsRestored means that it had no live replica, and was reconstructed from parity.
//   - IsLost means that no intact replica is left, and that no holder is merely offline.
//   - Err says why it could not be repaired.
type ChunkHealth = audit.ChunkHealth

// Holder is a node that has signed for a chunk. Its NodeID is in hexadecimal, and its Status is "verified",
// "unverified", "busy", "unreachable", "damaged" or "missing".
type Holder = audit.Holder

// CheckResult summarizes a check.
//
//   - Of ChunkCount chunks, ShortCount have fewer than [ReplicaCount] live replicas, UnavailableCount of those
//     have none, and ConcentratedCount are concentrated. MinLiveReplicas is the lowest count of any chunk.
//   - UnverifiedCount is the part of UnavailableCount that has an "unverified" holder. The margins assume that
//     such a chunk is intact, so they are upper bounds unless this is 0.
//   - LostCount is the part of UnavailableCount that is lost.
//   - RestoredCount is the part of RepairedCount that was reconstructed from parity.
//   - Of FileCount files, UnreadableFileCount are unreadable, LostFileCount of those lost and BlockedFileCount
//     taken down. MinMargin is the lowest margin.
//   - HasWeakenedParity means that a takedown has weakened parity that a repair with a publisher key would replace.
//   - ParityChunkCount and ShortParityCount cover the chunks of OnParityChunk, which no other field counts.
//   - AddedParitySize is the number of bytes that were saved as parity, and ParityErr says why some were not.
type CheckResult = audit.CheckResult

// Check has every holder of every chunk of cid, manifests included, read its replica and return a random
// block, which must match the chunk's key. The replica of an outdated holder counts as unverified.
// Chunks that are short are counted in the result, and are no error.
// A root manifest that cannot be fetched is one, because all other chunks are unknown: [ErrLost] or [ErrTimeout].
// So is a chunk that cannot be checked, as when the local node stops.
func (c *Client) Check(ctx context.Context, cid CID, options CheckOptions) (CheckResult, error) {
	return c.newChecker().Check(ctx, cid, options)
}

// CatalogCheckOptions configures [Client.CheckCatalog]. A resumed check needs the same ones.
//
//   - Filter is a [CatalogFilter], and Part a [CatalogPart].
//   - TemporaryDirectory has the record of the checked chunks, at about 100 bytes each. Empty is [os.TempDir].
//   - MinReplicas is the number of live replicas below which a chunk puts its files at risk. Zero is [DefaultMinReplicas].
//   - Repair and Publisher are as in [CheckOptions].
//   - OnProgress, if set, is called after each change of the check, which it may read. Its error ends the check.
type CatalogCheckOptions = audit.CatalogCheckOptions

// CatalogCheck is the progress and the result of [Client.CheckCatalog]. The zero value starts a check,
// and one that was saved as JSON resumes it.
//
//   - It embeds [CatalogTotals], lists the FilesAtRisk, and IsComplete at the end.
//   - IncompleteShards are the Shards of its [CatalogIncompleteError].
//   - The entries that Cursor stands for have been checked, and so have those in Checked.
type CatalogCheck = audit.CatalogCheck

// CatalogTotals counts what a check has covered. Content that several entries share counts for each.
//
//   - It has the EntryCount, FileCount, AtRiskCount, UnreadableCount, LostCount, RepairedCount and AddedParitySize.
//   - UncheckedEntryCount entries were skipped by a watch, and WeakenedParityCount have weakened parity.
//   - BlockedEntryCount entries were left out because they are taken down as a whole.
//   - UnavailableEntryCount entries are stored only by their voters, since their own chunks have no live replica.
//   - ChunkCounts has the number of chunks with 0 to 4, and with 5 or more, live replicas. LostChunkCount of the first are lost.
//   - ParityErrorCount entries had a ParityErr, and ParityError is the first, with its CID.
type CatalogTotals = audit.CatalogTotals

// FileAtRisk is a file of the [CatalogEntry] that it embeds.
//
//   - An empty Path is the entry's own chunk or file, or the manifests of its tree. PathBase64 is set if Path is not UTF-8.
//   - LiveReplicas is the lowest count of any of its chunks.
//   - IsUnreadable means that it has lost more chunks than its parity can replace, and IsLost is as in [FileHealth].
type FileAtRisk = audit.FileAtRisk

// CheckCatalog runs [Client.Check] on every entry that is not void and that check does not cover yet, and adds the results to it.
// A chunk that several entries share is read once.
// If the voters of some shards do not answer, it checks the others and returns a [*CatalogIncompleteError].
func (c *Client) CheckCatalog(ctx context.Context, check *CatalogCheck, options CatalogCheckOptions) error {
	return c.newChecker().CheckCatalog(ctx, check, options)
}

// CatalogPart is part Number, from 1, of Count parts that together have each entry once, so that Count machines can
// share a check. All editions of a name are in the same part. The zero value is the whole catalog.
type CatalogPart = audit.CatalogPart

// CatalogWatchOptions configures [Client.WatchCatalog]. It embeds [CatalogCheckOptions].
//
//   - Interval is the time between the starts of two passes. Zero selects ten times the duration of the pass, at most 24 hours.
//   - OnPass, if set, is called when the check is complete, with the result of [Client.CheckCatalog]. Its error ends the watch.
//   - OnRetry, if set, receives each retryable error that has interrupted a pass, which then resumes.
type CatalogWatchOptions = audit.CatalogWatchOptions

// WatchCatalog completes check as [Client.CheckCatalog] does, resets it, and repeats that until ctx ends or [IsRetryable]
// is false for an error. An entry whose check times out twice counts as unchecked.
func (c *Client) WatchCatalog(ctx context.Context, check *CatalogCheck, options CatalogWatchOptions) error {
	return c.newChecker().WatchCatalog(ctx, check, options, IsRetryable)
}

func (c *Client) newChecker() *audit.Checker {
	return &audit.Checker{Backend: c.backend, Network: c.network, Resolver: c.resolver, Memory: c.memory, Catalog: c.getCatalog(), Timeout: c.timeout}
}

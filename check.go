package lumen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// A check costs a lookup and a block from every holder, and mostly waits for the unresponsive ones. A
// repair also copies the chunk.
const maxConcurrentChecks, maxConcurrentRepairs = 64, 16

// CheckOptions configures [Client.Check].
type CheckOptions struct {
	// Path limits the check to a slash-separated path below a directory's CID.
	Path string
	// Repair asks holders to copy each chunk that is short or concentrated, and restores from parity each
	// that has no live replica. It needs no publisher key.
	Repair bool
	// Publisher lets Repair add parity to content whose own is absent, incomplete or weakened by a takedown,
	// which downloads that content. An open network needs none.
	Publisher *Publisher
	// OnChunk, if set, receives each chunk's final state, and OnParityChunk that of each other chunk that
	// the content's parity consists of or covers. No two calls overlap.
	OnChunk, OnParityChunk func(ChunkHealth)
	// OnFile, if set, receives each file that is not empty and each unreadable entry, after all chunks.
	OnFile func(FileHealth)
}

// FileHealth has a file's Path below the CID, the keys of its LostChunks, which have no live replica, and
// its Margin: the number of further chunks that parity can replace, whichever they are. Margin is 0 for a
// file without parity, and negative for one that is unreadable.
type FileHealth = files.FileHealth

// ChunkHealth is the state of one chunk's replicas.
type ChunkHealth struct {
	Key ChunkKey
	// LiveReplicas is the number of holders that proved that they have the chunk.
	LiveReplicas int
	Holders      []Holder
	// IsConcentrated means that the chunk has enough live replicas, but on fewer than 3 hosts or
	// subnets, although the network has more.
	IsConcentrated bool
	// IsRepaired means that the chunk was short or concentrated before this check, and no longer is.
	IsRepaired bool
	// IsRestored means that the chunk had no live replica, and was reconstructed from parity.
	IsRestored bool
	// Err says why the chunk could not be repaired.
	Err error

	// size is the chunk's size according to a verified holder, or 0.
	size                 int
	hasDenylistedReplica bool
	servedBlocks         []int
}

// IsShort reports whether fewer than [ReplicaCount] holders proved that they have the chunk.
func (h ChunkHealth) IsShort() bool { return h.LiveReplicas < ReplicaCount }

func (h ChunkHealth) hasHolder(statuses ...repair.HolderStatus) bool {
	return slices.ContainsFunc(h.Holders, func(holder Holder) bool { return slices.Contains(statuses, repair.HolderStatus(holder.Status)) })
}

// Holder is a node that has signed for a chunk.
type Holder struct {
	// NodeID is in hexadecimal.
	NodeID string `json:"node_id"`
	// Status is "verified", "unverified", "busy", "unreachable", "damaged" or "missing".
	Status string `json:"status"`
}

// CheckResult summarizes a check.
type CheckResult struct {
	ChunkCount int `json:"chunk_count"`
	// ShortCount is the number of chunks with fewer than ReplicaCount live replicas, and
	// UnavailableCount the number of those that have none.
	ShortCount       int `json:"short_count"`
	UnavailableCount int `json:"unavailable_count"`
	RepairedCount    int `json:"repaired_count"`
	// UnverifiedCount is the part of UnavailableCount that has an "unverified" holder. Such a chunk is not known
	// to be lost or intact. The margins assume that it is intact, so they are upper bounds unless this is 0.
	UnverifiedCount int `json:"unverified_count"`
	// ConcentratedCount is the number of chunks for which [ChunkHealth.IsConcentrated] is true.
	ConcentratedCount int `json:"concentrated_count"`
	// MinLiveReplicas is the lowest count of any chunk.
	MinLiveReplicas int `json:"min_live_replicas"`
	// RestoredCount is the part of RepairedCount that was reconstructed from parity.
	RestoredCount int `json:"restored_count"`

	// FileCount is the number of entries of [CheckOptions.OnFile], and MinMargin their lowest margin.
	FileCount           int `json:"file_count"`
	MinMargin           int `json:"min_margin"`
	UnreadableFileCount int `json:"unreadable_file_count"`
	// The chunks of [CheckOptions.OnParityChunk] are counted only here.
	ParityChunkCount int `json:"parity_chunk_count"`
	ShortParityCount int `json:"short_parity_count"`
	// AddedParitySize is the number of bytes that were saved as parity, and ParityErr says why some were not.
	AddedParitySize int64 `json:"added_parity_size"`
	ParityErr       error `json:"-"`
}

// Check has every holder of every chunk of cid, manifests included, read its replica and return a random
// block, which must match the chunk's key. From a holder of an earlier release it downloads every block.
// Chunks that are short are counted in the result, and are no error.
// A root manifest that cannot be fetched is one, because all other chunks are unknown, and so is
// a chunk that cannot be checked, as when the local node stops.
func (c *Client) Check(ctx context.Context, cid CID, options CheckOptions) (CheckResult, error) {
	// Stat distinguishes content that does not exist from content without replicas.
	item, err := c.resolver.StatPastLostPages(ctx, cid, options.Path)
	if options.Repair && c.repairDenylistedRoot(ctx, cid, err) {
		item, err = c.resolver.StatPastLostPages(ctx, cid, options.Path)
	}
	if err != nil {
		return CheckResult{}, err
	}
	return c.checkItem(ctx, item, options)
}

// isDenylistedRoot reports whether denylists explain statErr. Stat reads a file that is a single chunk, and
// holders of the second release also withhold the root manifest of a tree.
func (c *Client) isDenylistedRoot(ctx context.Context, cid CID, statErr error) bool {
	if !errors.Is(statErr, ErrTimeout) {
		return false
	}
	health, err := c.backend.CheckChunk(ctx, cid.Key)
	return err == nil && health.HasDenylistedReplica
}

// repairDenylistedRoot reports whether cid was such a chunk, and a repair has given it a served replica.
func (c *Client) repairDenylistedRoot(ctx context.Context, cid CID, statErr error) bool {
	if !c.isDenylistedRoot(ctx, cid, statErr) {
		return false
	}
	health, err := c.checkChunk(ctx, cid.Key, true)
	return err == nil && health.LiveReplicas > 0
}

func (c *Client) checkItem(ctx context.Context, item files.Item, options CheckOptions) (CheckResult, error) {
	k := &checker{client: c, options: options}
	audit := files.AuditOptions{CheckChunk: k.checkChunk, Concurrency: maxConcurrentChecks, OnFile: k.recordFile, OnParityAdded: k.recordAddedParity}
	if options.Repair {
		audit.Concurrency = maxConcurrentRepairs
		audit.Upload = files.PutOptions{Publisher: options.Publisher, Network: c.network.ID, Memory: c.memory}
		audit.Saver = k.getParitySaver()
	}
	err := c.resolver.Audit(ctx, item, audit)
	return k.result, err
}

// checker collects the result of one call of Check.
type checker struct {
	client  *Client
	options CheckOptions
	mutex   sync.Mutex // Guards result, and serializes the callbacks in options.
	result  CheckResult
}

// getParitySaver returns nil if the caller may not upload.
func (k *checker) getParitySaver() files.Saver {
	err := k.client.checkPublisher(k.options.Publisher)
	if err == nil {
		return k.client.backend
	}
	if k.options.Publisher != nil {
		k.result.ParityErr = err
	}
	return nil
}

func (k *checker) checkChunk(ctx context.Context, audited files.AuditedChunk) (files.ChunkState, error) {
	health, err := k.client.checkChunk(ctx, audited.Key, k.options.Repair)
	if err != nil {
		return files.ChunkState{}, cmp.Or(context.Cause(ctx), err)
	}
	if k.options.Repair && !health.hasHolder(repair.Verified, repair.Unverified) && !health.hasDenylistedReplica {
		health = k.restoreChunk(ctx, audited, health)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	report := k.options.OnChunk
	if audited.IsParity {
		report = k.options.OnParityChunk
		k.result.addParity(health)
	} else {
		k.result.add(health)
	}
	if report != nil {
		report(health)
	}
	// The audit must not fetch an unverified replica: the first release deletes one when a read meets damage.
	return files.ChunkState{
		IsAvailable: health.hasHolder(repair.Verified, repair.Unverified), Size: health.size,
		HasUnprovedReplica: health.hasHolder(repair.Damaged, repair.Busy), ServedBlocks: health.servedBlocks,
	}, nil
}

func (k *checker) restoreChunk(ctx context.Context, audited files.AuditedChunk, lost ChunkHealth) ChunkHealth {
	saved, err := k.rebuildAndSave(ctx, audited)
	if err != nil {
		lost.Err = fmt.Errorf("restore from parity: %w", err)
		return lost
	}
	health := ChunkHealth{Key: lost.Key, LiveReplicas: len(saved.Receipts), IsRepaired: true, IsRestored: true}
	for _, receipt := range saved.Receipts {
		health.Holders = append(health.Holders, Holder{NodeID: receipt.Signer.ID().String(), Status: string(repair.Verified)})
	}
	return health
}

// rebuildAndSave prefers the authorization of the original publisher, which parity or the provider records have kept.
func (k *checker) rebuildAndSave(ctx context.Context, audited files.AuditedChunk) (SavedChunk, error) {
	data, authorization, err := audited.Rebuild(ctx)
	if err != nil {
		return SavedChunk{}, err
	}
	if authorization == nil && k.options.Publisher == nil && !k.client.network.Open {
		// The parity metadata is lost too. After an error, the save reports that a key is required.
		authorization, _ = k.client.backend.FindRecordedAuthorization(ctx, audited.Key)
	}
	// Only the nodes know whether a key is revoked: the network file may be older than the revocation.
	saved, err := k.client.backend.SaveAuthorizedChunk(ctx, data, authorization)
	if errors.Is(err, ErrRefused) && k.options.Publisher != nil {
		saved, err = k.client.backend.SaveChunk(ctx, data, k.options.Publisher)
	}
	if errors.Is(err, ErrRefused) && authorization != nil {
		return k.client.backend.RestoreChunk(ctx, data, authorization)
	}
	return saved, err
}

func (k *checker) recordAddedParity(savedBytes int64, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.result.AddedParitySize += savedBytes
	k.result.ParityErr = cmp.Or(k.result.ParityErr, err)
}

func (k *checker) recordFile(health FileHealth) {
	if k.result.FileCount == 0 || health.Margin < k.result.MinMargin {
		k.result.MinMargin = health.Margin
	}
	k.result.FileCount += 1 + health.UnnamedCount
	if health.Margin < 0 {
		k.result.UnreadableFileCount += 1 + health.UnnamedCount
	}
	if k.options.OnFile != nil {
		k.options.OnFile(health)
	}
}

// checkChunk fails if the chunk's health is unknown.
func (c *Client) checkChunk(ctx context.Context, key ChunkKey, repairs bool) (ChunkHealth, error) {
	check := c.backend.CheckChunk
	if repairs {
		check = c.backend.RepairChunk
	}
	state, firstErr := check(ctx, key)
	if firstErr != nil {
		// This gives the state after a failed repair, and keeps one failed lookup from ending a long check.
		var err error
		if state, err = c.retryCheck(ctx, key); err != nil {
			return ChunkHealth{}, err
		}
	}
	health := ChunkHealth{
		Key: key, LiveReplicas: state.CountHolders(repair.Verified), size: state.Size,
		hasDenylistedReplica: state.HasDenylistedReplica, servedBlocks: state.ServedBlocks,
		IsConcentrated: state.IsConcentrated, IsRepaired: state.WasShort && state.IsHealthy(),
	}
	if repairs && !state.IsHealthy() {
		health.Err = firstErr
	}
	for _, holder := range state.Holders {
		health.Holders = append(health.Holders, Holder{NodeID: holder.ID.String(), Status: string(holder.Status)})
	}
	return health, nil
}

// retryCheck checks key at least once, and repeats that after each ErrTimeout until the client's timeout.
// That excludes the first attempt, which can have waited for the download cap or transferred replicas.
func (c *Client) retryCheck(ctx context.Context, key ChunkKey) (repair.Health, error) {
	deadline := time.Now().Add(cmp.Or(c.timeout, download.DefaultTimeout))
	for {
		health, err := c.backend.CheckChunk(ctx, key)
		if !errors.Is(err, ErrTimeout) || time.Now().After(deadline) {
			return health, err
		}
		if !rpc.Sleep(ctx, time.Second) {
			return health, context.Cause(ctx)
		}
	}
}

func (r *CheckResult) add(health ChunkHealth) {
	r.ChunkCount++
	if r.ChunkCount == 1 || health.LiveReplicas < r.MinLiveReplicas {
		r.MinLiveReplicas = health.LiveReplicas
	}
	if health.IsShort() {
		r.ShortCount++
	}
	if health.LiveReplicas == 0 {
		r.UnavailableCount++
		if health.hasHolder(repair.Unverified) {
			r.UnverifiedCount++
		}
	}
	if health.IsConcentrated {
		r.ConcentratedCount++
	}
	if health.IsRestored {
		r.RestoredCount++
	}
	if health.IsRepaired {
		r.RepairedCount++
	}
}

func (r *CheckResult) addParity(health ChunkHealth) {
	r.ParityChunkCount++
	if health.IsShort() {
		r.ShortParityCount++
	}
}

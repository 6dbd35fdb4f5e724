package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/upload"
)

// A check costs a lookup and a block from every holder, and mostly waits for the unresponsive ones. A
// repair also copies the chunk.
const maxConcurrentChecks, maxConcurrentRepairs = 64, 16

// CheckOptions configures [Checker.Check].
type CheckOptions struct {
	// Path limits the check to a slash-separated path below a directory's CID.
	Path string
	// Repair asks holders to copy each chunk that is short or concentrated, and restores from parity each
	// that has no live replica. It needs no publisher key.
	Repair bool
	// Publisher lets Repair add parity to content whose own is absent, incomplete or weakened by a takedown,
	// which downloads that content. An open network needs none.
	Publisher *identity.Publisher
	// OnChunk, if set, receives each chunk's final state, and OnParityChunk that of each other chunk that
	// the content's parity consists of or covers. No two calls overlap.
	OnChunk, OnParityChunk func(ChunkHealth)
	// OnFile, if set, receives each file that is not empty and each unreadable entry, after all chunks.
	OnFile func(FileHealth)
}

// ChunkHealth is the state of one chunk's replicas.
type ChunkHealth struct {
	Key chunk.Key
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
	// IsLost means that no intact replica is left, and that no holder is merely offline. Parity may still replace the chunk.
	IsLost bool
	// Err says why the chunk could not be repaired.
	Err error

	// size is the chunk's size according to a verified holder, or 0.
	size                 int
	hasDenylistedReplica bool
	servedBlocks         []int
	isManifest           bool
}

// IsShort reports whether fewer than placement.ReplicaCount holders proved that they have the chunk.
func (h ChunkHealth) IsShort() bool { return h.LiveReplicas < placement.ReplicaCount }

// isAvailable includes unverified replicas, which the audit must not fetch: the first release deletes one when a read meets damage.
func (h ChunkHealth) isAvailable() bool { return h.LiveReplicas > 0 || h.hasHolder(repair.Unverified) }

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
	// LostCount is the part of UnavailableCount for which [ChunkHealth.IsLost] is true.
	LostCount int `json:"lost_count"`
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
	// LostFileCount is the part of UnreadableFileCount for which [FileHealth.IsLost] is true.
	LostFileCount int `json:"lost_file_count"`
	// BlockedFileCount is the part of UnreadableFileCount for which [FileHealth.IsBlocked] is true.
	BlockedFileCount int `json:"blocked_file_count,omitempty"`
	// HasWeakenedParity means that a takedown has weakened parity that a repair with a publisher key would replace.
	HasWeakenedParity bool `json:"weakened_parity,omitempty"`
	// The chunks of [CheckOptions.OnParityChunk] are counted only here.
	ParityChunkCount int `json:"parity_chunk_count"`
	ShortParityCount int `json:"short_parity_count"`
	// AddedParitySize is the number of bytes that were saved as parity, and ParityErr says why some were not.
	AddedParitySize int64 `json:"added_parity_size"`
	ParityErr       error `json:"-"`
}

// Check implements lumen.Client.Check.
func (c *Checker) Check(ctx context.Context, cid manifest.CID, options CheckOptions) (CheckResult, error) {
	// Stat distinguishes content that does not exist from content without replicas.
	item, err := c.statUnlessLost(ctx, cid, options.Path)
	if options.Repair && c.RepairDenylistedRoot(ctx, cid, err) {
		item, err = c.Resolver.StatPastLostPages(ctx, cid, options.Path)
	}
	if errors.Is(err, download.ErrTimeout) && c.isPathLost(ctx, cid, options.Path) {
		return CheckResult{}, fmt.Errorf("%w: no replica or parity of %s is left", ErrLost, manifest.QuoteName(path.Join(cid.String(), options.Path)))
	}
	if err != nil {
		return CheckResult{}, err
	}
	return c.checkItem(ctx, item, options)
}

// IsDenylistedRoot reports whether denylists explain statErr. Stat reads a file that is a single chunk, and
// holders of the second release also withhold the root manifest of a tree.
func (c *Checker) IsDenylistedRoot(ctx context.Context, cid manifest.CID, statErr error) bool {
	if !errors.Is(statErr, download.ErrTimeout) {
		return false
	}
	health, err := c.Backend.CheckChunk(ctx, cid.Key)
	return err == nil && health.HasDenylistedReplica
}

// RepairDenylistedRoot reports whether cid was such a chunk, and a repair has given it a served replica.
func (c *Checker) RepairDenylistedRoot(ctx context.Context, cid manifest.CID, statErr error) bool {
	if !c.IsDenylistedRoot(ctx, cid, statErr) {
		return false
	}
	health, err := c.CheckChunk(ctx, cid.Key, true)
	return err == nil && health.LiveReplicas > 0
}

func (c *Checker) checkItem(ctx context.Context, item files.Item, options CheckOptions) (CheckResult, error) {
	k := &contentCheck{checker: c, options: options}
	auditOptions := Options{
		CheckChunk: k.checkChunk, Concurrency: maxConcurrentChecks,
		OnFile: k.recordFile, OnParityAdded: k.recordAddedParity, OnWeakenedParity: k.recordWeakenedParity,
	}
	if options.Repair {
		auditOptions.Concurrency = maxConcurrentRepairs
		auditOptions.Upload = ingest.PutOptions{Publisher: options.Publisher, Network: c.Network.ID, Memory: c.Memory}
		auditOptions.Saver = k.getParitySaver()
	}
	err := Run(ctx, c.Resolver, item, auditOptions)
	return k.result, err
}

// contentCheck collects the result of one call of Check.
type contentCheck struct {
	checker *Checker
	options CheckOptions
	mutex   sync.Mutex // Guards result, and serializes the callbacks in options.
	result  CheckResult
}

// getParitySaver returns nil if the caller may not upload.
func (k *contentCheck) getParitySaver() ingest.Saver {
	err := upload.CheckPublisher(k.checker.Network, k.options.Publisher)
	if err == nil {
		return k.checker.Backend
	}
	if k.options.Publisher != nil {
		k.result.ParityErr = err
	}
	return nil
}

func (k *contentCheck) checkChunk(ctx context.Context, audited AuditedChunk) (ChunkState, error) {
	health, err := k.checker.memo.checkOnce(audited.Key, func() (ChunkHealth, error) {
		health, err := k.checker.CheckChunk(ctx, audited.Key, k.options.Repair)
		if err == nil && k.options.Repair && !health.isAvailable() && !health.hasDenylistedReplica {
			health = k.restoreChunk(ctx, audited, health)
		}
		return health, err
	})
	if err != nil {
		return ChunkState{}, cmp.Or(context.Cause(ctx), err)
	}
	health.isManifest = audited.IsManifest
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
	return ChunkState{
		IsAvailable: health.isAvailable(), Size: health.size, IsLost: health.IsLost, LiveReplicas: health.LiveReplicas,
		HasUnprovedReplica: health.hasHolder(repair.Damaged, repair.Busy), ServedBlocks: health.servedBlocks,
	}, nil
}

func (k *contentCheck) restoreChunk(ctx context.Context, audited AuditedChunk, lost ChunkHealth) ChunkHealth {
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
func (k *contentCheck) rebuildAndSave(ctx context.Context, audited AuditedChunk) (upload.Result, error) {
	data, authorization, err := audited.Rebuild(ctx)
	if err != nil {
		return upload.Result{}, err
	}
	if authorization == nil && k.options.Publisher == nil && !k.checker.Network.Open {
		// The parity metadata is lost too. After an error, the save reports that a key is required.
		authorization, _ = k.checker.Backend.FindRecordedAuthorization(ctx, audited.Key)
	}
	return k.checker.saveAgain(ctx, data, authorization, k.options.Publisher)
}

// saveAgain saves a lost chunk with its original authorization, or else with publisher. Either may be nil.
func (c *Checker) saveAgain(ctx context.Context, data []byte, authorization identity.Authorization, publisher *identity.Publisher) (upload.Result, error) {
	// Only the nodes know whether a key is revoked: the network file may be older than the revocation.
	saved, err := c.Backend.SaveAuthorizedChunk(ctx, data, authorization)
	if errors.Is(err, upload.ErrRefused) && publisher != nil {
		saved, err = c.Backend.SaveChunk(ctx, data, publisher)
	}
	if errors.Is(err, upload.ErrRefused) && authorization != nil {
		return c.Backend.RestoreChunk(ctx, data, authorization)
	}
	return saved, err
}

func (k *contentCheck) recordAddedParity(savedBytes int64, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.result.AddedParitySize += savedBytes
	k.result.ParityErr = cmp.Or(k.result.ParityErr, err)
}

func (k *contentCheck) recordWeakenedParity() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.result.HasWeakenedParity = true
}

func (k *contentCheck) recordFile(health FileHealth) {
	if k.result.FileCount == 0 || health.Margin < k.result.MinMargin {
		k.result.MinMargin = health.Margin
	}
	k.result.FileCount += 1 + health.UnnamedCount
	if health.Margin < 0 {
		k.result.UnreadableFileCount += 1 + health.UnnamedCount
	}
	if health.IsBlocked && health.Margin < 0 {
		k.result.BlockedFileCount++
	}
	if health.IsLost {
		k.result.LostFileCount += 1 + health.UnnamedCount
	}
	if k.options.OnFile != nil {
		k.options.OnFile(health)
	}
}

// CheckChunk fails if the chunk's health is unknown.
func (c *Checker) CheckChunk(ctx context.Context, key chunk.Key, repairs bool) (ChunkHealth, error) {
	check := c.Backend.CheckChunk
	if repairs {
		check = c.Backend.RepairChunk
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
		IsConcentrated: state.IsConcentrated, IsRepaired: state.WasShort && state.IsHealthy(), IsLost: state.IsLost,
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
func (c *Checker) retryCheck(ctx context.Context, key chunk.Key) (repair.Health, error) {
	deadline := time.Now().Add(cmp.Or(c.Timeout, download.DefaultTimeout))
	for {
		health, err := c.Backend.CheckChunk(ctx, key)
		if !errors.Is(err, download.ErrTimeout) || time.Now().After(deadline) {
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
	if health.IsLost {
		r.LostCount++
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

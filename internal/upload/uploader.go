// Package upload saves chunks: it places replicas, checks their receipts, and announces them to
// the nodes closest to the key.
package upload

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// retryTimeout is how long a write is retried without getting any further.
	retryTimeout = 30 * time.Second
)

// Result is the evidence that a chunk is saved.
type Result struct {
	Key      chunk.Key
	Size     int
	Receipts []identity.Receipt
}

// Controls replace a mechanism, for control runs and comparisons. The zero value is the product.
type Controls struct {
	// DisableSpillover stops at the 20 closest nodes, however full they are.
	DisableSpillover bool
	// DisableForwarding makes the writer send all five copies, as in version 1.
	DisableForwarding bool
}

// Uploader is safe for concurrent use.
type Uploader struct {
	// AddOwnRecords, if set before the first Save, syncs receipts to the writer's provider table.
	AddOwnRecords func(identity.Authorization, []identity.Receipt)

	endpoint *rpc.Endpoint
	finder   *lookup.Finder
	router   *lookup.Router
	controls Controls
	admitted *semaphore.Weighted
	sending  *semaphore.Weighted
	lookups  *semaphore.Weighted
	// bodyCount is the number of bodies that share the uplink.
	bodyCount atomic.Int64
	// bodyRate is in bytes per second. toleratedAckGap is the longest ACK gap of the STOREs that have succeeded.
	bodyRate        maxFilter[int64]
	toleratedAckGap maxFilter[time.Duration]

	recentSaves *lru.Cache[chunk.Key, recentSave]

	groupMutex sync.Mutex
	group      placement.Group
}

// NewUploader returns an uploader that sends through endpoint.
func NewUploader(endpoint *rpc.Endpoint, finder *lookup.Finder, controls Controls) *Uploader {
	recentSaves, _ := lru.New[chunk.Key, recentSave](maxRecentSaves) // Only a size below 1 is an error.
	return &Uploader{
		endpoint: endpoint, finder: finder, router: lookup.NewRouter(finder), controls: controls, admitted: semaphore.NewWeighted(int64(admissionBudget)),
		sending: semaphore.NewWeighted(int64(sendingBudget)), lookups: semaphore.NewWeighted(maxConcurrentLookups), recentSaves: recentSaves,
	}
}

// Job describes the replicas that a chunk should have.
type Job struct {
	Key  chunk.Key
	Size int
	// Data is nil if the caller cannot read the chunk, so that only existing holders can sign.
	Data          []byte
	Authorization identity.Authorization
	Goal          placement.Goal
	// Holders is what the caller knows. Unless Goal counts them, the Unknown ones are asked for a
	// fresh receipt, as are the other holders that the lookup finds.
	Holders []placement.Holder
	// IsRepair marks copies of a chunk that is already saved, for which nobody waits.
	IsRepair bool
	// YieldsReserve keeps all but the urgent copies of a repair out of the nodes' repair reserves.
	YieldsReserve bool
	// IsUnsaved keeps all of them out, because they complete an upload that has failed.
	IsUnsaved bool
	// ReplicaCount, if set, is that of wire.Store.
	ReplicaCount int
	// Serving, if set, excludes the nodes whose denylists violate it.
	Serving *wire.ServingCondition
	// WaitUntilReady, if set, is called between the first lookup and the first copy. Its error ends the job.
	WaitUntilReady func() error
	// PrefersFastNodes places the copies on the nodes that answer first, where readers do not predict them, and uses
	// a relay only as a last resort.
	PrefersFastNodes bool
	// OnReceipts, if set, is called by Save between the last receipt and the announcement.
	OnReceipts func()
}

func (j *Job) getClass() transport.Class {
	if j.IsRepair {
		return transport.ClassRepair
	}
	return transport.ClassUpload
}

// Save is Replicate that also announces the receipts. job must have no verified holder. It succeeds without the
// replicas of job.Goal beyond the fifth.
func (u *Uploader) Save(ctx context.Context, job Job) (Result, error) {
	write, err := u.runJob(ctx, job)
	if err != nil && len(write.receipts) < placement.ReplicaCount {
		return Result{}, err
	}
	write.notifySigners()
	write.rememberSigners()
	if job.OnReceipts != nil {
		job.OnReceipts()
	}
	a := u.newAnnouncement(job.Authorization, write.receipts)
	if err := u.runAnnouncement(ctx, a, write.neighborhood); err != nil {
		return Result{}, err
	}
	a.recordInOwnTable(ctx)
	return Result{Key: job.Key, Size: job.Size, Receipts: write.receipts}, nil
}

// Replication is the outcome of Replicate.
type Replication struct {
	// Receipts are new, and each from a different node other than this one.
	Receipts []identity.Receipt
	write    *write
}

// Replicate reaches job.Goal. With an error, it returns the receipts that it did obtain.
func (u *Uploader) Replicate(ctx context.Context, job Job) (Replication, error) {
	write, err := u.runJob(ctx, job)
	return Replication{write.receipts, write}, err
}

// Announce returns once readers can find the signers of r.Receipts, which must not be empty.
func (r Replication) Announce(ctx context.Context) error {
	return r.write.uploader.announceReceipts(ctx, r.write.job.Authorization, r.Receipts, r.write.neighborhood)
}

// runJob returns the final state of the write, also with an error.
func (u *Uploader) runJob(ctx context.Context, job Job) (*write, error) {
	w := &write{uploader: u, job: job, nonce: identity.GenerateNonce(), denials: make(map[identity.NodeID]bool)}
	share := u.computeShare(len(job.Data), admissionBudget/2)
	if err := u.admitted.Acquire(ctx, share); err != nil {
		return w, context.Cause(ctx)
	}
	w.releaseAdmission = sync.OnceFunc(func() { u.admitted.Release(share) })
	if job.WaitUntilReady != nil {
		// A failed lookup leaves the neighborhood empty, and is retried.
		w.neighborhood, _ = u.findHolders(ctx, &job)
		w.releaseAdmission()
		if err := job.WaitUntilReady(); err != nil {
			return w, err
		}
	}
	return w, w.placeReplicas(ctx)
}

// getRetryDelay backs off with the time already spent. Jitter keeps concurrent writes apart.
func getRetryDelay(elapsed time.Duration) time.Duration {
	delay := min(50*time.Millisecond+elapsed/4, 2*time.Second)
	return delay/2 + rand.N(delay)
}

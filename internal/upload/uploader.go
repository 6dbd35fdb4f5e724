// Package upload saves chunks: it places replicas, checks their receipts, and announces them to
// the nodes closest to the key.
package upload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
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
	endpoint *rpc.Endpoint
	finder   *lookup.Finder
	controls Controls
	admitted *semaphore.Weighted
	sending  *semaphore.Weighted
	lookups  *semaphore.Weighted
}

// NewUploader returns an uploader that sends through endpoint.
func NewUploader(endpoint *rpc.Endpoint, finder *lookup.Finder, controls Controls) *Uploader {
	return &Uploader{
		endpoint: endpoint, finder: finder, controls: controls, admitted: semaphore.NewWeighted(int64(admissionBudget)),
		sending: semaphore.NewWeighted(int64(sendingBudget)), lookups: semaphore.NewWeighted(maxConcurrentLookups),
	}
}

// Job describes replicas to create.
type Job struct {
	Key           chunk.Key
	Data          []byte
	Authorization identity.Authorization
	// Count is the number of receipts to obtain, each from a different node other than this one.
	Count int
	// Exclude, if set, is true for nodes that must not be asked.
	Exclude func(identity.NodeID) bool
	Class   transport.Class
	// WaitUntilReady, if set, is called between the first lookup and the first copy. Its error ends the job.
	WaitUntilReady func() error
}

// SaveChunk stores data on 5 other nodes, and returns once a write quorum has their records.
// waitUntilReady is that of Job.
func (u *Uploader) SaveChunk(ctx context.Context, data []byte, authorize func(chunk.Key) identity.Authorization, waitUntilReady func() error) (Result, error) {
	if len(data) > chunk.MaxSize {
		return Result{}, fmt.Errorf("chunk of %d bytes exceeds the limit of %d", len(data), chunk.MaxSize)
	}
	key := chunk.Sum(data)
	receipts, err := u.Replicate(ctx, Job{
		Key: key, Data: data, Authorization: authorize(key),
		Count: placement.ReplicaCount, Class: transport.ClassUpload, WaitUntilReady: waitUntilReady,
	})
	if err != nil {
		return Result{}, err
	}
	return Result{Key: key, Size: len(data), Receipts: receipts}, nil
}

// Replicate obtains job.Count receipts and announces them. With an error, it returns the receipts
// that it did obtain, which may not have been announced.
func (u *Uploader) Replicate(ctx context.Context, job Job) ([]identity.Receipt, error) {
	share := u.computeShare(len(job.Data), admissionBudget/2)
	if err := u.admitted.Acquire(ctx, share); err != nil {
		return nil, context.Cause(ctx)
	}
	write := &write{uploader: u, job: job, nonce: identity.GenerateNonce(), releaseAdmission: sync.OnceFunc(func() { u.admitted.Release(share) })}
	if job.WaitUntilReady != nil {
		// A failed lookup leaves the neighborhood empty, and is retried.
		write.neighborhood, _ = u.findClosest(ctx, job.Key, routing.NeighborhoodSize, false)
		write.releaseAdmission()
		if err := job.WaitUntilReady(); err != nil {
			return nil, err
		}
	}
	if err := write.placeReplicas(ctx); err != nil {
		return write.receipts, err
	}
	return write.receipts, u.announceReceipts(ctx, job.Authorization, write.receipts, write.neighborhood)
}

// Announce has a write quorum persist receipts, which all name one chunk.
func (u *Uploader) Announce(ctx context.Context, authorization identity.Authorization, receipts []identity.Receipt) error {
	return u.announceReceipts(ctx, authorization, receipts, lookup.Neighborhood{})
}

// getRetryDelay backs off with the time already spent. Jitter keeps concurrent writes apart.
func getRetryDelay(elapsed time.Duration) time.Duration {
	delay := min(50*time.Millisecond+elapsed/4, 2*time.Second)
	return delay/2 + rand.N(delay)
}

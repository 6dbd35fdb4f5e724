// Package upload saves chunks: it places replicas, checks their receipts, and announces them to
// the nodes closest to the key.
package upload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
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
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// retryTimeout is how long a write is retried without getting any further.
	retryTimeout = 30 * time.Second
	// sendingBudget bounds the uplink time of the bodies that are sent together. More would not
	// raise throughput, and would make them all finish, and be forwarded, late and at once.
	sendingBudget = 1500 * time.Millisecond
	// admissionBudget bounds the uplink time of the chunks that are being looked up or sent. It
	// covers a slow lookup. An earlier lookup would give stale targets, and delay the first chunk's.
	admissionBudget = 4 * time.Second
	// maxSendingChunks bounds the large bodies on a fast uplink.
	maxSendingChunks = 5
	// listTimeout covers a round trip on an existing session, and one loss.
	listTimeout = time.Second
	// maxConcurrentLookups bounds the burst of requests when many chunks start together.
	maxConcurrentLookups = 8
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
	return write.receipts, u.announce(ctx, job.Authorization, write.receipts, write.neighborhood)
}

// Announce has a write quorum persist receipts, which all name one chunk.
func (u *Uploader) Announce(ctx context.Context, authorization identity.Authorization, receipts []identity.Receipt) error {
	return u.announce(ctx, authorization, receipts, lookup.Neighborhood{})
}

func (u *Uploader) findClosest(ctx context.Context, key chunk.Key, width int, isRetry bool) (lookup.Neighborhood, error) {
	if err := u.lookups.Acquire(ctx, 1); err != nil {
		return lookup.Neighborhood{}, err
	}
	defer u.lookups.Release(1)
	if isRetry {
		return u.finder.RetryClosest(ctx, identity.NodeID(key), width)
	}
	return u.finder.FindClosest(ctx, identity.NodeID(key), width)
}

// listFarther returns the nodes that follow the 20 closest, in one request at most. A lookup would
// dial each of them, and a client behind NAT may dial only as many nodes as the 20 closest take.
func (u *Uploader) listFarther(ctx context.Context, key chunk.Key, closest []wire.Contact) []wire.Contact {
	target, edge := identity.NodeID(key), closest[routing.NeighborhoodSize-1]
	if table := u.endpoint.Table; table.Covers(target) {
		return table.FindClosest(routing.Query{Target: target, After: &edge.ID, Count: routing.NeighborhoodSize})
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	var peers wire.Peers
	if u.endpoint.Call(ctx, edge, &wire.FindNode{Target: target, After: &edge.ID}, &peers) != nil {
		return nil
	}
	return slices.DeleteFunc(peers.Contacts, func(contact wire.Contact) bool { return !contact.Address.IsValid() || contact.ID == u.endpoint.Self.ID })
}

// canWiden reports whether a lookup of the given width may have left out nodes that could be used.
func (u *Uploader) canWiden(neighborhood lookup.Neighborhood, width int) bool {
	return !u.controls.DisableSpillover && width < lookup.MaxWidth && len(neighborhood.Closest) >= width
}

// getRetryDelay backs off with the time already spent. Jitter keeps concurrent writes apart.
func getRetryDelay(elapsed time.Duration) time.Duration {
	delay := min(50*time.Millisecond+elapsed/4, 2*time.Second)
	return delay/2 + rand.N(delay)
}

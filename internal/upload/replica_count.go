package upload

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxRecentSaves exceeds the large chunks that concurrent uploads save before their parity groups close.
	maxRecentSaves = 1024
	// minInformedCount holders suffice, since each passes the replica count on with its copies.
	minInformedCount = 3
	// raiseTimeout covers a loss and a slow disk.
	raiseTimeout = 3 * time.Second
)

// recentSave is what RaiseReplicaCount needs to reach the signers of an upload without a lookup.
type recentSave struct {
	authorization identity.Authorization
	signers       []wire.Contact
}

func (w *write) rememberSigners() {
	if !w.job.IsRepair && w.job.Size >= placement.MinLargeChunkSize {
		w.uploader.recentSaves.Add(w.job.Key, recentSave{w.job.Authorization, w.signers})
	}
}

// RaiseReplicaCount asks the signers of a large chunk that u has just saved to keep count replicas of it. They make
// the copies later. A writer learns that a chunk has too little parity only at the end of its input, so STORE
// cannot say so at first. The chunk is saved in any case, so a failure is not reported.
func (u *Uploader) RaiseReplicaCount(ctx context.Context, key chunk.Key, count int) {
	saved, _ := u.recentSaves.Get(key)
	request := &wire.Store{Key: key, Authorization: saved.authorization, ReplicaCount: uint8(count)}
	results := make(chan error, len(saved.signers))
	for _, signer := range saved.signers {
		go func() {
			// The slower signers get the request also after this method has returned.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), raiseTimeout)
			defer cancel()
			_, err := retryWhileBusy(ctx, func() (identity.Receipt, error) {
				return identity.Receipt{}, u.endpoint.Call(ctx, signer, request, new(wire.Receipt))
			})
			results <- err
		}()
	}
	for pendingCount, informedCount := len(saved.signers), 0; pendingCount > 0 && informedCount < minInformedCount; pendingCount-- {
		select {
		case err := <-results:
			if err == nil {
				informedCount++
			}
		case <-ctx.Done():
			return
		}
	}
}

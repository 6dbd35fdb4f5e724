package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxStalledAttempts is the number of consecutive attempts without progress after which a holder is Busy.
	maxStalledAttempts = 3
	// targetRangeDuration sizes each range from the rate of the previous one, far below proofTimeout on any link.
	targetRangeDuration = 2 * time.Second
	maxTransferQueues   = 4096
)

// transferQueue serializes the transfers from one holder, which would reject concurrent ones as busy.
type transferQueue struct {
	lock *semaphore.Weighted
	// progressTime is when a range last arrived, and timeoutTime when a request was last unanswered.
	progressTime, timeoutTime atomic.Pointer[time.Time]
}

func (s *Service) getTransferQueue(id identity.NodeID) *transferQueue {
	queue := &transferQueue{lock: semaphore.NewWeighted(1)}
	if known, isKnown, _ := s.transferQueues.PeekOrAdd(id, queue); isKnown {
		return known
	}
	return queue
}

func isSetAfter(eventTime *atomic.Pointer[time.Time], startTime time.Time) bool {
	loaded := eventTime.Load()
	return loaded != nil && loaded.After(startTime)
}

// chunkVerifier surveys a chunk for a user. A holder of an earlier release does not state whether it has read its
// replica, so that replica is transferred, once for all surveys of one chunkVerifier.
type chunkVerifier struct {
	*Service
	transfers map[identity.NodeID]*replicaTransfer
}

func (s *Service) newChunkVerifier() *chunkVerifier {
	return &chunkVerifier{Service: s, transfers: make(map[identity.NodeID]*replicaTransfer)}
}

// verifyHolders is a surveyFunc. After an interrupted transfer it repeats the survey, which finds another
// route, and distinguishes a failure of the holder from one of a relay or of this node's link.
func (c *chunkVerifier) verifyHolders(ctx context.Context, key chunk.Key) (*survey, error) {
	for {
		startTime := time.Now()
		v, err := c.sampleHolders(ctx, key)
		if err != nil {
			return nil, err
		}
		isFinal := c.transferSafely(ctx, v, startTime)
		// False lists of co-holders could name new nodes in every survey.
		if isFinal || ctx.Err() != nil || len(c.transfers) > maxSurveyedHolders {
			return v, context.Cause(ctx)
		}
	}
}

// transferSafely reports whether every status is final. The first release deletes a replica when a read meets damage,
// and with it blocks that no other holder may have. Its replicas are therefore transferred only after one replica has
// proved intact, and one of them can supply that proof only while 5 remain. The others stay Unverified.
func (c *chunkVerifier) transferSafely(ctx context.Context, v *survey, startTime time.Time) (isFinal bool) {
	var immediate, deferred []*surveyedHolder
	for index, holder := range v.holders {
		switch {
		case !c.needsTransfer(holder, startTime):
		case holder.isFirstRelease:
			deferred = append(deferred, &v.holders[index])
		default:
			immediate = append(immediate, &v.holders[index])
		}
	}
	isFinal = c.transferReplicas(ctx, v.key, immediate)
	hasIntactReplica := slices.ContainsFunc(v.holders, func(holder surveyedHolder) bool { return holder.status == Verified && !holder.isFirstRelease })
	for !hasIntactReplica && len(deferred) >= placement.ReplicaCount {
		isFinal = c.transferReplicas(ctx, v.key, deferred[:1]) && isFinal
		hasIntactReplica, deferred = deferred[0].status == Verified, deferred[1:]
	}
	return (!hasIntactReplica || c.transferReplicas(ctx, v.key, deferred)) && isFinal
}

func (c *chunkVerifier) transferReplicas(ctx context.Context, key chunk.Key, holders []*surveyedHolder) (isFinal bool) {
	var attempts sync.WaitGroup
	var needsRetry atomic.Bool
	for _, holder := range holders {
		transfer := c.transfers[holder.contact.ID]
		if transfer == nil {
			transfer = &replicaTransfer{Service: c.Service, key: key, size: holder.unconfirmedSize}
			c.transfers[holder.contact.ID] = transfer
		}
		attempts.Go(func() {
			if !transfer.updateHolder(ctx, holder) {
				needsRetry.Store(true)
			}
		})
	}
	attempts.Wait()
	return !needsRetry.Load()
}

// needsTransfer includes a Busy holder whose transfer has begun, or that has served this node's other transfers
// during the survey that began at startTime.
func (c *chunkVerifier) needsTransfer(holder surveyedHolder, startTime time.Time) bool {
	switch {
	case holder.unconfirmedSize == 0:
		return false
	case holder.status == Unverified:
		return true
	case holder.status == Busy:
		return c.transfers[holder.contact.ID] != nil || isSetAfter(&c.getTransferQueue(holder.contact.ID).progressTime, startTime)
	}
	return false
}

// replicaTransfer verifies and discards the blocks of one holder's replica, whose size is that holder's claim.
type replicaTransfer struct {
	*Service
	key    chunk.Key
	size   int
	hashes []byte
	// nextBlock is the index of the first block that is neither verified nor taken down.
	nextBlock           int
	stalledAttemptCount int
	// hasSkippedBlocks means that a takedown withholds some blocks, and that no receipt covers them yet.
	hasSkippedBlocks bool
}

func (t *replicaTransfer) isComplete() bool { return t.nextBlock >= chunk.CountBlocks(t.size) }

// updateHolder resumes the transfer, sets the status of holder, and reports whether that status is final.
func (t *replicaTransfer) updateHolder(ctx context.Context, holder *surveyedHolder) (isFinal bool) {
	firstBlock := t.nextBlock
	result := t.readRemainingBlocks(ctx, *holder)
	holder.status, holder.size = result.status, t.size
	if result.status == Verified && t.hasSkippedBlocks {
		holder.status = t.requestReceipt(ctx, holder.contact)
	}
	holder.isWithheld = holder.isWithheld || result.isWithheld
	isStalled := result.status == Busy || result.status == Unreachable && !result.isWithheld
	isRelayedDenial := result.hasDenied && holder.contact.Via != nil
	if !isStalled && !isRelayedDenial {
		holder.hasDenied = result.hasDenied
		return true
	}
	holder.status = Busy
	if t.stalledAttemptCount++; t.nextBlock > firstBlock {
		t.stalledAttemptCount = 0
	}
	return t.stalledAttemptCount >= maxStalledAttempts
}

func (t *replicaTransfer) readRemainingBlocks(ctx context.Context, holder surveyedHolder) examination {
	if t.isComplete() {
		return examination{status: Verified}
	}
	queue, enqueueTime := t.getTransferQueue(holder.contact.ID), time.Now()
	if queue.lock.Acquire(ctx, 1) != nil {
		return examination{status: Busy}
	}
	defer queue.lock.Release(1)
	// The transfers that are queued for a failed holder must not each wait for a timeout in sequence.
	if isSetAfter(&queue.timeoutTime, enqueueTime) {
		if isSetAfter(&queue.progressTime, enqueueTime) {
			t.stalledAttemptCount = 0
		}
		return examination{status: Busy}
	}
	for blockCount := 1; !t.isComplete(); {
		startTime, firstBlock := time.Now(), t.nextBlock
		switch result := t.readRange(ctx, holder.contact, blockCount); {
		case result.status != Verified:
			if result.hasTimedOut && ctx.Err() == nil {
				queue.timeoutTime.Store(new(time.Now()))
			}
			return result
		case !result.isWithheld:
			queue.progressTime.Store(new(time.Now()))
			targetCount := time.Duration(t.nextBlock-firstBlock) * targetRangeDuration / max(time.Since(startTime), time.Millisecond)
			blockCount = max(min(int(targetCount), 4*blockCount, wire.MaxRangeBlocks), 1)
		case blockCount > 1:
			blockCount = 1 // The range can begin with blocks that the holder serves.
		case !t.isNextBlockTakenDown():
			return examination{status: Unreachable, isWithheld: true} // The holder's denylist withholds it.
		default:
			t.skipWithheldBlocks()
		}
	}
	return examination{status: Verified}
}

// requestReceipt covers withheld blocks. The second release answers a query without a read if it is overloaded, but
// signs for a STORE without a body only after it has verified its whole replica.
func (t *replicaTransfer) requestReceipt(ctx context.Context, route wire.Contact) HolderStatus {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	var data wire.Data
	// A holder sends its authorization only with a body, and a chunk of one block has no hashes.
	_, err := t.callWhileBusy(ctx, route, &wire.Get{Key: t.key, Authorization: true, Hashes: true}, &data, chunk.GetHashesSize(t.size))
	if err == nil && data.Authorization == nil {
		data.Authorization, err = t.FindRecordedAuthorization(ctx, t.key)
	}
	if err == nil {
		_, err = t.callWhileBusy(ctx, route, &wire.Store{Key: t.key, Authorization: data.Authorization, IsRepair: true}, new(wire.Receipt), 0)
	}
	if err != nil {
		return Unverified
	}
	t.hasSkippedBlocks = false
	return Verified
}

// skipWithheldBlocks advances nextBlock past a rejected block, and the following ones that are taken down.
func (t *replicaTransfer) skipWithheldBlocks() {
	t.hasSkippedBlocks = true
	t.nextBlock++
	for !t.isComplete() && t.isNextBlockTakenDown() {
		t.nextBlock++
	}
}

func (t *replicaTransfer) isNextBlockTakenDown() bool {
	start := t.nextBlock * chunk.BlockSize
	return t.IsBlockTakenDown(t.key, start, min(start+chunk.BlockSize, t.size))
}

// readRange requests blockCount blocks from nextBlock, and advances that past those that match the key.
func (t *replicaTransfer) readRange(ctx context.Context, route wire.Contact, blockCount int) examination {
	request := &wire.Get{Key: t.key, FirstBlock: uint16(t.nextBlock), BlockCount: uint16(blockCount), Hashes: t.hashes == nil}
	blockBytes, hashBytes := request.GetBodyLayout(t.size)
	t.Endpoint.Transport.DownloadCap.Wait(ctx, blockBytes+hashBytes)
	result, body := t.requestBlocks(ctx, route, request, blockBytes+hashBytes)
	if result.status != Verified || result.isWithheld {
		return result
	}
	// A holder under load shortens the range.
	if blockBytes = len(body) - hashBytes; blockBytes <= 0 {
		return examination{status: Missing}
	}
	if hashBytes > 0 {
		if !chunk.VerifyHashes(t.key, body[blockBytes:]) {
			return examination{status: Missing}
		}
		t.hashes = slices.Clone(body[blockBytes:])
	}
	for block := range slices.Chunk(body[:blockBytes], chunk.BlockSize) {
		if !chunk.VerifyBlock(t.key, t.hashes, t.nextBlock, block) {
			return examination{status: Missing}
		}
		t.nextBlock++
	}
	return result
}

package takedown

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// After its first session, a node's reads wait up to firstDigestTimeout for a peer's digest. If that differs
	// from its own, they need the statements, for which one call of GetBlocked waits up to statementTimeout.
	firstDigestTimeout = 2 * time.Second
	statementTimeout   = time.Second
	exchangeTimeout    = time.Minute
	// maxBehindTime is how long a running node reads on while most peers have other statements. With two
	// pollIntervals, it is below a minute.
	maxBehindTime = 30 * time.Second
	// maxInspectedPeers exceeds the number of peers that a client remembers.
	maxInspectedPeers = 256
)

var (
	// ErrOutdated means that peers have statements that this node has not received yet.
	ErrOutdated = errors.New("the network's takedowns have not arrived yet")
	// ErrArriving is ErrOutdated while their transfer makes progress.
	ErrArriving = fmt.Errorf("%w, and are being received", ErrOutdated)
	// ErrKeysRequired means that the takedowns are too many for GetBlocked to return them all.
	ErrKeysRequired = errors.New("the network's takedowns are too many to list; upgrade this program")
)

// Config holds the parameters of NewService.
type Config struct {
	Network    *identity.Network
	Endpoint   *rpc.Endpoint
	Finder     *lookup.Finder
	Authorizer *identity.Authorizer
	// MergeRevocations adds a peer's revocations to Authorizer, and reports whether the peer answered.
	MergeRevocations func(context.Context, wire.Contact) bool
	// FindRecipients returns the nodes that confirm new statements.
	FindRecipients func(context.Context) (lookup.Recipients, error)
	Files          Files
	// SizeLimit bounds the set. It is between MaxWholeSize and MaxSetSize.
	SizeLimit int
	// IsStorageNode makes the node answer peers, and pass new statements on.
	IsStorageNode bool
	Logger        *slog.Logger
}

// Service is a node's copy of the statements. It is safe for concurrent use.
type Service struct {
	Config
	certificates *identity.Authorizer
	set          *set
	storage      *storage
	lookups      *lookupCache
	// getDenylist returns what the node's operator does not serve.
	getDenylist       atomic.Pointer[func() Ranges]
	isDenylistPending atomic.Pointer[func() bool]
	// getDenylistBounds returns supersets of the denylist lines that a takedown keeps from being looked up.
	getDenylistBounds atomic.Pointer[func() []Ranges]

	startTime time.Time
	// contactTime is when the node was first seen to have a session, or nil.
	contactTime atomic.Pointer[time.Time]
	// synced is closed once the node has had the statements of a peer.
	synced     chan struct{}
	markSynced func()
	// ready is closed once the node is synced, or has used lookups.
	ready     chan struct{}
	markReady func()
	// hasOutdatedPeer means that the node has met a peer that says nothing about the network's takedowns.
	hasOutdatedPeer atomic.Bool
	peerSizes       peerSizes
	// isBehind means that a peer may have other statements, and hasRecentDigest that a digest was seen since the last poll.
	isBehind, hasRecentDigest atomic.Bool
	peerDigests               peerDigests
	// progressTime is when statements last arrived. cappedCount counts the exchanges that wait for the download cap.
	progressTime atomic.Pointer[time.Time]
	cappedCount  atomic.Int32
	// pulledPeers has the IDs of the peers that workers pull from.
	pulledPeers     sync.Map
	confirmations   singleflight.Group
	hasExtendedCall atomic.Bool
	cappedPullSlot  chan struct{}

	gate           *rpc.Gate
	differingPeers chan differingPeer
	needsSpread    chan struct{}
	needsPoll      chan struct{}
	writer         *disk.StateWriter[summary]
}

// NewService loads the stored statements, and registers the handler of a storage node.
func NewService(config Config) *Service {
	s := &Service{
		Config: config, certificates: identity.NewCertificateVerifier(config.Network), startTime: time.Now(), synced: make(chan struct{}), ready: make(chan struct{}),
		gate: rpc.NewGate(4*maxBundleSize, 2*maxBundleSize), differingPeers: make(chan differingPeer, 1),
		needsSpread: make(chan struct{}, 1), needsPoll: make(chan struct{}, 1), cappedPullSlot: make(chan struct{}, 1),
	}
	s.markReady = sync.OnceFunc(func() { close(s.ready) })
	s.markSynced = sync.OnceFunc(func() {
		close(s.synced)
		s.markReady()
	})
	s.set = newSet(min(max(config.SizeLimit, MaxWholeSize), MaxSetSize), config.Authorizer.GetRevocationSet())
	s.storage = &storage{Files: config.Files, set: s.set}
	s.lookups = newLookupCache()
	if err := s.storage.load(s.certificates); err != nil {
		s.Logger.Warn("ignoring stored takedowns; peers will supply them", "error", err)
	}
	s.writer = disk.NewStateWriter(s.getSummary, func(*summary) error { return s.storage.save() })
	s.advertiseTakedowns()
	if config.IsStorageNode {
		rpc.Handle(config.Endpoint, s.handleTakedowns)
		rpc.Handle(config.Endpoint, s.handleQuery)
	}
	return s
}

// getSummary first applies any new revocations.
func (s *Service) getSummary() *summary {
	if s.set.applyRevocations(s.Authorizer.GetRevocationSet) {
		s.writer.NotifyChange()
	}
	return s.set.getSummary()
}

func (s *Service) mergeStatements(offered []Signed) error {
	previousCount := s.getSummary().recordCount
	if len(offered) > 0 && s.set.getUnsealedSize() > MaxWholeSize {
		return ErrTooLarge // While the disk fails, statements stay in memory.
	}
	err := s.set.merge(offered, s.certificates)
	if s.getSummary().recordCount > previousCount {
		s.advertiseTakedowns()
		s.writer.NotifyChange()
		rpc.Signal(s.needsSpread)
	}
	return err
}

// advertiseTakedowns changes the node's record only once, because every change spreads to all routing tables.
func (s *Service) advertiseTakedowns() {
	if s.IsStorageNode && (s.set.getSummary().digest != 0 || s.lacksCapacity()) {
		s.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.HasTakedowns = true })
	}
}

// compareHandshakes counts as a digest if neither this node nor its peers know a takedown.
func (s *Service) compareHandshakes() {
	hasCurrentPeer := false
	for _, peer := range s.Endpoint.Table.SampleContacts(maxInspectedPeers, routing.Peer.IsLive) {
		session, hasSession := s.Endpoint.FindSession(peer.Key)
		if !hasSession {
			continue
		}
		s.contactTime.CompareAndSwap(nil, new(time.Now()))
		if rpc.IsOutdated(session) {
			s.hasOutdatedPeer.Store(true)
			continue
		}
		if rpc.GetRecord(session).HasTakedowns {
			s.markBehind()
		}
		hasCurrentPeer = true
	}
	// A peer without takedowns may know the revocation that voids this node's.
	if hasCurrentPeer && s.getSummary().digest != 0 {
		s.markBehind()
	}
	if hasCurrentPeer && !s.isBehind.Load() {
		s.hasRecentDigest.Store(true)
		s.markSynced()
	}
}

func (s *Service) markBehind() {
	s.isBehind.Store(true)
	rpc.Signal(s.needsPoll)
}

func (s *Service) markSyncedUnlessBehind() {
	if !s.peerDigests.isBehindFor(0) {
		s.markSynced()
	}
}

// GetDigest changes with the node's own set.
func (s *Service) GetDigest() uint64 { return s.getSummary().digest }

// DescribeSet returns pong with the digest and the size of the set, if this node offers it to peers. s may be nil.
func (s *Service) DescribeSet(pong wire.Pong) wire.Pong {
	if s != nil && s.IsStorageNode && !s.lacksCapacity() {
		current := s.getSummary()
		pong.TakedownDigest = new(current.digest)
		pong.TakedownSize = new(uint64(current.size))
	}
	return pong
}

// lacksCapacity reports whether most peers have a set that this node does not copy.
func (s *Service) lacksCapacity() bool {
	if s.IsStorageNode {
		return s.peerSizes.getMedian() > uint64(s.set.sizeLimit)
	}
	return s.peerSizes.getMedian() > maxSmallSize
}

// hasAllStatements reports whether the node may conclude from its set that a chunk is not blocked.
func (s *Service) hasAllStatements() bool {
	return s.isSynced() && !s.peerDigests.isBehindFor(maxBehindTime)
}

// usesLookups reports whether the node asks peers about each chunk, instead of waiting for a large set.
func (s *Service) usesLookups() bool {
	return s.lacksCapacity() || s.peerSizes.getMedian() > maxSmallSize && !s.hasAllStatements()
}

// GetBlocked returns the bytes that readers must refuse: those of the chunks named keys, and possibly others.
// Without keys, it returns those of all chunks, or ErrKeysRequired. It waits briefly for what it lacks, and then
// returns ErrOutdated rather than an incomplete result. A lookup goes on after ctx ends.
func (s *Service) GetBlocked(ctx context.Context, keys ...chunk.Key) (Ranges, error) {
	mayBeIncomplete := !s.waitUntilReady(ctx, firstDigestTimeout) && (s.isBehind.Load() || s.hasOutdatedPeer.Load())
	if mayBeIncomplete {
		select {
		case <-s.ready:
		case <-time.After(statementTimeout):
		case <-ctx.Done():
		}
	}
	usesLookups := s.usesLookups()
	isIncomplete := !s.isSynced() && (s.isBehind.Load() || s.hasOutdatedPeer.Load()) || s.peerDigests.isBehindFor(maxBehindTime)
	switch {
	case isIncomplete && !usesLookups:
		return nil, s.explainDelay(ctx)
	case !usesLookups && s.getSummary().size <= MaxWholeSize:
		return s.set.listBlocked(), context.Cause(ctx)
	case len(keys) == 0:
		return nil, ErrKeysRequired
	}
	hashes := make([]Hash, len(keys))
	for index, key := range keys {
		hashes[index] = hashChunkKey(key)
	}
	if !usesLookups {
		return s.set.findBlocked(hashes...), context.Cause(ctx)
	}
	blocked, isKnown := s.lookups.waitForRanges(ctx, hashes, statementTimeout)
	if !isKnown {
		return nil, s.explainDelay(ctx)
	}
	return blocked, nil
}

// isPulling reports whether statements have arrived recently, or their transfer waits for the download cap.
func (s *Service) isPulling() bool {
	progressTime := s.progressTime.Load()
	return s.cappedCount.Load() > 0 || progressTime != nil && time.Since(*progressTime) < 2*statementTimeout
}

// explainDelay returns the error of a reader that lacks statements.
func (s *Service) explainDelay(ctx context.Context) error {
	if s.isPulling() {
		return cmp.Or(context.Cause(ctx), ErrArriving)
	}
	if s.hasOutdatedPeer.Load() && !s.isBehind.Load() {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("%w: only nodes of an outdated release have answered", ErrOutdated))
	}
	return cmp.Or(context.Cause(ctx), ErrOutdated)
}

// LacksStatements reports whether most peers have other statements, which GetBlocked tolerates for maxBehindTime.
func (s *Service) LacksStatements() bool { return s.peerDigests.isBehindFor(0) }

func (s *Service) isSynced() bool { return isClosed(s.synced) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (s *Service) waitUntilReady(ctx context.Context, timeout time.Duration) bool {
	if isClosed(s.ready) {
		return true
	}
	s.compareHandshakes()
	select {
	case <-s.ready:
	case <-time.After(time.Until(cmp.Or(s.contactTime.Load(), &s.startTime).Add(timeout))):
	case <-ctx.Done():
	}
	return isClosed(s.ready)
}

// findKnownRanges returns the blocked bytes of a chunk, without a request. s may be nil.
func (s *Service) findKnownRanges(key chunk.Key) Ranges {
	switch {
	case s == nil:
		return nil
	case s.lacksCapacity(): // The node's own set can lack an undo.
		return s.lookups.findRanges(hashChunkKey(key))
	case s.getSummary().size == 0:
		return nil
	}
	return s.set.findBlocked(hashChunkKey(key))
}

// IsBlockTakenDown is Withholds without the denylist. s may be nil.
func (s *Service) IsBlockTakenDown(key chunk.Key, start, end int) bool {
	return s.findKnownRanges(key).CoversBlock(key, start, end)
}

// IsTakenDown reports whether a takedown names any part of a chunk. s may be nil.
func (s *Service) IsTakenDown(key chunk.Key) bool {
	return s.findKnownRanges(key).Overlaps(key, 0, chunk.MaxSize)
}

// Active has the takedowns of one subject that are in force.
type Active struct {
	IDs    []Hash
	Ranges Ranges
	// Stored is Statement.Stored, which is the same for each of them that has it.
	Stored *Amount
	// SetSize is the size of the statements of all subjects.
	SetSize int
}

// FindActive returns the takedowns of subject that this node knows and can read.
func (s *Service) FindActive(subject Hash) Active {
	s.getSummary()
	active, _ := s.storage.findActive(subject)
	return active
}

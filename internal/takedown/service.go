package takedown

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/big"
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
	// ReadFile and WriteFile keep the statements across restarts. Both may be nil.
	ReadFile  func() ([]byte, error)
	WriteFile func([]byte) error
	// IsStorageNode makes the node answer peers, and pass new statements on.
	IsStorageNode bool
	Logger        *slog.Logger
}

// Service is a node's copy of the statements. It is safe for concurrent use.
type Service struct {
	Config
	certificates *identity.Authorizer
	// mutex serializes the changes of current.
	mutex   sync.Mutex
	current atomic.Pointer[set]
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
	writer         *disk.StateWriter[set]
}

// NewService loads the stored statements, and registers the handler of a storage node.
func NewService(config Config) *Service {
	s := &Service{
		Config: config, certificates: identity.NewCertificateVerifier(config.Network), startTime: time.Now(), synced: make(chan struct{}),
		gate: rpc.NewGate(4*maxBundleSize, 2*maxBundleSize), differingPeers: make(chan differingPeer, 1),
		needsSpread: make(chan struct{}, 1), needsPoll: make(chan struct{}, 1), cappedPullSlot: make(chan struct{}, 1),
	}
	s.markSynced = sync.OnceFunc(func() { close(s.synced) })
	s.current.Store(newSet(nil, config.Authorizer.GetRevocationSet()))
	if err := s.loadStatements(); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, identity.ErrRevoked) {
		s.Logger.Warn("ignoring stored takedowns; peers will supply them", "error", err)
	}
	s.writer = disk.NewStateWriter(s.getSet, s.saveStatements)
	s.advertiseTakedowns()
	if config.IsStorageNode {
		rpc.Handle(config.Endpoint, s.handleTakedowns)
	}
	return s
}

func (s *Service) loadStatements() error {
	if s.ReadFile == nil {
		return nil
	}
	data, err := s.ReadFile()
	if err != nil {
		return err
	}
	stored, err := decodeBundle(data)
	if err != nil {
		return err
	}
	loaded, err := s.getSet().merge(stored.Statements, s.certificates)
	s.current.Store(loaded)
	return err
}

func (s *Service) saveStatements(current *set) error {
	if s.WriteFile == nil {
		return nil
	}
	return s.WriteFile(bundle{Statements: current.listAbsentFrom(nil)}.encode())
}

// getSet first applies any new revocations.
func (s *Service) getSet() *set {
	if current := s.current.Load(); current.revocations == s.Authorizer.GetRevocationSet() {
		return current
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current, revocations := s.current.Load(), s.Authorizer.GetRevocationSet(); current.revocations != revocations {
		s.current.Store(newSet(maps.Clone(current.statements), revocations))
	}
	return s.current.Load()
}

func (s *Service) mergeStatements(offered []Signed) error {
	s.getSet()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged, err := s.current.Load().merge(offered, s.certificates)
	if s.current.Swap(merged) != merged {
		s.advertiseTakedowns()
		s.writer.NotifyChange()
		rpc.Signal(s.needsSpread)
	}
	return err
}

// advertiseTakedowns changes the node's record only once, because every change spreads to all routing tables.
func (s *Service) advertiseTakedowns() {
	if s.IsStorageNode && s.current.Load().digest != 0 {
		s.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.HasTakedowns = true })
	}
}

// compareHandshakes counts as a digest if neither this node nor its peers know a takedown.
func (s *Service) compareHandshakes() {
	hasCapablePeer := false
	for _, peer := range s.Endpoint.Table.SampleContacts(maxInspectedPeers, routing.Peer.IsLive) {
		session, hasSession := s.Endpoint.FindSession(peer.Key)
		if !hasSession {
			continue
		}
		record := rpc.GetRecord(session)
		if record.HasTakedowns {
			s.markBehind()
		}
		hasCapablePeer = hasCapablePeer || record.Capabilities&(1<<wire.TypeTakedowns) != 0
		s.contactTime.CompareAndSwap(nil, new(time.Now()))
	}
	// A peer without takedowns may know the revocation that voids this node's.
	if hasCapablePeer && s.getSet().digest != 0 {
		s.markBehind()
	}
	if hasCapablePeer && !s.isBehind.Load() {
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

// GetDigest returns the value for Pong.TakedownDigest. Only a storage node has one.
func (s *Service) GetDigest() *uint64 {
	if s == nil || !s.IsStorageNode {
		return nil
	}
	return new(s.getSet().digest)
}

// GetBlocked returns the bytes that readers must refuse. Just after the node's start, it waits briefly for a peer's
// statements. It returns ErrOutdated rather than a set that is known to be incomplete.
func (s *Service) GetBlocked(ctx context.Context) (Ranges, error) {
	isIncomplete := !s.waitUntilSynced(ctx, firstDigestTimeout) && s.isBehind.Load()
	if isIncomplete {
		select {
		case <-s.synced:
			isIncomplete = false
		case <-time.After(statementTimeout):
		case <-ctx.Done():
		}
	}
	if isIncomplete || s.peerDigests.isBehindFor(maxBehindTime) {
		if progressTime := s.progressTime.Load(); s.cappedCount.Load() > 0 || progressTime != nil && time.Since(*progressTime) < 2*statementTimeout {
			return nil, cmp.Or(context.Cause(ctx), ErrArriving)
		}
		return nil, cmp.Or(context.Cause(ctx), ErrOutdated)
	}
	return s.getSet().blocked, context.Cause(ctx)
}

// LacksStatements reports whether most peers have other statements, which GetBlocked tolerates for maxBehindTime.
func (s *Service) LacksStatements() bool { return s.peerDigests.isBehindFor(0) }

func (s *Service) isSynced() bool {
	select {
	case <-s.synced:
		return true
	default:
		return false
	}
}

func (s *Service) waitUntilSynced(ctx context.Context, timeout time.Duration) bool {
	if s.isSynced() {
		return true
	}
	s.compareHandshakes()
	select {
	case <-s.synced:
	case <-time.After(time.Until(cmp.Or(s.contactTime.Load(), &s.startTime).Add(timeout))):
	case <-ctx.Done():
	}
	return s.isSynced()
}

// SetDenylist makes Withholds include the result of getDenylist, which must not block.
func (s *Service) SetDenylist(getDenylist func() Ranges) { s.getDenylist.Store(&getDenylist) }

// Withholds reports whether a holder refuses the blocks [start, end) of a chunk, given in bytes. s may be nil.
func (s *Service) Withholds(key chunk.Key, start, end int) bool {
	return s.isDenylisted(key, start, end) || s.IsBlockTakenDown(key, start, end)
}

func (s *Service) isDenylisted(key chunk.Key, start, end int) bool {
	if s == nil {
		return false
	}
	// Other holders serve the files that share a block with a denied one.
	getDenylist := s.getDenylist.Load()
	return getDenylist != nil && (*getDenylist)().Overlaps(key, start, end)
}

// GetDenylistedBlocks returns a bit for each block that the denylist alone withholds, of a chunk of size bytes. s may be nil.
func (s *Service) GetDenylistedBlocks(key chunk.Key, size int) *big.Int {
	return selectBlocks(size, func(start, end int) bool {
		return s.isDenylisted(key, start, end) && !s.IsBlockTakenDown(key, start, end)
	})
}

// GetAllDenylistedBlocks is GetDenylistedBlocks as it would be if every takedown were undone.
func (s *Service) GetAllDenylistedBlocks(key chunk.Key, size int) *big.Int {
	return selectBlocks(size, func(start, end int) bool { return s.isDenylisted(key, start, end) })
}

func selectBlocks(size int, isSelected func(start, end int) bool) *big.Int {
	blocks := new(big.Int)
	for start := 0; start < size; start += chunk.BlockSize {
		if isSelected(start, min(start+chunk.BlockSize, size)) {
			blocks.SetBit(blocks, start/chunk.BlockSize, 1)
		}
	}
	return blocks
}

// IsBlockTakenDown is Withholds without the denylist. s may be nil.
func (s *Service) IsBlockTakenDown(key chunk.Key, start, end int) bool {
	return s != nil && s.getSet().blocked.CoversBlock(key, start, end)
}

// IsTakenDown reports whether a takedown names any part of a chunk. s may be nil.
func (s *Service) IsTakenDown(key chunk.Key) bool {
	return s != nil && s.getSet().blocked.Overlaps(key, 0, chunk.MaxSize)
}

// Active has the takedowns of one subject that are in force.
type Active struct {
	IDs    []Hash
	Ranges Ranges
	// SetSize is the size of the statements of all subjects.
	SetSize int
}

// FindActive returns the takedowns of subject that this node knows.
func (s *Service) FindActive(subject Hash) (active Active) {
	current := s.getSet()
	active.SetSize = current.size
	for id, v := range current.active {
		if v.Subject == subject {
			active.IDs = append(active.IDs, id)
			active.Ranges = append(active.Ranges, v.Ranges...)
		}
	}
	active.Ranges = NewRanges(active.Ranges)
	return active
}

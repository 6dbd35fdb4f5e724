package download

import (
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// UnknownSize is the Request.Size of a chunk that no manifest describes.
const UnknownSize = -1

// DefaultTimeout applies when Request.Timeout is zero.
const DefaultTimeout = 30 * time.Second

var (
	// ErrNotFound means that a read quorum has stated that nobody holds the chunk.
	ErrNotFound = errors.New("not found")
	// ErrTimeout means that the chunk may exist, but no holder delivered it in time.
	ErrTimeout = errors.New("timeout")
	// ErrNoRecord is the ErrTimeout of a chunk that no manifest describes, and that the nodes closest to its key do not know.
	// Voters keep only a prefix of each key, so they cannot deny one that is mistyped after it.
	ErrNoRecord = fmt.Errorf("%w: the nodes that answered have no record of this content", ErrTimeout)
	// ErrNodeUnresponsive accompanies ErrTimeout if the caller's local node, not a holder, has timed out.
	ErrNodeUnresponsive = errors.New("has stopped responding")
	// ErrWrongSize means that Request.Size contradicts the verified chunk.
	ErrWrongSize = errors.New("wrong chunk size")
)

// Request names the bytes to fetch. The holders of started requests are looked up ahead of their
// turn, so a caller looks ahead by starting more.
type Request struct {
	Key chunk.Key
	// Size is the chunk's size according to its manifest, or UnknownSize.
	Size int
	// Offset and Length select a range. Length 0 means up to the end. Both must be 0 when Size
	// is UnknownSize.
	Offset, Length int
	// MaxWholeSize, if positive, limits a fetch of UnknownSize: of a larger chunk it gets only the last block,
	// which proves Trace.ChunkSize. It is a multiple of chunk.BlockSize.
	MaxWholeSize int
	// IsManifest says that further chunks wait for this one, so that every protocol version asks a wide table for it.
	IsManifest bool
	// Buffer is optional scratch memory, used if its capacity is at least Size. It is not
	// touched after the Result is delivered.
	Buffer []byte
	// Stream names the job, such as one file's download, that the request belongs to. Streams
	// share the downlink equally.
	Stream uint64
	// IsUnordered says that the stream's requests may finish in any order, as when a whole file is
	// written to disk. Otherwise they are served in the order in which they start.
	IsUnordered bool
	// FollowingBytes is how many bytes the stream will request after this request. Holders serve the
	// download with the fewest remaining bytes first.
	FollowingBytes int64
	// IsResumed says that Buffer[:Size] holds the output of an earlier attempt. Its blocks that match
	// the chunk's block hashes are neither fetched nor passed to OnBlock. It needs a whole chunk of known size.
	IsResumed bool
	// NeedsHashes asks for Trace.Hashes.
	NeedsHashes bool
	// Salvaged, if set, can deliver unverified blocks of a damaged local replica, once. Those that match Key
	// count as received.
	Salvaged <-chan []Block
	// OnLate, if set, is called at most once, when the chunk's sources are missing, or would finish
	// well after the rest of the stream. The fetch continues. It must not block.
	OnLate func()
	// OnMissing is like OnLate, but is called only when no source that answers has a missing block. A busy
	// source answers.
	OnMissing func()
	// Authorize, if set, is offered the authorizations that holders have for the chunk, until it
	// returns true. It must not block.
	Authorize func(identity.Authorization) bool
	// SignRewrite, if set, returns the wire.Get.Rewrite of a request to receiver.
	SignRewrite func(receiver identity.PublicKey) *identity.RewriteRequest
	// Providers are nodes to ask before any lookup, flagged as caches or replicas.
	Providers wire.Contacts
	// OnBlock, if set, receives each block once, as soon as it is verified. It must not block.
	OnBlock func(Block)
	// Timeout is how long the request may wait for its holders without any progress.
	Timeout time.Duration
}

// Block is one verified block of a chunk.
type Block struct {
	// ChunkSize is a holder's claim. Only its number of blocks is proved before the last block.
	ChunkSize int
	// Hashes are the chunk's block hashes, which the receiver may keep.
	Hashes []byte
	Index  int
	// Data is valid during the call.
	Data []byte
}

// Validate checks the size and the range.
func (r Request) Validate() error {
	switch {
	case r.IsResumed && (r.Size < 0 || cap(r.Buffer) < r.Size || r.Offset != 0 || r.Length != 0):
		return fmt.Errorf("IsResumed needs a whole chunk in Buffer, but Size is %d and Buffer has a capacity of %d", r.Size, cap(r.Buffer))
	case r.Size == UnknownSize && r.Offset == 0 && r.Length == 0:
		return nil
	case r.Size < 0 || r.Size > chunk.MaxSize:
		return fmt.Errorf("%w: %d is outside 0 to %d", ErrWrongSize, r.Size, chunk.MaxSize)
	case r.Offset < 0 || r.Length < 0 || r.Length > r.Size-r.Offset || r.Offset >= max(r.Size, 1):
		return fmt.Errorf("offset %d and length %d are outside a chunk of %d bytes", r.Offset, r.Length, r.Size)
	}
	return nil
}

// Contradicts reports whether r states a size other than size.
func (r Request) Contradicts(size int) bool { return r.Size != UnknownSize && r.Size != size }

// GetRange returns the requested bytes, as [offset, end), of a chunk of size bytes.
func (r Request) GetRange(size int) (offset, end int) {
	if r.Size == UnknownSize && r.MaxWholeSize > 0 && size > r.MaxWholeSize {
		return (chunk.CountBlocks(size) - 1) * chunk.BlockSize, size
	}
	if r.Length == 0 {
		return r.Offset, size
	}
	return r.Offset, r.Offset + r.Length
}

// Result is the outcome of a Request.
type Result struct {
	// Data is the verified range. It may alias Request.Buffer.
	Data  []byte
	Err   error
	Trace Trace
}

// Trace records where a fetch spent its time. Durations count from Start, and are 0 for an event
// that did not happen.
type Trace struct {
	// Start is when the fetch came within its stream's lookahead.
	Start time.Time
	// FirstHolder is the first reply from a peer that has the chunk.
	FirstHolder time.Duration
	// FirstBlock is the first verified block.
	FirstBlock time.Duration
	Finish     time.Duration

	// ChunkSize is that of a successful fetch. Only the chunk's last block proves it.
	ChunkSize int
	// Hashes are the block hashes of a successful fetch with NeedsHashes, unless it has read a local replica. They must not be modified.
	Hashes []byte `json:",omitempty"`
	// RoundTripCount is the length of the chain of requests that led to FirstHolder.
	RoundTripCount int
	HolderCount    int // Peers that delivered data.
	RequestCount   int
	RejectionCount int
	HedgeCount     int // Requests for blocks that were already requested elsewhere.
	DuplicateBytes int
	// TimeoutCause is set if the fetch has failed in a stall, also by the caller's deadline.
	TimeoutCause TimeoutCause `json:",omitempty"`
}

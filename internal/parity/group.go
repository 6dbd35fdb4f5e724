package parity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// Ref names a chunk of Size bytes.
type Ref struct {
	_    struct{} `cbor:",toarray"`
	Key  chunk.Key
	Size int
}

// Group is a set of chunks, of which as many may be lost as it has parity chunks.
type Group struct {
	_       struct{} `cbor:",toarray"`
	Members []Ref
	// Parity chunks have the size of the largest member.
	Parity []Ref
	// Metadata has what a lost chunk's holders would have supplied: the block hashes of each member,
	// which verify a reconstructed range, and then the authorization of each shard.
	Metadata Ref
	// ZeroedRanges are the ascending ranges of whole blocks of a group's only member that its parity has as
	// zeros, because a takedown withheld them. The list encodes them apart from the group.
	ZeroedRanges []Range `cbor:"-"`
}

// Range is the bytes of a chunk from Start up to End.
type Range struct {
	_          struct{} `cbor:",toarray"`
	Start, End int
}

// ListShards returns the members, followed by the parity chunks.
func (g Group) ListShards() []Ref { return slices.Concat(g.Members, g.Parity) }

// Equal reports whether both groups list the same chunks.
func (g Group) Equal(other Group) bool {
	return g.Metadata == other.Metadata && slices.Equal(g.Members, other.Members) && slices.Equal(g.Parity, other.Parity) &&
		slices.Equal(g.ZeroedRanges, other.ZeroedRanges)
}

// IsZero reports whether the members have only zero bytes. The parity chunks then are the largest member
// under its own key, and so protect nothing, but every shard follows from its size.
func (g Group) IsZero() bool {
	return slices.Contains(g.Members, g.Parity[0]) && g.Parity[0].Key == chunk.Sum(make([]byte, g.Parity[0].Size))
}

// GetHashesOffset returns where the metadata has the block hashes of the member at index.
func (g Group) GetHashesOffset(index int) int {
	offset := 0
	for _, member := range g.Members[:index] {
		offset += chunk.GetHashesSize(member.Size)
	}
	return offset
}

// FindAuthorization returns the unverified authorization of the shard at index.
func (g Group) FindAuthorization(metadata []byte, index int) (identity.Authorization, error) {
	var authorizations []identity.Authorization
	if err := cbor.Unmarshal(metadata[g.GetHashesOffset(len(g.Members)):], &authorizations); err != nil {
		return nil, fmt.Errorf("parity metadata %s: %w", g.Metadata.Key, err)
	}
	if index >= len(authorizations) {
		return nil, fmt.Errorf("parity metadata %s has no authorization at index %d", g.Metadata.Key, index)
	}
	return authorizations[index], nil
}

func (g Group) getShardSize() int {
	size := 0
	for _, member := range g.Members {
		size = max(size, member.Size)
	}
	return size
}

func (g Group) validate() error {
	switch {
	case len(g.Members) > MaxMemberCount || len(g.Parity) == 0 || len(g.Parity) > MaxParityCount:
		return fmt.Errorf("a group has %d members and %d parity chunks", len(g.Members), len(g.Parity))
	case slices.ContainsFunc(g.Parity, func(row Ref) bool { return row.Size != g.getShardSize() }):
		return errors.New("a parity chunk does not have the size of the largest member")
	case g.Metadata.Size <= g.GetHashesOffset(len(g.Members)):
		return fmt.Errorf("metadata of %d bytes cannot hold the block hashes", g.Metadata.Size)
	}
	previousEnd := -1
	for _, zeroed := range g.ZeroedRanges {
		isAligned := zeroed.Start%chunk.BlockSize == 0 && (zeroed.End%chunk.BlockSize == 0 || zeroed.End == g.getShardSize())
		if len(g.Members) != 1 || !isAligned || zeroed.Start <= previousEnd || zeroed.End <= zeroed.Start || zeroed.End > g.getShardSize() {
			return fmt.Errorf("a group of %d members has the invalid zeroed range from %d to %d", len(g.Members), zeroed.Start, zeroed.End)
		}
		previousEnd = zeroed.End
	}
	return validateRefs(append(g.ListShards(), g.Metadata), chunk.MaxSize)
}

func validateRefs(refs []Ref, maxSize int) error {
	for _, ref := range refs {
		if ref.Size <= 0 || ref.Size > maxSize {
			return fmt.Errorf("chunk %s has size %d, expected 1 to %d", ref.Key, ref.Size, maxSize)
		}
	}
	return nil
}

package rebuild

import (
	"context"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/parity"
)

var errNoList = errors.New("the chunk is no parity list")

// targetKind says from what a chunk is rebuilt.
type targetKind int

const (
	shardTarget    targetKind = iota // The other shards of its group.
	metadataTarget                   // The block hashes and authorizations that the holders of its group have.
	manifestTarget                   // The copy in the list.
	listTarget                       // The list, of which it is another copy.
	pageTarget                       // The other copy of the page.
)

// target is a chunk that a parity list protects.
type target struct {
	parity.Ref
	kind targetKind
	// group is set for a shard and for metadata, and source for the other kinds.
	group  parity.Group
	source parity.Ref
}

// listGroupTargets leaves out a member that the group encodes only in part.
func listGroupTargets(group parity.Group) (targets []target) {
	shards := group.ListShards()
	if len(group.ZeroedRanges) > 0 {
		shards = group.Parity
	}
	for _, shard := range shards {
		targets = append(targets, target{Ref: shard, kind: shardTarget, group: group})
	}
	return append(targets, target{Ref: group.Metadata, kind: metadataTarget, group: group})
}

// decodeOwnList returns errNoList unless data is a list that readers find under the key and size of ref.
// That excludes pages, and files that only have the bytes of a list.
func decodeOwnList(ref parity.Ref, data []byte) (*parity.List, error) {
	list, err := parity.DecodeList(data)
	if err != nil || !parity.IsCandidate(chunk.Sum(list.Manifest), ref) {
		return nil, errNoList
	}
	return list, nil
}

// readOwnList reads only the first block of a stored chunk that does not begin like a list.
func (s *Service) readOwnList(ref parity.Ref) (*parity.List, error) {
	data, err := s.Store.ReadBlocks(ref.Key, 0, 1, nil)
	if err == nil && len(data) < ref.Size && parity.HasListHeader(data) {
		data, _, err = s.Store.Read(ref.Key)
	}
	if err != nil {
		return nil, err
	}
	return decodeOwnList(ref, data)
}

func (s *Service) fetchChunk(ctx context.Context, ref parity.Ref) ([]byte, error) {
	result := <-s.Reader.StartFetch(ctx, download.Request{Key: ref.Key, Size: ref.Size})
	return result.Data, result.Err
}

func (s *Service) fetchList(ctx context.Context, ref parity.Ref) (*parity.List, error) {
	data, err := s.fetchChunk(ctx, ref)
	if err != nil {
		return nil, err
	}
	return parity.DecodeList(data)
}

// encodeOtherCopy returns the copy of list that does not have ownKey.
func encodeOtherCopy(list *parity.List, ownKey chunk.Key) ([]byte, error) {
	for _, data := range list.EncodeKnownCopies(ownKey) {
		if chunk.Sum(data) != ownKey {
			return data, nil
		}
	}
	return nil, fmt.Errorf("another encoder has written the list %s", ownKey)
}

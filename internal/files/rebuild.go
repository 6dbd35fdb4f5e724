package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

var errNoParity = errors.New("no parity covers the chunk")

// RebuildChunk is rebuildFromScope with the parity of any of scopes. It prefers a result with an authorization.
func (r *Resolver) RebuildChunk(ctx context.Context, scopes []manifest.CID, target parity.Ref) (data []byte, _ identity.Authorization, err error) {
	err = errNoParity
	for _, scope := range scopes {
		rebuilt, authorization, scopeErr := r.rebuildFromScope(ctx, scope, target)
		switch {
		case authorization != nil:
			return rebuilt, authorization, nil
		case scopeErr == nil || errors.Is(err, errNoParity):
			data, err = rebuilt, scopeErr
		}
	}
	return data, nil, err
}

// rebuildFromScope reconstructs the manifest scope, or a member or parity chunk of one of its groups.
func (r *Resolver) rebuildFromScope(ctx context.Context, scope manifest.CID, target parity.Ref) (data []byte, authorization identity.Authorization, err error) {
	err = errNoParity
	if !scope.IsManifest {
		return nil, nil, err
	}
	scan, whole := r.NewListScan(scope, true), NewRefExtent(target, 0, target.Size)
	whole.Scope = scope
	if target.Key == scope.Key {
		for _, list := range scan.FindLists(ctx) {
			return list.Manifest, list.Authorization, nil
		}
		return nil, nil, cmp.Or(scan.Err, err)
	}
	var groups []parity.Group
	for group, index := range scan.findGroups(ctx, whole) {
		groups = append(groups, group)
		if err != nil {
			data = make([]byte, target.Size)
			err = r.newReconstruction(scope, group, index).fillVerified(ctx, whole, whole, data)
		}
		// Another group may still have its metadata.
		if authorization == nil {
			authorization = r.FindShardAuthorization(ctx, group, index)
		}
		if err == nil && authorization != nil {
			break
		}
	}
	if err == nil {
		return data, authorization, nil
	}
	if len(groups) > 0 {
		if data = r.rebuildByBlocks(ctx, whole, groups); data != nil {
			return data, authorization, nil
		}
	}
	return nil, nil, cmp.Or(scan.Err, err)
}

// RebuildShard reconstructs and verifies the shard of group at index. It searches for no other parity.
func (r *Resolver) RebuildShard(ctx context.Context, group parity.Group, index int) ([]byte, error) {
	target := group.ListShards()[index]
	whole, data := NewRefExtent(target, 0, target.Size), make([]byte, target.Size)
	err := r.newReconstruction(manifest.CID{}, group, index).fillVerified(ctx, whole, whole, data)
	if err == nil {
		return data, nil
	}
	if data = r.rebuildByBlocks(ctx, whole, []parity.Group{group}); data != nil {
		return data, nil
	}
	return nil, err
}

// rebuildByBlocks returns nil unless the chunk's holders and groups together supply each of its blocks.
func (r *Resolver) rebuildByBlocks(ctx context.Context, whole Extent, groups []parity.Group) []byte {
	partial := newSparseExtent(whole)
	r.newPartialReconstruction(ctx, whole, groups, nil).fillBlocks(ctx, partial, false)
	if !partial.isComplete() {
		return nil
	}
	return partial.data
}

// FindShardAuthorization returns nil if the authorizations in the group's metadata are lost or false.
func (r *Resolver) FindShardAuthorization(ctx context.Context, group parity.Group, index int) identity.Authorization {
	offset := group.GetHashesOffset(len(group.Members)) // The block hashes before it may be damaged.
	encoded, err := r.ReadUnlessMissing(ctx, NewRefExtent(group.Metadata, offset, group.Metadata.Size-offset))
	if err != nil {
		return nil
	}
	authorization, _ := group.FindAuthorization(append(make([]byte, offset), encoded...), index)
	return authorization
}

// ReadMemberHashes returns the block hashes of member, whose zeroedRanges are withheld. Without oldGroups, a holder sends them.
func (r *Resolver) ReadMemberHashes(ctx context.Context, scope manifest.CID, member parity.Ref, zeroedRanges []parity.Range, oldGroups []parity.Group) (hashes []byte, _ error) {
	for _, group := range oldGroups {
		if hashes = r.newReconstruction(scope, group, slices.Index(group.Members, member)).readHashes(ctx); hashes != nil {
			return hashes, nil
		}
	}
	if len(oldGroups) > 0 {
		return nil, fmt.Errorf("read the block hashes of chunk %s from its parity metadata: %w", member.Key, download.ErrTimeout)
	}
	probe := ListOtherExtents(member, zeroedRanges)[0]
	probe.Length = 1
	request := probe.BuildRequest()
	request.OnBlock = func(block download.Block) { hashes = block.Hashes }
	if result := r.FetchFromHolders(ctx, request); result.Err != nil {
		return nil, result.Err
	}
	if hashes == nil {
		return nil, fmt.Errorf("a local node does not return the block hashes of chunk %s, so repeat the repair with --no-local-node: %w", member.Key, download.ErrTimeout)
	}
	return hashes, nil
}

package files

import (
	"cmp"
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// blocklist is the result of BlocklistSource.GetBlocked.
type blocklist []takedown.Ranges

// withholdsRange reports whether holders refuse any block of ref in the range of e. To a decoder
// of that range, ref is then an erasure.
func (b blocklist) withholdsRange(ref parity.Ref, e extent) bool {
	start, end := e.offset/chunk.BlockSize*chunk.BlockSize, chunk.CountBlocks(e.offset+e.length)*chunk.BlockSize
	return slices.ContainsFunc(b, newRefExtent(ref, start, end-start).isWithheld)
}

func (b blocklist) withholdsChunk(ref parity.Ref) bool {
	return b.withholdsRange(ref, extent{length: ref.Size})
}

// countWithheld returns the number of shards of group, other than that of e, of which holders refuse the range of e.
func (b blocklist) countWithheld(group parity.Group, e extent) (count int) {
	for _, shard := range group.ListShards() {
		if shard.Key != e.link.CID.Key && b.withholdsRange(shard, e) {
			count++
		}
	}
	return count
}

func (b blocklist) listWithheld(group parity.Group) []parity.Ref {
	var withheld []parity.Ref
	for _, shard := range group.ListShards() {
		if b.withholdsChunk(shard) {
			withheld = append(withheld, shard)
		}
	}
	return withheld
}

// ReplaceBlockedParity saves new groups for the chunks of scope whose every group has a shard that
// blocked withholds. It returns the number of bytes that it saved.
func (r *Resolver) ReplaceBlockedParity(ctx context.Context, scope manifest.CID, blocked []takedown.Ranges, saver Saver, options PutOptions) (int64, error) {
	manifestData, groups, err := r.collectGroups(ctx, scope)
	if err != nil {
		return 0, err
	}
	// A reader of an earlier release uses only the first group of a list that has its chunk.
	slices.SortStableFunc(groups, func(a, b parity.Group) int {
		return cmp.Compare(len(blocklist(blocked).listWithheld(a)), len(blocklist(blocked).listWithheld(b)))
	})
	replacements := planReplacements(groups, blocked)
	if len(replacements) == 0 {
		return 0, context.Cause(ctx)
	}
	u := newUploader(ctx, saver, options)
	result, err := u.finish(scope, 0, r.encodeReplacements(u, manifestData, replacements, groups))
	r.memory.paritySearches.Remove(scope.Key)
	return result.ParitySize, cmp.Or(err, result.ParityErr)
}

// collectGroups returns the distinct groups of all lists of scope, and their copy of its manifest.
func (r *Resolver) collectGroups(ctx context.Context, scope manifest.CID) (manifestData []byte, groups []parity.Group, err error) {
	r.memory.paritySearches.Remove(scope.Key)
	byMetadata := make(map[parity.Ref][]parity.Group)
	scan := r.newListScan(scope, true)
	for _, list := range scan.findLists(ctx) {
		manifestData = list.Manifest
		for group := range scan.listGroups(ctx, list) {
			if !slices.ContainsFunc(byMetadata[group.Metadata], group.Equal) {
				byMetadata[group.Metadata] = append(byMetadata[group.Metadata], group)
				groups = append(groups, group)
			}
		}
	}
	return manifestData, groups, scan.err
}

// groupReplacement is a group that has yet to be encoded.
type groupReplacement struct {
	members     []parity.Ref
	parityCount int
}

// planReplacements expects the groups without a withheld shard first.
func planReplacements(groups []parity.Group, blocked blocklist) (replacements []groupReplacement) {
	isProtected := make(map[parity.Ref]bool)
	for _, group := range groups {
		members := slices.DeleteFunc(slices.Clone(group.Members), func(member parity.Ref) bool {
			return isProtected[member] || blocked.withholdsChunk(member)
		})
		for _, member := range members {
			isProtected[member] = true
		}
		if len(members) > 0 && len(blocked.listWithheld(group)) > 0 {
			replacements = append(replacements, groupReplacement{members: members, parityCount: len(group.Parity)})
		}
	}
	return replacements
}

// encodeReplacements saves lists that have the old groups too, so that no list hides a better one.
func (r *Resolver) encodeReplacements(u *uploader, manifestData []byte, replacements []groupReplacement, oldGroups []parity.Group) error {
	builder, scope := u.newParityBuilder(), manifest.CID{Key: chunk.Sum(manifestData), IsManifest: true}
	var groups []parity.Group
	for _, replacement := range replacements {
		var links []manifest.Link
		for _, member := range replacement.members {
			links = append(links, newRefExtent(member, 0, member.Size).link)
		}
		err := r.visitChunks(u.ctx, scope, links, func(link manifest.Link, data []byte) error {
			builder.AddMember(link.CID.Key, data)
			return nil
		})
		if err != nil {
			return err
		}
		group, err := builder.SaveGroup(replacement.parityCount)
		if err != nil {
			return err
		}
		groups = append(groups, group)
	}
	lists, err := builder.EncodeLists(manifestData, append(groups, oldGroups...))
	if err != nil {
		return err
	}
	return u.startListSaves(lists, nil)
}

package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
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

// leavesParity reports whether takedowns leave group a parity chunk for the range of e, which is one of its shards.
func (b blocklist) leavesParity(group parity.Group, e extent) bool {
	spareCount := len(group.Parity)
	for _, shard := range group.ListShards() {
		if shard.Key != e.link.CID.Key && b.withholdsRange(shard, e) {
			spareCount--
		}
	}
	return spareCount > 0 && !isZeroed(group, e)
}

// listWithheldRanges returns the runs of blocks of ref that holders refuse.
func (b blocklist) listWithheldRanges(ref parity.Ref) (ranges []parity.Range) {
	if !b.withholdsChunk(ref) {
		return nil
	}
	for block := range newRefExtent(ref, 0, ref.Size).splitBlocks() {
		switch lastIndex := len(ranges) - 1; {
		case !b.withholdsRange(ref, block):
		case lastIndex >= 0 && ranges[lastIndex].End == block.offset:
			ranges[lastIndex].End += block.length
		default:
			ranges = append(ranges, parity.Range{Start: block.offset, End: block.offset + block.length})
		}
	}
	return ranges
}

// listOtherExtents returns the parts of ref that are outside ranges, which ascend.
func listOtherExtents(ref parity.Ref, ranges []parity.Range) (extents []extent) {
	start := 0
	for _, excluded := range append(slices.Clip(ranges), parity.Range{Start: ref.Size}) {
		if start < excluded.Start {
			extents = append(extents, newRefExtent(ref, start, excluded.Start-start))
		}
		start = excluded.End
	}
	return extents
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
	return r.replaceBlockedParity(ctx, scope, blocked, nil, saver, options)
}

// replaceBlockedParity also gives a partial group to each of omittedPacks, which are withheld in part and in no group.
func (r *Resolver) replaceBlockedParity(
	ctx context.Context, scope manifest.CID, blocked blocklist, omittedPacks []parity.Ref, saver Saver, options PutOptions,
) (int64, error) {
	manifestData, groups, replacements, err := r.planScope(ctx, scope, blocked)
	for _, pack := range omittedPacks {
		replacements = append(replacements, groupReplacement{members: []parity.Ref{pack}, zeroedRanges: blocked.listWithheldRanges(pack)})
	}
	// The groups with a withheld shard are last.
	hasWithheldShard := len(groups) > 0 && len(blocked.listWithheld(groups[len(groups)-1])) > 0
	if err != nil || manifestData == nil || !hasWithheldShard && len(omittedPacks) == 0 {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	u := newUploader(ctx, saver, options)
	if len(replacements) > 0 {
		_, err = r.encodeReplacements(u, manifestData, replacements, groups)
	} else {
		err = r.saveAbsentCopies(u, scope)
	}
	result, err := u.finish(scope, 0, err)
	r.memory.paritySearches.Remove(scope.Key)
	return result.ParitySize, cmp.Or(err, result.ParityErr)
}

// saveAbsentCopies completes the list with the most groups, which an interrupted replacement can leave with one copy.
func (r *Resolver) saveAbsentCopies(u *uploader, scope manifest.CID) error {
	var newest *parity.List
	var newestKey chunk.Key
	isAvailable, scan := make(map[chunk.Key]bool), r.newListScan(scope, true)
	scan.notBefore = time.Time{} // planScope has just searched.
	for ref, list := range scan.findLists(u.ctx) {
		isAvailable[ref.Key] = true
		if newest == nil || list.CountGroups() > newest.CountGroups() {
			newest, newestKey = list, ref.Key
		}
	}
	if newest == nil || scan.err != nil {
		return scan.err
	}
	return u.startListSaves(slices.DeleteFunc(encodeCopies(newest, newestKey), func(data []byte) bool { return isAvailable[chunk.Sum(data)] }), nil)
}

// DependsOnBlockedParity reports whether a chunk that ReplaceBlockedParity has yet to read has no holder that
// answers, or whether that is unknown. Reconstructing such a chunk can take the bytes of blocked.
func (r *Resolver) DependsOnBlockedParity(ctx context.Context, scope manifest.CID, blocked []takedown.Ranges) bool {
	const maxConcurrentProbes = 16
	_, _, replacements, err := r.planScope(ctx, scope, blocked)
	if err != nil {
		return true
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	for _, replacement := range replacements {
		for _, member := range replacement.members {
			probe := listOtherExtents(member, replacement.zeroedRanges)[0]
			probe.length = 1
			probes.Go(func() error {
				_, err := r.readUnlessMissing(ctx, probe)
				return err
			})
		}
	}
	return probes.Wait() != nil
}

// planScope returns the groups of scope, those with the fewest withheld shards first, and the new ones that they need.
func (r *Resolver) planScope(ctx context.Context, scope manifest.CID, blocked blocklist) (manifestData []byte, groups []parity.Group, _ []groupReplacement, err error) {
	manifestData, groups, err = r.collectGroups(ctx, scope)
	return manifestData, groups, planGroups(groups, blocked), err
}

// planGroups sorts groups by their number of withheld shards, and returns the new ones that they need.
func planGroups(groups []parity.Group, blocked blocklist) []groupReplacement {
	// A reader of an earlier release uses only the first group of a list that has its chunk.
	slices.SortStableFunc(groups, func(a, b parity.Group) int {
		return cmp.Compare(len(blocked.listWithheld(a)), len(blocked.listWithheld(b)))
	})
	return append(planReplacements(groups, blocked), planPartialGroups(groups, blocked)...)
}

// collectGroups returns the distinct groups of all lists of scope, and their copy of its manifest.
// An unavailable list or page is an error, unless some list was read with all of its pages.
func (r *Resolver) collectGroups(ctx context.Context, scope manifest.CID) (manifestData []byte, groups []parity.Group, err error) {
	r.memory.paritySearches.Remove(scope.Key)
	byMetadata := make(map[parity.Ref][]parity.Group)
	scan := r.newListScan(scope, true)
	hasCompleteList := false
	for _, list := range scan.findLists(ctx) {
		manifestData = list.Manifest
		unreadCount := len(scan.unread)
		for group := range scan.listGroups(ctx, list) {
			if !slices.ContainsFunc(byMetadata[group.Metadata], group.Equal) {
				byMetadata[group.Metadata] = append(byMetadata[group.Metadata], group)
				groups = append(groups, group)
			}
		}
		hasCompleteList = hasCompleteList || len(scan.unread) == unreadCount
	}
	if scan.err == nil && len(scan.unread) > 0 && !hasCompleteList {
		return nil, nil, fmt.Errorf("read the parity list %s: %w", scan.unread[0].Key, download.ErrTimeout)
	}
	return manifestData, groups, scan.err
}

// groupReplacement is a group that has yet to be encoded.
type groupReplacement struct {
	members     []parity.Ref
	parityCount int
	// zeroedRanges, if set, are the withheld blocks of the only member, whose block hashes oldGroups have, if any.
	zeroedRanges []parity.Range
	oldGroups    []parity.Group
}

// planReplacements expects the groups without a withheld shard first.
func planReplacements(groups []parity.Group, blocked blocklist) (replacements []groupReplacement) {
	isProtected := make(map[parity.Ref]bool)
	for _, group := range groups {
		if len(group.ZeroedRanges) > 0 {
			continue
		}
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

// planPartialGroups covers the blocks that holders serve of each chunk that they withhold in part, such as a
// pack. Such a chunk would be an erasure for any other member, so it gets a group of its own.
func planPartialGroups(groups []parity.Group, blocked blocklist) (replacements []groupReplacement) {
	var members []parity.Ref
	groupsByMember := make(map[parity.Ref][]parity.Group)
	for _, group := range groups {
		for _, member := range slices.DeleteFunc(slices.Clone(group.Members), func(member parity.Ref) bool { return !blocked.withholdsChunk(member) }) {
			if groupsByMember[member] == nil {
				members = append(members, member)
			}
			groupsByMember[member] = append(groupsByMember[member], group)
		}
	}
	for _, member := range members {
		zeroedRanges := blocked.listWithheldRanges(member)
		served := listOtherExtents(member, zeroedRanges)
		isUnimpaired := func(group parity.Group) bool {
			return len(blocked.listWithheld(group)) == 1 && !slices.ContainsFunc(served, func(e extent) bool { return isZeroed(group, e) })
		}
		if len(served) > 0 && !slices.ContainsFunc(groupsByMember[member], isUnimpaired) {
			replacements = append(replacements, groupReplacement{members: []parity.Ref{member}, zeroedRanges: zeroedRanges, oldGroups: groupsByMember[member]})
		}
	}
	return replacements
}

// newReplacementBuilder returns a builder that waits for each save, and fails with it. planScope takes every
// listed group for protection, so no list may name a chunk that was not saved.
func (u *uploader) newReplacementBuilder() *parity.Builder {
	builder := u.newParityBuilder()
	builder.Save = func(data []byte) error {
		_, err := u.obtainReceipts(data, nil)
		u.recordParity(len(data), err)
		return err
	}
	return builder
}

// encodeReplacements saves lists that have the old groups too, so that no list hides a better one. It returns the new groups.
func (r *Resolver) encodeReplacements(u *uploader, manifestData []byte, replacements []groupReplacement, oldGroups []parity.Group) ([]parity.Group, error) {
	scope := manifest.CID{Key: chunk.Sum(manifestData), IsManifest: true}
	var groups []parity.Group
	var groupErr error
	for _, replacement := range replacements {
		encode := r.encodeGroup
		if replacement.zeroedRanges != nil {
			encode = r.encodePartialGroup
		}
		// A member that is lost beyond repair, or a refused chunk, costs no other group its replacement.
		switch group, err := encode(u, scope, replacement); {
		case err == nil:
			groups = append(groups, group)
		case isUnavailable(err) || errors.Is(err, upload.ErrRefused):
			groupErr = cmp.Or(groupErr, err)
		default:
			return nil, err
		}
	}
	if len(groups) == 0 {
		return nil, groupErr
	}
	u.recordParity(0, groupErr)
	lists, err := u.newReplacementBuilder().EncodeLists(manifestData, append(groups, oldGroups...))
	if err != nil {
		return nil, err
	}
	return groups, u.startListSaves(lists, nil)
}

// encodeGroup leaves out the members that are unavailable.
func (r *Resolver) encodeGroup(u *uploader, scope manifest.CID, replacement groupReplacement) (parity.Group, error) {
	builder := u.newReplacementBuilder()
	var links []manifest.Link
	for _, member := range replacement.members {
		links = append(links, newRefExtent(member, 0, member.Size).link)
	}
	var memberErr error
	hasMember := false
	err := r.visitChunks(u.ctx, scope, links, func(link manifest.Link, data []byte, err error) error {
		if isUnavailable(err) {
			memberErr = err
			return nil
		}
		if err == nil {
			builder.AddMember(link.CID.Key, data)
			hasMember = true
		}
		return err
	})
	if err != nil || !hasMember {
		return parity.Group{}, cmp.Or(err, memberErr)
	}
	u.recordParity(0, memberErr)
	return builder.SaveGroup(replacement.parityCount)
}

// encodePartialGroup reads no withheld block, so the new parity cannot reveal one.
func (r *Resolver) encodePartialGroup(u *uploader, scope manifest.CID, replacement groupReplacement) (parity.Group, error) {
	member := replacement.members[0]
	hashes, err := r.readMemberHashes(u.ctx, scope, replacement)
	if err != nil {
		return parity.Group{}, err
	}
	data := make([]byte, member.Size)
	for _, e := range listOtherExtents(member, replacement.zeroedRanges) {
		e.scope = scope
		served, err := r.startUncachedFetch(u.ctx, e, generateStreamID())()
		if err != nil {
			return parity.Group{}, err
		}
		copy(data[e.offset:], served)
	}
	return u.newReplacementBuilder().SavePartialGroup(member, data, hashes, replacement.zeroedRanges)
}

// readMemberHashes returns the block hashes of the only member of replacement. Without old groups, a holder sends them.
func (r *Resolver) readMemberHashes(ctx context.Context, scope manifest.CID, replacement groupReplacement) (hashes []byte, _ error) {
	member := replacement.members[0]
	for _, group := range replacement.oldGroups {
		if hashes = r.newReconstruction(scope, group, slices.Index(group.Members, member)).readHashes(ctx); hashes != nil {
			return hashes, nil
		}
	}
	if len(replacement.oldGroups) > 0 {
		return nil, fmt.Errorf("read the block hashes of chunk %s from its parity metadata: %w", member.Key, download.ErrTimeout)
	}
	probe := listOtherExtents(member, replacement.zeroedRanges)[0]
	probe.length = 1
	request := probe.buildRequest()
	request.Timeout = r.timeout
	request.OnBlock = func(block download.Block) { hashes = block.Hashes }
	if result := <-r.fetcher.StartFetch(ctx, request); result.Err != nil {
		return nil, result.Err
	}
	if hashes == nil {
		return nil, fmt.Errorf("a local node does not return the block hashes of chunk %s, so repeat the repair with --no-local-node: %w", member.Key, download.ErrTimeout)
	}
	return hashes, nil
}

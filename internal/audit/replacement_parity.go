package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// ReplaceBlockedParity saves new groups for the chunks of scope whose every group has a shard that
// blocked withholds. It returns the number of bytes that it saved.
func ReplaceBlockedParity(ctx context.Context, r *files.Resolver, scope manifest.CID, blocked files.Blocklist, saver ingest.Saver, options ingest.PutOptions) (int64, error) {
	return replaceBlockedParity(ctx, r, scope, blocked, nil, newSavedGroups(), saver, options)
}

// scopeConcurrency is the number of scopes whose parity lists are searched or saved at once.
const scopeConcurrency = 16

// ReplaceSharedParity is ReplaceBlockedParity for the first of scopes, and then for the others concurrently. It encodes
// a group once, however many of them have it, as the editions of an updated tree do.
func ReplaceSharedParity(ctx context.Context, r *files.Resolver, scopes []manifest.CID, blocked files.Blocklist, saver ingest.Saver, options ingest.PutOptions) error {
	saved, errs := newSavedGroups(), make([]error, len(scopes))
	var replacements errgroup.Group
	replacements.SetLimit(scopeConcurrency)
	for index, scope := range scopes {
		replacements.Go(func() error {
			if _, err := replaceBlockedParity(ctx, r, scope, blocked, nil, saved, saver, options); err != nil {
				errs[index] = fmt.Errorf("%s: %w", scope, err)
			}
			return nil
		})
		if index == 0 || index == len(scopes)-1 {
			_ = replacements.Wait() // The errors are in errs.
		}
	}
	return errors.Join(errs...)
}

// replaceBlockedParity also gives a partial group to each of omittedPacks, which are withheld in part and in no group.
func replaceBlockedParity(
	ctx context.Context, r *files.Resolver, scope manifest.CID, blocked files.Blocklist, omittedPacks []parity.Ref,
	saved savedGroups, saver ingest.Saver, options ingest.PutOptions,
) (int64, error) {
	manifestData, groups, replacements, err := planScope(ctx, r, scope, blocked)
	for _, pack := range omittedPacks {
		replacements = append(replacements, groupReplacement{members: []parity.Ref{pack}, zeroedRanges: blocked.ListWithheldRanges(pack)})
	}
	// The groups with a withheld shard are last.
	hasWithheldShard := len(groups) > 0 && len(blocked.ListWithheld(groups[len(groups)-1])) > 0
	if err != nil || manifestData == nil || !hasWithheldShard && len(omittedPacks) == 0 {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	u := ingest.NewParityUpload(ctx, saver, options)
	if len(replacements) > 0 {
		_, err = encodeReplacements(r, u, manifestData, replacements, groups, saved)
	} else {
		err = saveAbsentCopies(r, u, scope)
	}
	defer r.ForgetParitySearch(scope)
	return u.Finish(err)
}

// saveAbsentCopies completes the list with the most groups, which an interrupted replacement can leave with one copy.
func saveAbsentCopies(r *files.Resolver, u ingest.ParityUpload, scope manifest.CID) error {
	var newest *parity.List
	var newestKey chunk.Key
	isAvailable, scan := make(map[chunk.Key]bool), r.NewListScan(scope, true)
	scan.NotBefore = time.Time{} // planScope has just searched.
	for ref, list := range scan.FindLists(u.Context()) {
		isAvailable[ref.Key] = true
		if newest == nil || list.CountGroups() > newest.CountGroups() {
			newest, newestKey = list, ref.Key
		}
	}
	if newest == nil || scan.Err != nil {
		return scan.Err
	}
	return u.StartListSaves(slices.DeleteFunc(newest.EncodeKnownCopies(newestKey), func(data []byte) bool { return isAvailable[chunk.Sum(data)] }))
}

// DependsOnBlockedParity reports whether a chunk that ReplaceSharedParity has yet to read has no holder that
// answers, or whether that is unknown. Reconstructing such a chunk can take the bytes of blocked.
func DependsOnBlockedParity(ctx context.Context, r *files.Resolver, scopes []manifest.CID, blocked files.Blocklist) bool {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(scopeConcurrency)
	for _, scope := range scopes {
		checks.Go(func() error { return probeReplacedMembers(ctx, r, scope, blocked) })
	}
	return checks.Wait() != nil
}

// probeReplacedMembers reads a byte of each member of the new groups that scope needs.
func probeReplacedMembers(ctx context.Context, r *files.Resolver, scope manifest.CID, blocked files.Blocklist) error {
	const maxConcurrentProbes = 16
	_, _, replacements, err := planScope(ctx, r, scope, blocked)
	if err != nil {
		return err
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	for _, replacement := range replacements {
		for _, member := range replacement.members {
			probe := files.ListOtherExtents(member, replacement.zeroedRanges)[0]
			probe.Length = 1
			probes.Go(func() error {
				_, err := r.ReadUnlessMissing(ctx, probe)
				return err
			})
		}
	}
	return probes.Wait()
}

// planScope returns the groups of scope, those with the fewest withheld shards first, and the new ones that they need.
func planScope(ctx context.Context, r *files.Resolver, scope manifest.CID, blocked files.Blocklist) (manifestData []byte, groups []parity.Group, _ []groupReplacement, err error) {
	manifestData, groups, err = r.CollectGroups(ctx, scope)
	return manifestData, groups, planGroups(groups, blocked), err
}

// planGroups sorts groups by their number of withheld shards, and returns the new ones that they need.
func planGroups(groups []parity.Group, blocked files.Blocklist) []groupReplacement {
	// A reader of an earlier release uses only the first group of a list that has its chunk.
	slices.SortStableFunc(groups, func(a, b parity.Group) int {
		return cmp.Compare(len(blocked.ListWithheld(a)), len(blocked.ListWithheld(b)))
	})
	return append(planReplacements(groups, blocked), planPartialGroups(groups, blocked)...)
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
func planReplacements(groups []parity.Group, blocked files.Blocklist) (replacements []groupReplacement) {
	isProtected := make(map[parity.Ref]bool)
	for _, group := range groups {
		if len(group.ZeroedRanges) > 0 {
			continue
		}
		members := slices.DeleteFunc(slices.Clone(group.Members), func(member parity.Ref) bool {
			return isProtected[member] || blocked.WithholdsChunk(member)
		})
		for _, member := range members {
			isProtected[member] = true
		}
		if len(members) > 0 && len(blocked.ListWithheld(group)) > 0 {
			replacements = append(replacements, groupReplacement{members: members, parityCount: len(group.Parity)})
		}
	}
	return replacements
}

// planPartialGroups covers the blocks that holders serve of each chunk that they withhold in part, such as a
// pack. Such a chunk would be an erasure for any other member, so it gets a group of its own.
func planPartialGroups(groups []parity.Group, blocked files.Blocklist) (replacements []groupReplacement) {
	var members []parity.Ref
	groupsByMember := make(map[parity.Ref][]parity.Group)
	for _, group := range groups {
		for _, member := range slices.DeleteFunc(slices.Clone(group.Members), func(member parity.Ref) bool { return !blocked.WithholdsChunk(member) }) {
			if groupsByMember[member] == nil {
				members = append(members, member)
			}
			groupsByMember[member] = append(groupsByMember[member], group)
		}
	}
	for _, member := range members {
		zeroedRanges := blocked.ListWithheldRanges(member)
		served := files.ListOtherExtents(member, zeroedRanges)
		isUnimpaired := func(group parity.Group) bool {
			return len(blocked.ListWithheld(group)) == 1 && !slices.ContainsFunc(served, func(e files.Extent) bool { return files.IsZeroed(group, e) })
		}
		if len(served) > 0 && !slices.ContainsFunc(groupsByMember[member], isUnimpaired) {
			replacements = append(replacements, groupReplacement{members: []parity.Ref{member}, zeroedRanges: zeroedRanges, oldGroups: groupsByMember[member]})
		}
	}
	return replacements
}

// encodeReplacements saves lists that have the old groups too, so that no list hides a better one. It returns the new groups.
// Its builders are synchronous, because planScope takes every listed group for protection.
func encodeReplacements(
	r *files.Resolver, u ingest.ParityUpload, manifestData []byte, replacements []groupReplacement, oldGroups []parity.Group, saved savedGroups,
) ([]parity.Group, error) {
	scope := manifest.CID{Key: chunk.Sum(manifestData), IsManifest: true}
	var groups []parity.Group
	var groupErr error
	for _, replacement := range replacements {
		// A member that is lost beyond repair, or a refused chunk, costs no other group its replacement.
		switch group, err := saved.encodeOnce(r, u, scope, replacement); {
		case err == nil:
			groups = append(groups, group)
		case files.IsUnavailable(err) || errors.Is(err, upload.ErrRefused):
			groupErr = cmp.Or(groupErr, err)
		default:
			return nil, err
		}
	}
	if len(groups) == 0 {
		return nil, groupErr
	}
	u.RecordError(groupErr)
	lists, err := u.NewSynchronousBuilder().EncodeLists(manifestData, append(groups, oldGroups...))
	if err != nil {
		return nil, err
	}
	return groups, u.StartListSaves(lists)
}

// savedGroups has the groups whose chunks are saved, by a hash of the groupReplacement that they fulfill.
// It is safe for concurrent use, and encodes one group at a time, which bounds the memory.
type savedGroups struct {
	lock   *semaphore.Weighted
	groups map[chunk.Key]parity.Group
}

func newSavedGroups() savedGroups {
	return savedGroups{lock: semaphore.NewWeighted(1), groups: make(map[chunk.Key]parity.Group)}
}

// encodeOnce does not keep a group that lacks a member, because the parity of another scope may reconstruct that.
func (s savedGroups) encodeOnce(r *files.Resolver, u ingest.ParityUpload, scope manifest.CID, replacement groupReplacement) (parity.Group, error) {
	key := chunk.Sum(fmt.Append(nil, replacement.members, replacement.parityCount, replacement.zeroedRanges))
	if s.lock.Acquire(u.Context(), 1) != nil {
		return parity.Group{}, context.Cause(u.Context())
	}
	defer s.lock.Release(1)
	if group, isSaved := s.groups[key]; isSaved {
		return group, nil
	}
	encode := encodeGroup
	if replacement.zeroedRanges != nil {
		encode = encodePartialGroup
	}
	group, err := encode(r, u, scope, replacement)
	if err == nil && len(group.Members) == len(replacement.members) {
		s.groups[key] = group
	}
	return group, err
}

// encodeGroup leaves out the members that are unavailable.
func encodeGroup(r *files.Resolver, u ingest.ParityUpload, scope manifest.CID, replacement groupReplacement) (parity.Group, error) {
	builder := u.NewSynchronousBuilder()
	var links []manifest.Link
	for _, member := range replacement.members {
		links = append(links, files.NewRefExtent(member, 0, member.Size).Link)
	}
	var memberErr error
	hasMember := false
	err := r.VisitChunks(u.Context(), scope, links, func(link manifest.Link, data []byte, err error) error {
		if files.IsUnavailable(err) {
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
	u.RecordError(memberErr)
	return builder.SaveGroup(replacement.parityCount)
}

// encodePartialGroup reads no withheld block, so the new parity cannot reveal one.
func encodePartialGroup(r *files.Resolver, u ingest.ParityUpload, scope manifest.CID, replacement groupReplacement) (parity.Group, error) {
	member := replacement.members[0]
	hashes, err := r.ReadMemberHashes(u.Context(), scope, member, replacement.zeroedRanges, replacement.oldGroups)
	if err != nil {
		return parity.Group{}, err
	}
	data := make([]byte, member.Size)
	for _, e := range files.ListOtherExtents(member, replacement.zeroedRanges) {
		e.Scope = scope
		served, err := r.StartUncachedFetch(u.Context(), e, files.GenerateStreamID())()
		if err != nil {
			return parity.Group{}, err
		}
		copy(data[e.Offset:], served)
	}
	return u.NewSynchronousBuilder().SavePartialGroup(member, data, hashes, replacement.zeroedRanges)
}

// ReplaceUploadedParity is ReplaceBlockedParity for an upload that has ended. A takedown replaces only the
// parity of the content that it names, but a later edition can have the same chunks. It adds the new groups to
// uploaded, so a further call covers only further takedowns.
func ReplaceUploadedParity(ctx context.Context, r *files.Resolver, uploaded *ingest.UploadedParity, saver ingest.Saver, options ingest.PutOptions) (int64, error) {
	if !uploaded.HasGroups() {
		return 0, nil
	}
	blocked, err := r.GetBlocked(ctx)
	if err != nil {
		return 0, fmt.Errorf("check the parity for taken-down chunks: %w", err)
	}
	u := ingest.NewParityUpload(ctx, saver, options)
	for index, scope := range uploaded.Scopes {
		replacements := planGroups(scope.Groups, blocked)
		newGroups, err := encodeReplacements(r, u, scope.ManifestData, replacements, scope.Groups, newSavedGroups())
		u.RecordError(err)
		uploaded.Scopes[index].Groups = slices.Concat(newGroups, scope.Groups)
	}
	savedBytes, err := u.Finish(blocked.Err())
	if err != nil || len(blocked) == 0 || !uploaded.ExtendedRoot.IsManifest {
		return savedBytes, err
	}
	rootBytes, err := ReplaceBlockedParity(ctx, r, uploaded.ExtendedRoot, blocked, saver, options)
	return savedBytes + rootBytes, cmp.Or(err, blocked.Err())
}

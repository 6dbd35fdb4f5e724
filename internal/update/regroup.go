package update

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// minRegroupedCount is the number of groups in a list from which they move to a page, which is never rewritten.
	minRegroupedCount = 60
	// maxRegroupedSize bounds the members of a group that is merged with others, and so the download at 8 MB.
	maxRegroupedSize = 128 << 10
)

// planRegrouping takes the groups out of a long inherited list. A small update adds a group of one pack and up to
// 6 parity chunks, all of which a check has to visit, so those packs get one group in common.
func planRegrouping(ctx context.Context, resolver *files.Resolver, revision *ingest.Revision) {
	groups := revision.Inherited.Groups
	if len(groups) < minRegroupedCount {
		return
	}
	members := make([][][]byte, len(groups))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentLookups)
	for index, group := range groups[:minRegroupedCount] {
		reads.Go(func() error {
			members[index] = readSmallContent(ctx, resolver, group)
			return nil
		})
	}
	_ = reads.Wait() // A group that cannot be read stays as it is.
	revision.Inherited.Groups = nil
	revision.RegroupedChunks = slices.Concat(members...)
	for index, group := range groups {
		if members[index] == nil {
			revision.PagedGroups = append(revision.PagedGroups, group)
		}
	}
}

// readSmallContent returns the members of a small group. It returns none for directory pages, which later updates
// replace, so that a check skips their whole group.
func readSmallContent(ctx context.Context, resolver *files.Resolver, group parity.Group) (members [][]byte) {
	size := 0
	for _, member := range group.Members {
		size += member.Size
	}
	if size > maxRegroupedSize || len(group.ZeroedRanges) > 0 {
		return nil
	}
	for _, member := range group.Members {
		data, err := resolver.ReadUnlessMissing(ctx, files.NewRefExtent(member, 0, member.Size))
		if _, decodeErr := manifest.Decode(data); err != nil || decodeErr == nil {
			return nil
		}
		members = append(members, data)
	}
	return members
}

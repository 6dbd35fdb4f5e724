package parity

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// updateAllowance is the parity that any group of an update may have beyond a quarter of its members' size.
const updateAllowance = 1 << 20

// Inheritance says which parts of a list are those of an earlier edition's: its last groups, and its first pages.
type Inheritance struct {
	_                     struct{} `cbor:",toarray"`
	GroupCount, PageCount uint
}

// SplitInherited returns the groups and pages that l has added, and those that an earlier list has too.
func (l List) SplitInherited() (own, inherited List) {
	if l.Inherited == nil {
		return List{Groups: l.Groups, Pages: l.Pages}, List{}
	}
	groupIndex := len(l.Groups) - int(min(l.Inherited.GroupCount, uint(len(l.Groups))))
	pageIndex := min(l.Inherited.PageCount, uint(len(l.Pages)))
	return List{Groups: l.Groups[:groupIndex], Pages: l.Pages[pageIndex:]}, List{Groups: l.Groups[groupIndex:], Pages: l.Pages[:pageIndex]}
}

// GetMargin returns the highest number of parity chunks that a group of l can be assumed to have.
func (l List) GetMargin() (margin int) {
	if len(l.Pages) > 0 {
		return MaxParityCount
	}
	for _, group := range l.Groups {
		margin = max(margin, len(group.Parity))
	}
	return margin
}

// countUpdateParity returns the number of parity chunks for the open group of a builder with a Margin.
func (b *Builder) countUpdateParity(shardSize int64) int64 {
	var size int64
	for _, member := range b.members {
		size += int64(member.Size)
	}
	return max(countParity(int64(len(b.members))), min(int64(b.Margin), (size/budgetDivisor+updateAllowance)/shardSize))
}

// EstimateUpdateSize is EstimateSize for the content that an update adds, whose last group can exceed the budget.
func EstimateUpdateSize(size int64) int64 {
	return size/budgetDivisor + MinParityCount*min(size, chunk.MaxSize) + updateAllowance
}

// FinishGroups saves the last group, and returns all groups and pages, for [Builder.EncodeExtendedLists].
func (b *Builder) FinishGroups() (List, error) {
	err := b.CloseGroup()
	return b.list, err
}

// FinishPages saves the last group, and then all groups of b and otherGroups as pages, of which the last can be short.
func (b *Builder) FinishPages(otherGroups []Group) ([][CopyCount]Ref, error) {
	if err := b.CloseGroup(); err != nil {
		return nil, err
	}
	err := b.savePages(slices.Concat(b.list.Groups, otherGroups))
	return b.list.Pages, err
}

// EncodeExtendedLists is Finish for a manifest whose chunks are in the groups of b, of added, and of an earlier
// edition's list. That one's pages are not saved again, and stay first, since they cover most of the content.
func (b *Builder) EncodeExtendedLists(manifest []byte, added, inherited List) ([][]byte, error) {
	own, err := b.FinishGroups()
	if err != nil {
		return nil, err
	}
	groups := slices.Concat(own.Groups, added.Groups)
	for _, group := range inherited.Groups {
		if !slices.ContainsFunc(groups, group.Equal) {
			groups = append(groups, group)
		}
	}
	inheritedCount := len(groups)%groupsPerPage - len(own.Groups) - len(added.Groups)
	b.list.Pages = slices.Concat(inherited.Pages, added.Pages, own.Pages)
	b.list.Inherited = &Inheritance{GroupCount: uint(max(inheritedCount, 0)), PageCount: uint(len(inherited.Pages))}
	return b.EncodeLists(manifest, groups)
}

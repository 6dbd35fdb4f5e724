package files

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// FindInheritedParity returns the groups and pages of all lists of scope, for the list of a later edition. The result
// is nil if scope has no list. It reads no page unless a takedown or a repair has added a list.
func (r *Resolver) FindInheritedParity(ctx context.Context, scope manifest.CID) (*parity.List, error) {
	r.ForgetParitySearch(scope)
	scan := r.NewListScan(scope, true)
	var lists []*parity.List
	for _, list := range scan.FindLists(ctx) {
		if !slices.ContainsFunc(lists, func(other *parity.List) bool { return reflect.DeepEqual(list, other) }) {
			lists = append(lists, list)
		}
	}
	if scan.Err == nil && len(lists) == 0 && len(scan.Unread) > 0 {
		return nil, fmt.Errorf("read the parity list %s: %w", scan.Unread[0].Key, download.ErrTimeout)
	}
	if scan.Err != nil || len(lists) == 0 {
		return nil, scan.Err
	}
	slices.SortStableFunc(lists, func(a, b *parity.List) int { return cmp.Compare(b.CountGroups(), a.CountGroups()) })
	inherited := &parity.List{Groups: slices.Clone(lists[0].Groups), Pages: lists[0].Pages}
	if len(lists) == 1 {
		return inherited, nil
	}
	byMetadata := make(map[parity.Ref][]parity.Group)
	for index, list := range lists {
		for group := range scan.listGroups(ctx, list) {
			if slices.ContainsFunc(byMetadata[group.Metadata], group.Equal) {
				continue
			}
			byMetadata[group.Metadata] = append(byMetadata[group.Metadata], group)
			if index > 0 {
				inherited.Groups = append(inherited.Groups, group)
			}
		}
	}
	return inherited, context.Cause(ctx)
}

// HasParityLists reports whether a quick search finds all copies of a list of scope.
func (r *Resolver) HasParityLists(ctx context.Context, scope manifest.CID) bool {
	defer r.ForgetParitySearch(scope)
	count := 0
	for range r.NewListScan(scope, false).FindLists(ctx) {
		if count++; count == parity.CopyCount {
			return true
		}
	}
	return false
}

// OpenTree returns the directory tree root, whose pages are loaded within ctx.
func (r *Resolver) OpenTree(ctx context.Context, root manifest.CID) (manifest.Tree, error) {
	top, err := r.loadRoot(ctx, root)
	if err != nil {
		return manifest.Tree{}, err
	}
	if !top.IsDirectory() {
		return manifest.Tree{}, fmt.Errorf("%s %w", root, ErrNotDirectory)
	}
	loadPage := func(page manifest.Page, limit *manifest.Position) (*manifest.Manifest, error) {
		return r.loadPage(ctx, top, page, limit)
	}
	m, err := r.LoadManifest(ctx, top.Root, root)
	return manifest.Tree{Root: m, RootLink: top.Root, LoadPage: loadPage}, err
}

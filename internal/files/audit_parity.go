package files

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// maxConcurrentScopes bounds the memory of the parity that an audit adds at once.
const maxConcurrentScopes = 4

var errNoParity = errors.New("no parity covers the chunk")

// checkScope checks the parity of a manifest, and adds it again if that is needed and possible.
func (a *auditor) checkScope(scope manifest.Link) {
	isComplete := a.checkLists(scope.CID)
	if a.Saver == nil || a.ctx.Err() != nil {
		return
	}
	if !isComplete {
		savedBytes, err := a.resolver.addParity(a.ctx, scope, a.blocked, a.Saver, a.Upload)
		a.recordAddedParity(scope, savedBytes, err)
	}
	if len(a.blocked) > 0 {
		savedBytes, err := a.resolver.ReplaceBlockedParity(a.ctx, scope.CID, a.blocked, a.Saver, a.Upload)
		a.recordAddedParity(scope, savedBytes, err)
	}
}

func (a *auditor) recordAddedParity(scope manifest.Link, savedBytes int64, err error) {
	a.OnParityAdded(savedBytes, err)
	if savedBytes > 0 {
		a.checkLists(scope.CID)
	}
}

// checkLists reports whether some list has all of its copies, and every chunk that it names.
func (a *auditor) checkLists(scope manifest.CID) (isComplete bool) {
	a.resolver.memory.paritySearches.Remove(scope.Key)
	var completeLists []*parity.List
	for ref, list := range a.resolver.findParityLists(a.ctx, scope, true) {
		isListComplete, hasWithheldShard := a.checkList(scope, ref, list)
		if !isListComplete {
			continue
		}
		isComplete = isComplete || slices.ContainsFunc(completeLists, func(other *parity.List) bool { return reflect.DeepEqual(list, other) })
		// A further list may replace a group that has a withheld shard.
		if isComplete && !hasWithheldShard {
			break
		}
		completeLists = append(completeLists, list)
	}
	return isComplete
}

// checkList records the margin of each group that has a chunk of the audited content.
func (a *auditor) checkList(scope manifest.CID, ref parity.Ref, list *parity.List) (isComplete, hasWithheldShard bool) {
	descriptors := []parity.Ref{ref}
	for _, copies := range list.Pages {
		descriptors = append(descriptors, copies[:]...)
	}
	var groups []parity.Group
	for group := range a.resolver.listGroups(a.ctx, list) {
		if slices.ContainsFunc(group.Members, a.isContent) {
			a.startChecks(scope, group.ListShards())
			groups = append(groups, group)
			descriptors = append(descriptors, group.Metadata)
		}
	}
	isComplete = a.countLost(a.startChecks(scope, descriptors)) == 0
	for _, group := range groups {
		records := a.startChecks(scope, group.ListShards())
		isComplete = isComplete && a.countLost(records[len(group.Members):]) == 0
		health := &groupHealth{margin: len(group.Parity) - a.countLost(records)}
		health.withheld = slices.DeleteFunc(a.blocked.listWithheld(group), func(shard parity.Ref) bool {
			return a.countLost([]*auditRecord{a.startCheck(shard, scope, true)}) > 0
		})
		hasWithheldShard = hasWithheldShard || slices.ContainsFunc(group.ListShards(), a.blocked.withholdsChunk)
		a.recordMargin(records, health)
	}
	return isComplete, hasWithheldShard
}

func (a *auditor) isContent(ref parity.Ref) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	record := a.chunks[ref.Key]
	return record != nil && !record.isParity
}

func (a *auditor) startChecks(scope manifest.CID, refs []parity.Ref) (records []*auditRecord) {
	for _, ref := range refs {
		records = append(records, a.startCheck(ref, scope, true))
	}
	return records
}

func (a *auditor) countLost(records []*auditRecord) (count int) {
	for _, record := range records {
		if !waitFor(a.ctx, record.done) || !record.isAvailable {
			count++
		}
	}
	return count
}

// groupHealth is the state of one parity group.
type groupHealth struct {
	// margin is the number of parity chunks less the number of lost shards.
	margin int
	// withheld has the shards that are not lost, but of which a takedown withholds blocks.
	withheld []parity.Ref
}

// computeMargin returns the best margin that a group gives to the range required of record's chunk, or -1.
func (a *auditor) computeMargin(record *auditRecord, required extent) int {
	best := -1
	for _, group := range record.groups {
		margin := group.margin
		for _, shard := range group.withheld {
			if shard.Key != required.link.CID.Key && a.blocked.withholdsRange(shard, required) {
				margin--
			}
		}
		best = max(best, margin)
	}
	return best
}

func (a *auditor) recordMargin(records []*auditRecord, health *groupHealth) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, record := range records {
		record.groups = append(record.groups, health)
	}
}

// rebuildChunk reconstructs the manifest scope, or a member or parity chunk of one of its groups.
func (r *Resolver) rebuildChunk(ctx context.Context, scope manifest.CID, target parity.Ref) (data []byte, _ identity.Authorization, err error) {
	err = errNoParity
	if !scope.IsManifest {
		return nil, nil, err
	}
	for _, list := range r.findParityLists(ctx, scope, true) {
		if target.Key == scope.Key {
			return list.Manifest, list.Authorization, nil
		}
		group, index := r.findGroup(ctx, list, target)
		if index < 0 {
			continue
		}
		if err != nil {
			whole := newRefExtent(target, 0, target.Size)
			data = make([]byte, target.Size)
			err = r.newReconstruction(scope, group, index).fillVerified(ctx, whole, whole, data)
		}
		if err != nil {
			continue
		}
		// The group of another list may still have its metadata.
		if authorization := r.findAuthorization(ctx, group, index); authorization != nil {
			return data, authorization, nil
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return data, nil, nil
}

// findAuthorization returns nil if the group's metadata is lost or false.
func (r *Resolver) findAuthorization(ctx context.Context, group parity.Group, index int) identity.Authorization {
	metadata, err := r.readUnlessMissing(ctx, newRefExtent(group.Metadata, 0, group.Metadata.Size))
	if err != nil {
		return nil
	}
	authorization, _ := group.FindAuthorization(metadata, index)
	return authorization
}

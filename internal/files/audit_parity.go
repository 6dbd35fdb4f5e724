package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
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
	if !isComplete || len(a.listOmittedMembers(scope, a.blocked, a.lacksWholeGroup)) > 0 {
		savedBytes, err := a.resolver.addParity(a.ctx, scope, a.blocked, a.Saver, a.Upload)
		a.recordAddedParity(scope, savedBytes, err)
	}
	if len(a.blocked) > 0 {
		omittedPacks := a.listOmittedMembers(scope, nil, a.lacksPartialGroup)
		savedBytes, err := a.resolver.replaceBlockedParity(a.ctx, scope.CID, a.blocked, omittedPacks, a.Saver, a.Upload)
		a.recordAddedParity(scope, savedBytes, err)
	}
}

// listOmittedMembers returns the available chunks of scope for which lacksGroup is true, although the groups
// of addParity with blocked would have them. addParity omits the chunks that are withheld when it runs.
func (a *auditor) listOmittedMembers(scope manifest.Link, blocked blocklist, lacksGroup func(parity.Ref, []*groupHealth) bool) []parity.Ref {
	lacking := make(map[parity.Ref]bool)
	for _, record := range a.scopeRecords[scope.CID] {
		a.mutex.Lock()
		groups := record.listGroups(scope.CID)
		a.mutex.Unlock()
		if lacksGroup(record.ref, groups) && a.isAvailable(record) {
			lacking[record.ref] = true
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	members, err := a.resolver.listAffordableMembers(a.ctx, scope, blocked)
	if err != nil {
		a.OnParityAdded(0, err)
	}
	return slices.DeleteFunc(members, func(member parity.Ref) bool { return !lacking[member] })
}

func (r *auditRecord) listGroups(scope manifest.CID) []*groupHealth {
	return slices.DeleteFunc(slices.Clone(r.groups), func(health *groupHealth) bool { return health.scope != scope })
}

// lacksWholeGroup reports whether ref is served, and none of groups encodes all of it.
func (a *auditor) lacksWholeGroup(ref parity.Ref, groups []*groupHealth) bool {
	return !slices.ContainsFunc(groups, func(health *groupHealth) bool { return len(health.ZeroedRanges) == 0 }) && !a.blocked.withholdsChunk(ref)
}

// lacksPartialGroup reports whether ref is withheld only in part, and groups is empty.
func (a *auditor) lacksPartialGroup(ref parity.Ref, groups []*groupHealth) bool {
	return len(groups) == 0 && a.blocked.withholdsChunk(ref) && len(listOtherExtents(ref, a.blocked.listWithheldRanges(ref))) > 0
}

func (a *auditor) recordAddedParity(scope manifest.Link, savedBytes int64, err error) {
	a.OnParityAdded(savedBytes, err)
	if savedBytes > 0 {
		a.checkLists(scope.CID)
	}
}

// auditedList is a parity list, with the records of those of its copies that are known.
type auditedList struct {
	*parity.List
	copies []*auditRecord
	// isIntact means that its pages, metadata and parity chunks are available.
	isIntact, hasWithheldShard bool
	// memberCount is the number of the audited chunks that its groups encode whole.
	memberCount int
}

// scopeAudit is one check of the parity lists of scope.
type scopeAudit struct {
	*auditor
	scope manifest.CID
	lists []*auditedList
}

// checkLists reports whether some list has all of its copies, and every chunk that it names.
func (a *auditor) checkLists(scope manifest.CID) (isComplete bool) {
	s := &scopeAudit{auditor: a, scope: scope}
	err := s.addLists()
	if err != nil {
		err = s.retryAddLists() // One failed search does not end a long check.
	}
	if err != nil {
		a.fail(fmt.Errorf("find the parity of %s: %w", scope, err))
	}
	return slices.ContainsFunc(s.lists, s.isComplete)
}

func (s *scopeAudit) isComplete(list *auditedList) bool {
	return list.isIntact && len(list.copies) >= parity.CopyCount && s.countLost(list.copies) == 0
}

// retryAddLists calls addLists at least once, and repeats that after each download.ErrTimeout until the resolver's timeout.
func (s *scopeAudit) retryAddLists() error {
	deadline := time.Now().Add(cmp.Or(s.resolver.timeout, download.DefaultTimeout))
	for {
		err := s.addLists()
		if !errors.Is(err, download.ErrTimeout) || time.Now().After(deadline) {
			return err
		}
		if receive(s.ctx, time.After(searchRetryDelay)); s.ctx.Err() != nil {
			return context.Cause(s.ctx)
		}
	}
}

func (s *scopeAudit) addLists() error {
	s.resolver.memory.paritySearches.Remove(s.scope.Key)
	scan := s.resolver.newListScan(s.scope, true)
	for ref, list := range scan.findLists(s.ctx) {
		// A further list may replace a group that has a withheld shard, or cover more chunks.
		audited := s.addCopy(ref, list)
		if audited != nil && s.isComplete(audited) && !audited.hasWithheldShard && audited.memberCount >= len(s.scopeRecords[s.scope]) {
			return nil
		}
	}
	if scan.err != nil {
		return scan.err
	}
	for _, list := range s.lists {
		s.addAbsentCopies(list)
	}
	for _, ref := range scan.unread {
		if list := s.loadList(ref); describesScope(list, s.scope) {
			s.addCopy(ref, list)
		}
	}
	return nil
}

// addCopy returns nil for a copy that was read from a cache, and has no live replica.
func (s *scopeAudit) addCopy(ref parity.Ref, list *parity.List) *auditedList {
	record := s.startCheck(ref, s.scope)
	if !s.isAvailable(record) {
		return nil
	}
	index := slices.IndexFunc(s.lists, func(other *auditedList) bool { return reflect.DeepEqual(list, other.List) })
	if index < 0 {
		index = len(s.lists)
		s.lists = append(s.lists, s.checkList(list))
	}
	s.lists[index].addCopy(record)
	return s.lists[index]
}

func (l *auditedList) addCopy(record *auditRecord) {
	if !slices.Contains(l.copies, record) {
		l.copies = append(l.copies, record)
	}
}

// addAbsentCopies checks the copies of list that the search has not returned. Their bytes follow from any other.
func (s *scopeAudit) addAbsentCopies(list *auditedList) {
	if len(list.copies) >= parity.CopyCount {
		return
	}
	for _, data := range encodeCopies(list.List, list.copies[0].ref.Key) {
		record, isNew := s.ensureRecord(parity.Ref{Key: chunk.Sum(data), Size: len(data)}, true)
		if isNew {
			s.startRecordCheck(record, data)
		}
		list.addCopy(record)
	}
}

// encodeCopies returns every copy of list, of which one has knownKey, or none if another encoder has written that.
func encodeCopies(list *parity.List, knownKey chunk.Key) [][]byte {
	copies, err := list.Encode()
	if err != nil || !slices.ContainsFunc(copies, func(data []byte) bool { return chunk.Sum(data) == knownKey }) {
		return nil
	}
	return copies
}

// loadList returns the first of copies that has a live replica and is valid, or nil. Unlike a reader, it
// waits for the whole timeout, and fails the audit if such a copy does not arrive.
func (s *scopeAudit) loadList(copies ...parity.Ref) *parity.List {
	for _, record := range s.startChecks(copies) {
		if !s.isAvailable(record) {
			continue
		}
		request := newRefExtent(record.ref, 0, record.ref.Size).buildRequest()
		request.Timeout = s.resolver.timeout
		result := <-s.resolver.fetcher.StartFetch(s.ctx, request)
		if isUnavailable(result.Err) || (result.Err != nil && !isChunkFailure(result.Err)) {
			s.fail(fmt.Errorf("read the parity list %s: %w", record.ref.Key, result.Err))
		}
		if list, err := parity.DecodeList(result.Data); err == nil {
			return list
		}
	}
	return nil
}

// checkList records the health of each group that has a chunk of the audited content.
func (s *scopeAudit) checkList(list *parity.List) *auditedList {
	var descriptors []parity.Ref
	var groups []parity.Group
	addGroups := func(page *parity.List) {
		for _, group := range page.Groups {
			if slices.ContainsFunc(group.Members, s.isContent) {
				s.startChecks(group.ListShards())
				groups = append(groups, group)
				descriptors = append(descriptors, group.Metadata)
			}
		}
	}
	addGroups(list)
	for _, copies := range list.Pages {
		descriptors = append(descriptors, copies[:]...)
		if page := s.loadList(copies[:]...); page != nil {
			addGroups(page)
		}
	}
	audited := &auditedList{List: list, isIntact: s.countLost(s.startChecks(descriptors)) == 0}
	members := make(map[chunk.Key]bool)
	for _, group := range groups {
		audited.isIntact = audited.isIntact && s.countLost(s.startChecks(group.Parity)) == 0
		audited.hasWithheldShard = audited.hasWithheldShard || slices.ContainsFunc(group.ListShards(), s.blocked.withholdsChunk)
		for _, member := range group.Members {
			if len(group.ZeroedRanges) == 0 && s.isContent(member) {
				members[member.Key] = true
			}
		}
		s.recordGroup(group)
	}
	audited.memberCount = len(members)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasList[s.scope] = true
	return audited
}

func (a *auditor) isContent(ref parity.Ref) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	record := a.chunks[ref.Key]
	return record != nil && !record.isParity
}

func (s *scopeAudit) startChecks(refs []parity.Ref) (records []*auditRecord) {
	for _, ref := range refs {
		records = append(records, s.startCheck(ref, s.scope))
	}
	return records
}

func (a *auditor) countLost(records []*auditRecord) (count int) {
	for _, record := range records {
		if !a.isAvailable(record) {
			count++
		}
	}
	return count
}

// groupHealth is the state of one parity group.
type groupHealth struct {
	// scope is the manifest whose list has the group. A reader in any other scope does not find it.
	scope manifest.CID
	parity.Group
	// metadata has the block hashes, which verify a range without the rest of its chunk.
	metadata *auditRecord
	// impaired has the shards of which blocks are lost or withheld.
	impaired []*auditRecord
}

func (s *scopeAudit) recordGroup(group parity.Group) {
	records := s.startChecks(group.ListShards())
	health := &groupHealth{scope: s.scope, Group: group, metadata: s.startCheck(group.Metadata, s.scope)}
	if !group.IsZero() {
		health.impaired = slices.DeleteFunc(slices.Clone(records), func(record *auditRecord) bool {
			return s.isAvailable(record) && !s.blocked.withholdsChunk(record.ref)
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records[:len(group.Members)] {
		record.groups = append(record.groups, health)
	}
}

// computeMargin returns the margin that the groups of its scope give to the range required of record's chunk, or -1.
// As for a partialReconstruction, that is the margin of the weakest block in its best group.
func (a *auditor) computeMargin(record *auditRecord, required extent) int {
	healths := record.listGroups(required.scope)
	if len(healths) == 0 {
		return -1
	}
	if !slices.ContainsFunc(healths, func(health *groupHealth) bool { return health.hasHashes(record.ref) }) {
		required = newWholeExtent(required.link)
	}
	margin := parity.MaxParityCount
	for block := range required.splitBlocks() {
		best := -1
		if record.hasRange(block) {
			best = 0
		}
		for _, health := range healths {
			best = max(best, a.computeGroupMargin(health, record, block))
		}
		margin = min(margin, best)
	}
	return margin
}

func (h *groupHealth) hasHashes(member parity.Ref) bool {
	index := slices.Index(h.Members, member)
	return index >= 0 && h.metadata.hasRange(extent{offset: h.GetHashesOffset(index), length: chunk.GetHashesSize(member.Size)})
}

func (a *auditor) computeGroupMargin(health *groupHealth, record *auditRecord, decoded extent) int {
	if isZeroed(health.Group, decoded) {
		return -1
	}
	margin := len(health.Parity)
	for _, shard := range health.impaired {
		if !shard.hasRange(decoded) || (shard != record && a.blocked.withholdsRange(shard.ref, decoded)) {
			margin--
		}
	}
	return margin
}

// rebuildFromScopes is rebuildChunk with the parity of any of scopes. It prefers a result with an authorization.
func (r *Resolver) rebuildFromScopes(ctx context.Context, scopes []manifest.CID, target parity.Ref) (data []byte, _ identity.Authorization, err error) {
	err = errNoParity
	for _, scope := range scopes {
		rebuilt, authorization, scopeErr := r.rebuildChunk(ctx, scope, target)
		switch {
		case authorization != nil:
			return rebuilt, authorization, nil
		case scopeErr == nil || errors.Is(err, errNoParity):
			data, err = rebuilt, scopeErr
		}
	}
	return data, nil, err
}

// rebuildChunk reconstructs the manifest scope, or a member or parity chunk of one of its groups.
func (r *Resolver) rebuildChunk(ctx context.Context, scope manifest.CID, target parity.Ref) (data []byte, authorization identity.Authorization, err error) {
	err = errNoParity
	if !scope.IsManifest {
		return nil, nil, err
	}
	scan, whole := r.newListScan(scope, true), newRefExtent(target, 0, target.Size)
	whole.scope = scope
	if target.Key == scope.Key {
		for _, list := range scan.findLists(ctx) {
			return list.Manifest, list.Authorization, nil
		}
		return nil, nil, cmp.Or(scan.err, err)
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
			authorization = r.findAuthorization(ctx, group, index)
		}
		if err == nil && authorization != nil {
			break
		}
	}
	if err == nil {
		return data, authorization, nil
	}
	if len(groups) > 0 {
		partial := newSparseExtent(whole)
		r.newPartialReconstruction(ctx, whole, groups, nil).fillBlocks(ctx, partial, false)
		if partial.isComplete() {
			return partial.data, authorization, nil
		}
	}
	return nil, nil, cmp.Or(scan.err, err)
}

// findAuthorization returns nil if the authorizations in the group's metadata are lost or false.
func (r *Resolver) findAuthorization(ctx context.Context, group parity.Group, index int) identity.Authorization {
	offset := group.GetHashesOffset(len(group.Members)) // The block hashes before it may be damaged.
	encoded, err := r.readUnlessMissing(ctx, newRefExtent(group.Metadata, offset, group.Metadata.Size-offset))
	if err != nil {
		return nil
	}
	authorization, _ := group.FindAuthorization(append(make([]byte, offset), encoded...), index)
	return authorization
}

package audit

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// maxConcurrentScopes bounds the memory of the parity that an audit adds at once.
const maxConcurrentScopes = 4

// checkScope checks the parity of a manifest, and adds it again if that is needed and possible.
func (a *auditor) checkScope(scope manifest.Link) {
	isComplete := a.checkLists(scope.CID)
	if a.Saver != nil && a.ctx.Err() == nil {
		a.completeParity(scope, isComplete)
	}
	if a.OnWeakenedParity != nil && len(a.blocked) > 0 && a.hasWeakenedParity(scope.CID) {
		a.OnWeakenedParity()
	}
}

// hasWeakenedParity reports whether scope has a served chunk of which every group has a withheld shard.
func (a *auditor) hasWeakenedParity(scope manifest.CID) bool {
	isUnimpaired := func(health *groupHealth) bool { return len(a.blocked.ListWithheld(health.Group)) == 0 }
	return slices.ContainsFunc(a.scopeRecords[scope], func(record *auditRecord) bool {
		a.mutex.Lock()
		groups := record.listGroups(scope)
		a.mutex.Unlock()
		isServed := !a.blocked.WithholdsChunk(record.ref) && a.isAvailable(record)
		return isServed && len(groups) > 0 && !slices.ContainsFunc(groups, isUnimpaired)
	})
}

func (a *auditor) completeParity(scope manifest.Link, isComplete bool) {
	if !isComplete || len(a.listOmittedMembers(scope, a.blocked, a.lacksWholeGroup)) > 0 {
		savedBytes, err := addParity(a.ctx, a.resolver, scope, a.blocked, a.Saver, a.Upload)
		a.recordAddedParity(scope, savedBytes, err)
	}
	if len(a.blocked) > 0 {
		omittedPacks := a.listOmittedMembers(scope, nil, a.lacksPartialGroup)
		savedBytes, err := replaceBlockedParity(a.ctx, a.resolver, scope.CID, a.blocked, omittedPacks, newSavedGroups(), a.Saver, a.Upload)
		a.recordAddedParity(scope, savedBytes, err)
	}
}

// listOmittedMembers returns the available chunks of scope for which lacksGroup is true, although the groups
// of addParity with blocked would have them. addParity omits the chunks that are withheld when it runs.
func (a *auditor) listOmittedMembers(scope manifest.Link, blocked files.Blocklist, lacksGroup func(parity.Ref, []*groupHealth) bool) []parity.Ref {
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
	members, err := listAffordableMembers(a.ctx, a.resolver, scope, blocked)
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
	return !slices.ContainsFunc(groups, func(health *groupHealth) bool { return len(health.ZeroedRanges) == 0 }) && !a.blocked.WithholdsChunk(ref)
}

// lacksPartialGroup reports whether ref is withheld only in part, and groups is empty.
func (a *auditor) lacksPartialGroup(ref parity.Ref, groups []*groupHealth) bool {
	return len(groups) == 0 && a.blocked.WithholdsChunk(ref) && len(files.ListOtherExtents(ref, a.blocked.ListWithheldRanges(ref))) > 0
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
	deadline := time.Now().Add(s.resolver.GetTimeout())
	for {
		err := s.addLists()
		if !errors.Is(err, download.ErrTimeout) || time.Now().After(deadline) {
			return err
		}
		if !rpc.Sleep(s.ctx, files.SearchRetryDelay) {
			return context.Cause(s.ctx)
		}
	}
}

func (s *scopeAudit) addLists() error {
	s.resolver.ForgetParitySearch(s.scope)
	scan := s.resolver.NewListScan(s.scope, true)
	for ref, list := range scan.FindLists(s.ctx) {
		// A further list may replace a group that has a withheld shard, or cover more chunks.
		audited := s.addCopy(ref, list)
		if audited != nil && s.isComplete(audited) && !audited.hasWithheldShard && audited.memberCount >= len(s.scopeRecords[s.scope]) {
			return nil
		}
	}
	if scan.Err != nil {
		return scan.Err
	}
	for _, list := range s.lists {
		s.addAbsentCopies(list)
	}
	for _, ref := range scan.Unread {
		if list := s.loadList(ref); files.DescribesScope(list, s.scope) {
			s.addCopy(ref, list)
		}
	}
	return nil
}

// addCopy returns nil for a copy that was read from a cache, and has no live replica.
func (s *scopeAudit) addCopy(ref parity.Ref, list *parity.List) *auditedList {
	record := s.startCheck(ref, s.scope)
	if !s.isListAvailable(record) {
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

// isListAvailable is isAvailable for a list or a page. One that is only offline can have groups that the audit does not know.
func (s *scopeAudit) isListAvailable(record *auditRecord) bool {
	isAvailable := s.isAvailable(record)
	if !isAvailable && s.ctx.Err() == nil && !record.IsLost {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasOfflineList[s.scope] = true
	}
	return isAvailable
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
	for _, data := range list.EncodeKnownCopies(list.copies[0].ref.Key) {
		record, isNew := s.ensureRecord(parity.Ref{Key: chunk.Sum(data), Size: len(data)}, true)
		if isNew {
			s.startRecordCheck(record, data)
		}
		list.addCopy(record)
	}
}

// loadList returns the first of copies that has a live replica and is valid, or nil. Unlike a reader, it
// waits for the whole timeout, and fails the audit if such a copy does not arrive.
func (s *scopeAudit) loadList(copies ...parity.Ref) *parity.List {
	for _, record := range s.startChecks(copies) {
		if !s.isListAvailable(record) {
			continue
		}
		request := files.NewRefExtent(record.ref, 0, record.ref.Size).BuildRequest()
		result := s.resolver.FetchFromHolders(s.ctx, request)
		if files.IsUnavailable(result.Err) || (result.Err != nil && !files.IsChunkFailure(result.Err)) {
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
		audited.hasWithheldShard = audited.hasWithheldShard || slices.ContainsFunc(group.ListShards(), s.blocked.WithholdsChunk)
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
			return s.isAvailable(record) && !s.blocked.WithholdsChunk(record.ref)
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
func (a *auditor) computeMargin(record *auditRecord, required files.Extent, hasRange rangeTest) int {
	healths := record.listGroups(required.Scope)
	if len(healths) == 0 {
		return -1
	}
	if !slices.ContainsFunc(healths, func(health *groupHealth) bool { return health.hasHashes(record.ref, hasRange) }) {
		required = files.NewWholeExtent(required.Link)
	}
	margin := parity.MaxParityCount
	for block := range required.SplitBlocks() {
		best := -1
		if hasRange(record, block) {
			best = 0
		}
		for _, health := range healths {
			best = max(best, a.computeGroupMargin(health, record, block, hasRange))
		}
		margin = min(margin, best)
	}
	return margin
}

func (h *groupHealth) hasHashes(member parity.Ref, hasRange rangeTest) bool {
	index := slices.Index(h.Members, member)
	return index >= 0 && hasRange(h.metadata, files.Extent{Offset: h.GetHashesOffset(index), Length: chunk.GetHashesSize(member.Size)})
}

func (a *auditor) computeGroupMargin(health *groupHealth, record *auditRecord, decoded files.Extent, hasRange rangeTest) int {
	if files.IsZeroed(health.Group, decoded) {
		return -1
	}
	margin := len(health.Parity)
	for _, shard := range health.impaired {
		if !hasRange(shard, decoded) || (shard != record && a.blocked.WithholdsRange(shard.ref, decoded)) {
			margin--
		}
	}
	return margin
}

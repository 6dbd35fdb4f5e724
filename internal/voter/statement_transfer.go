package voter

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// minPageSize is that of a first page, which usually ends a transfer.
	minPageSize = 32 << 10
	maxPageSize = 512 << 10
)

// statementTransfer is the part of an exchange between two voters that copies statements. Its zero value has ended.
type statementTransfer struct {
	log *statementLog
	// pullCount is the length of the target's log at its first answer, until this node has copied that many.
	pullCount uint32
	isPulling bool
	pageCount int
	// The target lacks no statement of log before index pushedCount, and has to get all before pushCount.
	pushedCount, pushCount uint32
}

// transferQueue lets the exchanges of a shard pull long remainders one after another. Each then finds
// most of its remainder copied.
type transferQueue struct {
	current *exchange
	waiting []*exchange
}

func (e *exchange) startStatements(first *wire.ShardAnswer) {
	s := e.replica.observer
	if e.transfer == transferNone || s == nil || first.Log == nil || first.Log.Head == s.log.getHead() {
		return
	}
	head := first.Log.Head
	e.statements = statementTransfer{log: s.log, pullCount: head.Count}
	if e.transfer != transferPull {
		e.statements.pushCount = s.log.getCount()
	}
	if s.log.hasPrefix(head) {
		e.statements.pushedCount = head.Count
	} else {
		// A push needs the page for its prefixes.
		e.statements.isPulling = e.statements.pushCount > 0 || !slices.Contains(s.log.copied, head)
	}
}

// storeStatementPage returns false if the exchange has failed.
func (e *exchange) storeStatementPage(answer *wire.ShardAnswer) bool {
	s, transfer, page := e.replica.observer, &e.statements, answer.Page
	if transfer.log == nil {
		return true
	}
	if transfer.log != s.log || answer.Log == nil {
		return false
	}
	if !transfer.isPulling {
		return true
	}
	if page == nil || page.End.Count < transfer.pullCount && len(page.Statements) == 0 || !s.copyStatements(page.Statements) {
		return false
	}
	transfer.pageCount++
	transfer.isPulling = page.End.Count < transfer.pullCount
	transfer.pushedCount = s.log.findLongestPrefix(listPagePrefixes(page))
	s.log.copied.add(page.End)
	return true
}

// continueStatements returns false once the statements are transferred. Otherwise it sends the next request, now or later.
func (e *exchange) continueStatements() bool {
	transfer := &e.statements
	if transfer.log == nil {
		return false
	}
	switch queue := &e.replica.observer.transferQueue; {
	case transfer.isPulling && transfer.pageCount == 0:
		e.pullStatements(minPageSize)
	case transfer.isPulling && (queue.current == nil || queue.current == e):
		queue.current = e
		// Waiting for the disk bounds the pending records.
		e.replica.observer.member.journal.notifyWhenSynced(func(bool) { e.pullStatements(maxPageSize) })
	case transfer.isPulling:
		queue.waiting = append(queue.waiting, e)
	default:
		e.leaveTransferQueue()
		return e.pushStatements()
	}
	return true
}

func (e *exchange) leaveTransferQueue() {
	if e.statements.log == nil || e.replica.observer.transferQueue.current != e {
		return
	}
	queue := &e.replica.observer.transferQueue
	queue.current = nil
	queue.waiting = slices.DeleteFunc(queue.waiting, func(other *exchange) bool { return other.isOver })
	if len(queue.waiting) > 0 {
		next := queue.waiting[0]
		queue.waiting = queue.waiting[1:]
		next.continueStatements()
	}
}

func (e *exchange) pullStatements(maxSize uint32) {
	query := &wire.LogQuery{Known: e.statements.log.listKnownPrefixes(), MaxSize: maxSize, IsCopy: true}
	e.send(wire.ShardRequest{IsDurable: e.request.IsDurable, Log: query})
}

func (e *exchange) pushStatements() (isSent bool) {
	transfer := &e.statements
	if transfer.pushedCount >= transfer.pushCount {
		return false
	}
	request := wire.ShardRequest{IsDurable: true}
	for size := 0; transfer.pushedCount < transfer.pushCount && size < maxPageSize && len(request.CopiedStatements) < maxRequestArrayLength; transfer.pushedCount++ {
		statement := transfer.log.getStatement(transfer.pushedCount)
		request.CopiedStatements = append(request.CopiedStatements, statement)
		size += statement.Size
	}
	e.send(request)
	return true
}

// maintainStatements follows each probe. Writes miss voters that are down or cut off, so the node compares
// its log with one other in each probeInterval.
func (s *shard) maintainStatements(probe *round) {
	s.isProbeRequested = false
	s.considerRebuild(probe)
	s.considerEntryRecovery()
	targets := slices.DeleteFunc(probe.listTargets(storesStatements), func(p peer) bool { return p.Key == s.key })
	turn := int(s.now/probeInterval) + int(s.key[len(s.key)-1])
	if len(targets) > 0 && s.isDerivedMerged && !s.syncing.isRunning() && turn != s.lastSyncTurn {
		s.lastSyncTurn = turn
		// Shards with the same voters choose the same one, and so share a call.
		target := targets[turn%len(targets)]
		s.syncing = s.startTask(func(t *task) { s.runRound(t, &round{targets: []peer{target}, transfer: transferStatements}) })
	}
}

// spreadStatements compares the log with all others. Clients can cause that at most once in maxTickInterval.
func (s *shard) spreadStatements() {
	if s.spreading.isRunning() {
		return
	}
	s.spreading = s.startTask(func(t *task) {
		endTime := s.now + maxTickInterval
		s.runRound(t, &round{transfer: transferStatements})
		t.waitUntil(endTime, func() bool { return false })
	})
}

// hasStatementHolders reports whether the open voters that answered, other than the caller if excludesCaller,
// include a write quorum that can store the caller's statements.
func (r *round) hasStatementHolders(excludesCaller bool) bool {
	s := r.replica.observer
	if s == nil || s.log.getCount() == 0 {
		return true
	}
	holderCount := 0
	for key, answer := range r.answers {
		if isOpen(answer) && storesStatements(answer) && (!excludesCaller || key != s.key) {
			holderCount++
		}
	}
	return holderCount >= s.quorumSize
}

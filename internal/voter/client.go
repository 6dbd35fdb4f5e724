package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxSavedKeyCount bounds the keys of one request.
	maxSavedKeyCount = 64
	// maxWriteCount bounds the concurrent writes to a shard. Further keys wait, and share a write.
	maxWriteCount = 2
	// spareVoterCount is how many voters beyond a quorum get the write of a client that saves NAT entries.
	spareVoterCount = 2
	// clientTimeout is how long an operation is retried.
	clientTimeout = 30 * time.Second
)

const (
	repairAdvice         = "a publisher has to run `lumen network repair`"
	foundingRepairAdvice = "a publisher has to run `lumen network repair --yes`"
)

var errNoList = fmt.Errorf("no peer answered with a voter list: check the connection; a new network needs %d directly "+
	"reachable nodes and a first bootstrap peer with --founder, and `lumen status` on that peer says what is missing", QuorumSize)

// client is the part of every node that writes and looks up marks.
type client struct {
	shards []*clientShard
	listSources
	pageWindow pageWindow
}

// newClient starts from the lists of local, unless it is nil.
func newClient(m *machine, shardCount int, local *member) *client {
	c := new(client)
	for index := range shardCount {
		c.shards = append(c.shards, &clientShard{client: c, replica: replica{machine: m, index: uint8(index), list: noList}})
		if local != nil {
			c.shards[index].local = &local.shards[index].replica
		}
	}
	return c
}

// clientShard fetches its list when it needs one. Any list is safe to start from, so it is only a cache.
type clientShard struct {
	replica
	client *client
	// local is the same shard of this storage node, or nil.
	local *replica
	// queued is the write that new keys join, or nil.
	queued     *markWrite
	writeCount int
	// lastQuorum has the voters that confirmed the last write, and hasWriteFailed is set if too few did.
	lastQuorum     []peer
	hasWriteFailed bool
	// nextFetchTime limits the requests for the list, and fetches has those that may be pending.
	nextFetchTime time.Duration
	fetches       []*round
}

type markWrite struct {
	keys []wire.SavedKey
	task *task
	err  error
}

// retry calls attempt, with a list, until it succeeds or clientTimeout has passed.
func (c *clientShard) retry(t *task, attempt func() error) error {
	if c.local != nil {
		c.adoptList(c.local.list)
		if c.local.isCertified() && c.local.list.Epoch == c.list.Epoch {
			c.certificates = c.local.certificates
		}
	}
	err := errNoList
	startTime := c.now
	var attemptTime time.Duration
	// An attempt takes under half of clientTimeout, unless the process is suspended.
	for elapsed := time.Duration(0); elapsed < clientTimeout && !t.isCanceled; elapsed += min(c.now-attemptTime, clientTimeout/2) {
		attemptTime = c.now
		c.outdatedList = nil
		previous := c.list
		if previous != noList {
			err = attempt()
			if _, isFinal := errors.AsType[finalError](err); err == nil || isFinal {
				return err
			}
		}
		if c.list != previous {
			continue
		}
		c.fetchList(c.now > startTime)
		t.waitUntil(c.getRetryTime(startTime, maxBackoff), func() bool { return c.list != previous })
		if c.outdatedList != nil && c.list == previous {
			// The voters may never learn a change whose author has stopped.
			c.setList(c.outdatedList)
		}
	}
	return err
}

func (c *clientShard) waitForList(t *task) error {
	return c.retry(t, func() error { return nil })
}

// prepareWrite fetches the first list and dials its voters.
func (c *clientShard) prepareWrite(t *task) {
	if c.list == noList && c.waitForList(t) == nil {
		c.exchangeLists(c.listWriteTargets())
	}
}

func (c *clientShard) writeMark(t *task, key wire.SavedKey) error {
	if c.queued == nil || len(c.queued.keys) == maxSavedKeyCount {
		c.queued = c.startWrite()
	}
	write := c.queued
	write.keys = append(write.keys, key)
	if !t.waitUntil(noDeadline, func() bool { return write.task.isDone }) {
		return errors.New("the write of the mark was canceled")
	}
	return write.err
}

func (c *clientShard) startWrite() *markWrite {
	write := new(markWrite)
	write.task = c.startTask(func(t *task) {
		t.waitUntil(c.now+time.Second, func() bool { return c.writeCount < maxWriteCount })
		if c.queued == write {
			c.queued = nil
		}
		c.writeCount++
		write.err = c.retry(t, func() error { return c.attemptWrite(t, write.keys) })
		c.writeCount--
	})
	return write
}

func (c *clientShard) attemptWrite(t *task, keys []wire.SavedKey) error {
	first := &round{targets: c.listWriteTargets(), request: wire.ShardRequest{Saved: keys}, hasQuorum: (*round).hasWriteQuorum}
	isPartial := len(first.targets) < len(c.list.listVoters())
	if isPartial {
		first.hasQuorum = (*round).hasOpenQuorum
	}
	c.hasWriteFailed = !c.write(t, first)
	c.lastQuorum = first.listTargets(isOpen)
	if c.hasWriteFailed {
		return first.createQuorumError("confirmed", isOpen)
	}
	if isPartial {
		c.notifyPeers(c.lastQuorum[:1], wire.ShardRequest{Saved: keys, Spread: true})
	}
	return nil
}

// listWriteTargets returns all voters, or few if NAT entries are short: the 16 lists of a large network
// have 320 different voters.
func (c *clientShard) listWriteTargets() []peer {
	voters, targetCount := c.list.listVoters(), c.quorumSize+spareVoterCount
	if len(voters) <= targetCount || c.hasWriteFailed || !c.isShortOfNATEntries() {
		return voters
	}
	// Each client has its own first voter, which spreads the load and keeps its sessions in use.
	offset := int(c.key[0]) % len(voters)
	var preferred, others []peer
	for _, voter := range slices.Concat(voters[offset:], voters[:offset]) {
		if containsKey(c.lastQuorum, voter.Key) {
			preferred = append(preferred, voter)
		} else {
			others = append(others, voter)
		}
	}
	return append(preferred, others...)[:targetCount]
}

// findMark returns false without an error only if no write of the mark had completed at its start.
func (c *clientShard) findMark(t *task, p position, canDeny func(*round) bool) (isMarked bool, err error) {
	err = c.retry(t, func() error {
		request := wire.ShardRequest{Query: new(uint64(p)), HasWideWrites: true}
		read := &round{request: request, hasQuorum: func(r *round) bool { return r.countAnswers(hasMark) > 0 || canDeny(r) }}
		if !c.runRound(t, read) {
			return read.createQuorumError("denied", isMerged)
		}
		isMarked = read.countAnswers(hasMark) > 0
		return nil
	})
	return isMarked, err
}

func (r *round) createQuorumError(verb string, isCounted func(*wire.ShardAnswer) bool) error {
	if !r.list.IsComplete && r.hasReadQuorum() && r.hasOpenQuorum() {
		return fmt.Errorf("the upgrade or repair of shard %d is unfinished: %s", r.replica.index, repairAdvice)
	}
	return fmt.Errorf("no quorum: %d of the %d voters of shard %d %s the mark; if the others are permanently gone, %s",
		r.countAnswers(isCounted), len(r.targets), r.replica.index, verb, repairAdvice)
}

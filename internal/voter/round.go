package voter

import (
	"maps"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxResendDelay bounds the time between two requests of one round to one target.
const maxResendDelay = 16 * time.Second

// replica is what a voter, a client or a repair knows of one shard.
type replica struct {
	*machine
	trustState
	index uint8
	list  *list
	marks markSet
	// sendsLists is false for a client, whose lists no node accepts.
	sendsLists bool
	// outdatedList is the last list in an answer that lacked a part of list.
	outdatedList *list
	// mayBeOutdated is set when a client or an untrusted peer has another list.
	mayBeOutdated bool
	// highestEpoch is the highest in a valid list of a peer, and highestEpochSigner the key that signed it.
	highestEpoch       uint64
	highestEpochSigner identity.PublicKey
	// reservation is the highest that a repair has sent to this storage node, or that this repair has seen.
	reservation wire.EpochReservation
	// unconfirmed has the voters that have missed the second round of a write.
	unconfirmed map[identity.PublicKey]bool
	// observer is set in a storage node.
	observer *shard
}

func (r *replica) adoptList(other *list) {
	r.setList(r.list.merge(other))
}

func (r *replica) setList(next *list) {
	previous := r.list
	if next == previous || len(next.Seats) > maxSeatCount {
		return
	}
	r.list = next
	r.discardEvidence(previous)
	if r.observer != nil {
		r.observer.observeList(previous)
	}
}

// verifyList returns a peer's list, or no list for an invalid one.
func (r *replica) verifyList(encoded []byte) *list {
	received, err := decodeList(encoded)
	if err != nil || received.Epoch > upgradeEpoch && received.Epoch != r.list.Epoch && r.getEpochValidity(received) == epochInvalid {
		return noList
	}
	if received.Epoch > r.highestEpoch {
		r.highestEpoch, r.highestEpochSigner = received.Epoch, received.Authorization.GetPublisher()
	}
	return received
}

// hasOtherEpoch reports whether answer came with a list of another epoch than the replica's.
func (r *replica) hasOtherEpoch(answer *wire.ShardAnswer) bool {
	other, err := decodeList(answer.List)
	return err != nil || answer.ListDigest == 0 || other != noList && other.Epoch != r.list.Epoch
}

// storeMarks returns false if a bucket would exceed maxCount.
func (r *replica) storeMarks(maxCount int, buckets ...wire.MarkBucket) bool {
	for _, marks := range buckets {
		added, ok := r.marks.add(marks, maxCount)
		if !ok {
			return false
		}
		if len(added.Suffixes) > 0 && r.observer != nil {
			r.observer.observeMarks(added)
		}
	}
	return true
}

// round sends one request to many nodes, and collects the answers that have the caller's list.
type round struct {
	// targets defaults to the voters.
	targets  []peer
	request  wire.ShardRequest
	transfer transferMode
	// hasQuorum ends the round. If it is nil, each target is asked once, and the round succeeds when
	// all have answered or failed.
	hasQuorum func(*round) bool
	// isOptimal, if set, extends a round that has a quorum until it holds, by at most the round's duration so far.
	isOptimal func(*round) bool
	// isRefused, if set, ends the round without a quorum.
	isRefused func(*round) bool
	// isPersistent continues a round in which all targets have answered or failed without a quorum.
	isPersistent bool
	// earlierDuration is that of the earlier attempts, whose backoff the round continues.
	earlierDuration time.Duration
	// acceptsAnyList is for rounds that decide nothing by a quorum.
	acceptsAnyList bool
	// trustsTargets is for peers that are about to become voters.
	trustsTargets bool

	replica *replica
	list    *list
	answers map[identity.PublicKey]*wire.ShardAnswer
	// attempted has the targets that have answered or failed, and retries those to ask again.
	attempted map[identity.PublicKey]bool
	retries   []peer
	isQuorate bool
	hasFailed bool
	isOver    bool
}

// runRound returns false if the round ends without a quorum, or if the list changes.
func (r *replica) runRound(t *task, current *round) bool {
	current.start(r)
	defer func() { current.isOver = true }()
	for startTime := r.now - current.earlierDuration; ; {
		if !t.waitUntil(r.getRetryTime(startTime, maxResendDelay), current.isDecided) {
			return false
		}
		if current.isQuorate && current.isOptimal != nil && !t.waitUntil(2*r.now-startTime, current.isSettled) {
			return false
		}
		if current.isDecided() {
			return !current.isObsolete() && (current.isQuorate || current.hasQuorum == nil)
		}
		if current.hasQuorum != nil {
			for _, target := range current.retries {
				current.startExchange(target)
			}
		}
		current.retries = nil
	}
}

// write runs first as a durable round, and then checks that the same processes still have the
// list. There was then an instant at which the whole quorum held the write, which a disk that is
// restored between two answers of one round would prevent.
func (r *replica) write(t *task, first *round) bool { return r.writeAndRead(t, first, new(round)) }

// writeAndRead uses read as the second round of write. Its answers follow that instant.
func (r *replica) writeAndRead(t *task, first, read *round) bool {
	first.request.IsDurable = true
	hasWriteQuorum := first.hasQuorum
	// A voter that answers first and never confirms would be in every quorum, and fail every write.
	first.hasQuorum = func(all *round) bool {
		reliable := *all
		if len(r.unconfirmed) > 0 && len(all.attempted) < len(all.targets) {
			reliable.answers = maps.Clone(all.answers)
			maps.DeleteFunc(reliable.answers, func(key identity.PublicKey, _ *wire.ShardAnswer) bool { return r.unconfirmed[key] })
		}
		return hasWriteQuorum(&reliable)
	}
	if !r.runRound(t, first) {
		return false
	}
	hasReadQuorum := read.hasQuorum
	read.targets = first.listTargets(hasAnswered)
	read.hasQuorum = func(second *round) bool {
		confirmed := *first
		confirmed.answers = make(map[identity.PublicKey]*wire.ShardAnswer)
		for key, answer := range second.answers {
			if answer.BootID == first.answers[key].BootID {
				confirmed.answers[key] = first.answers[key]
			}
		}
		return hasWriteQuorum(&confirmed) && (hasReadQuorum == nil || hasReadQuorum(second))
	}
	isWritten := r.runRound(t, read)
	if !read.isObsolete() {
		r.recordConfirmations(first, read)
	}
	return isWritten
}

func (r *replica) recordConfirmations(first, second *round) {
	for key := range second.attempted {
		if answer := second.answers[key]; answer != nil && answer.BootID == first.answers[key].BootID {
			delete(r.unconfirmed, key)
		} else if r.unconfirmed != nil {
			r.unconfirmed[key] = true
		} else {
			r.unconfirmed = map[identity.PublicKey]bool{key: true}
		}
	}
	maps.DeleteFunc(r.unconfirmed, func(key identity.PublicKey, _ bool) bool { return !r.list.hasSeat(key, seat.isListed) })
}

func (r *replica) writeList(t *task) bool {
	return r.write(t, &round{hasQuorum: (*round).hasWriteQuorum})
}

// exchangeLists merges the lists of this node and of each target, in the background.
func (r *replica) exchangeLists(targets []peer) *round {
	return r.notifyPeers(targets, wire.ShardRequest{})
}

// notifyPeers sends request to each target, and awaits no answer.
func (r *replica) notifyPeers(targets []peer, request wire.ShardRequest) *round {
	notification := &round{targets: targets, request: request, acceptsAnyList: true}
	if len(targets) > 0 {
		notification.start(r)
	}
	return notification
}

func (r *round) start(owner *replica) {
	r.replica = owner
	r.list = owner.list
	r.answers = make(map[identity.PublicKey]*wire.ShardAnswer)
	r.attempted = make(map[identity.PublicKey]bool)
	if r.targets == nil {
		r.targets = r.list.listVoters()
	}
	for _, target := range r.targets {
		r.startExchange(target)
	}
}

func (r *round) isObsolete() bool { return !r.acceptsAnyList && r.replica.list != r.list }

func (r *round) isDecided() bool {
	return r.isQuorate || r.hasFailed || r.isObsolete() || !r.isPersistent && len(r.attempted) == len(r.targets)
}

func (r *round) isSettled() bool {
	return r.isObsolete() || len(r.attempted) == len(r.targets) || r.isQuorate && r.isOptimal(r)
}

// recordOutcome takes the answer of target, or nil for a failure.
func (r *round) recordOutcome(target peer, answer *wire.ShardAnswer) {
	if r.isOver || r.isQuorate && r.isOptimal == nil {
		return
	}
	r.attempted[target.Key] = true
	if answer != nil {
		r.answers[target.Key] = answer
	}
	// The failure of the last target can complete hasIntactQuorum.
	r.isQuorate = r.hasQuorum != nil && len(r.answers) > 0 && r.hasQuorum(r)
	r.hasFailed = r.isRefused != nil && r.isRefused(r)
	if !isOpen(answer) || !isMerged(answer) {
		r.retries = append(r.retries, target)
	}
}

// listTargets never returns nil. accept gets nil for a target without an answer.
func (r *round) listTargets(accept func(*wire.ShardAnswer) bool) []peer {
	targets := []peer{}
	for _, target := range r.targets {
		if accept(r.answers[target.Key]) {
			targets = append(targets, target)
		}
	}
	return targets
}

func (r *round) countAnswers(accept func(*wire.ShardAnswer) bool) (count int) {
	for _, answer := range r.answers {
		if accept(answer) {
			count++
		}
	}
	return count
}

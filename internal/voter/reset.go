package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// repairStepTimeout is how long a step of a repair is retried.
const repairStepTimeout = time.Minute

// shardRepair replaces the list of one shard. Its steps are survey, reset and complete; between the
// last two, the caller adds the marks of all stored chunks.
type shardRepair struct {
	replica
	// census has the answers of all nodes, and oldList is the merge of their lists.
	census    *round
	oldList   *list
	condition Condition
	// epoch is the one that reset created.
	epoch uint64
}

func newShardRepair(m *machine, index uint8) *shardRepair {
	return &shardRepair{replica: replica{machine: m, index: index, list: noList, sendsLists: true}}
}

// retry calls attempt until it succeeds, or has failed for repairStepTimeout after its first failure.
func (r *shardRepair) retry(t *task, description string, attempt func() bool) error {
	if attempt() {
		return nil
	}
	for startTime := r.now; r.now < startTime+repairStepTimeout && t.backOff(startTime); {
		if attempt() {
			return nil
		}
	}
	return fmt.Errorf("shard %d: too few nodes answered within %v to %s", r.index, repairStepTimeout, description)
}

// survey collects the lists of nodes, which is not empty, and probes the voters.
func (r *shardRepair) survey(t *task, nodes []peer) error {
	r.census = &round{targets: nodes, acceptsAnyList: true}
	r.runRound(t, r.census)
	return r.retry(t, "probe the voters", func() bool {
		probe := &round{request: wire.ShardRequest{IsDurable: true}}
		if !r.runRound(t, probe) {
			return false
		}
		for _, voter := range probe.listTargets(hasAnswered) {
			r.census.answers[voter.Key] = probe.answers[voter.Key]
			if !containsKey(r.census.targets, voter.Key) {
				r.census.targets = append(slices.Clip(r.census.targets), voter)
			}
		}
		r.oldList = r.list
		r.condition = r.list.getCondition(probe.getCondition())
		return true
	})
}

// listOldVoters returns the voters of the old list that did, or did not, answer the survey.
func (r *shardRepair) listOldVoters(isResponsive bool) []peer {
	return r.oldList.listNodes(func(s seat) bool { return s.isListed() && hasAnswered(r.census.answers[s.Key]) == isResponsive })
}

// checkPreconditions returns an error if reset would be unsafe, or would leave the shard without voters.
func (r *shardRepair) checkPreconditions() error {
	if count := r.census.countAnswers(isEligible); count < r.quorumSize {
		return fmt.Errorf("%d directly reachable nodes can vote, expected at least %d: start or upgrade more nodes", count, r.quorumSize)
	}
	if r.oldList == noList && !r.census.hasBootstrapMajority() {
		return errors.New("no node has a voter list, and most bootstrap peers did not answer: start them, or remove them from the network file")
	}
	return nil
}

// reset ends the old epoch, and installs a list that accepts writes but denies nothing.
func (r *shardRepair) reset(t *task, authorize func(epoch uint64) identity.Authorization) error {
	epoch := (r.list.Epoch>>epochSuffixBits+1)<<epochSuffixBits | uint64(r.random.Uint32())
	fence := newList(listContents{Epoch: epoch, Authorization: authorize(epoch)})
	r.adoptList(fence)

	// The old voters must stop denying before the new ones acknowledge a write.
	if oldVoters := r.listOldVoters(true); len(oldVoters) > 0 {
		err := r.retry(t, "stop the old voters; stop those whose disks have failed", func() bool {
			return r.write(t, &round{targets: oldVoters, hasQuorum: (*round).isUnanimous})
		})
		if err != nil {
			return err
		}
	}
	var candidates []peer
	err := r.retry(t, "choose new voters", func() bool {
		broadcast := &round{targets: r.census.listTargets(hasAnswered), request: wire.ShardRequest{IsDurable: true}}
		isSent := r.runRound(t, broadcast)
		candidates = broadcast.listTargets(isEligible)
		return isSent && len(candidates) >= r.quorumSize
	})
	if err != nil {
		return err
	}
	r.epoch = epoch
	r.adoptList(fence.addSeats(selectBest(candidates, r.index, r.seatCount), epoch))
	if err := r.publishList(t); err != nil {
		return err
	}
	// These cover the chunks whose holders and provider records are all offline.
	return r.retry(t, "copy the old voters' marks", func() bool {
		return r.runRound(t, &round{targets: r.listOldVoters(true), transfer: transferPull})
	})
}

// complete writes the collected marks, and then lets the voters deny.
func (r *shardRepair) complete(t *task) error {
	err := r.retry(t, "write the marks", func() bool {
		// The first round waits for every voter, and not only for a quorum.
		return r.runRound(t, &round{transfer: transferBoth}) && r.write(t, &round{transfer: transferBoth, hasQuorum: (*round).hasDerivedWriteQuorum})
	})
	if err != nil {
		return err
	}
	if r.list.Epoch != r.epoch {
		return fmt.Errorf("shard %d: another repair has superseded this one", r.index)
	}
	contents := r.list.listContents
	contents.Seats = slices.Clone(contents.Seats)
	contents.IsComplete = true
	r.adoptList(newList(contents))
	return r.publishList(t)
}

// publishList writes the list, and sends it to all nodes, from which clients get it.
func (r *shardRepair) publishList(t *task) error {
	err := r.retry(t, "write the voter list", func() bool { return r.writeList(t) })
	r.runRound(t, &round{targets: r.census.listTargets(hasAnswered), acceptsAnyList: true})
	return err
}

package voter

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"
	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// maxRepairCallCount bounds the concurrent calls of a repair, whose rounds go to every node.
	maxRepairCallCount = 256
	// maxRevokedEpochCounter keeps a revoked key from signing an epoch that no repair can exceed.
	maxRevokedEpochCounter = 1 << 16
)

// RepairOptions holds the parameters of Repair.
type RepairOptions struct {
	Publisher *identity.Publisher
	// All selects the healthy shards too.
	All bool
	// Confirm, if set, gets the plan before anything is changed. Its error ends the repair.
	Confirm func(RepairReport) error
}

// RepairReport is the plan of a repair, and afterwards its result.
type RepairReport struct {
	// NodeCount is the number of directly reachable nodes, and UpgradedNodeCount that of those that can vote.
	NodeCount         int `json:"node_count"`
	UpgradedNodeCount int `json:"upgraded_node_count"`
	// Shards has the indexes of the shards to repair.
	Shards []int `json:"shards"`
	// UnresponsiveVoters has those shards' voters that did not answer, as KEY@HOST:PORT. They must be stopped.
	UnresponsiveVoters []string `json:"unresponsive_voters"`
	// MarkCount is the number of marks written.
	MarkCount int `json:"mark_count"`
}

type repairSession struct {
	authorization identity.Authorization
	calls         *semaphore.Weighted
}

// deriveStatement returns a value that a publisher signs like a chunk key. BLAKE3's key derivation
// mode keeps it apart from the key of every chunk.
func deriveStatement(purpose string, subject []byte) (statement chunk.Key) {
	blake3.DeriveKey(statement[:], "lumen/"+purpose, subject)
	return statement
}

func deriveCallerStatement(key identity.PublicKey) chunk.Key {
	return deriveStatement("repair-caller/1", key[:])
}

func deriveEpochStatement(epoch uint64) chunk.Key {
	return deriveStatement("repair-epoch/1", binary.BigEndian.AppendUint64(nil, epoch))
}

func (s *Service) isEpochAuthorized(epoch uint64, authorization identity.Authorization) bool {
	// A list stays in use after the publisher that repaired it is revoked.
	err := s.publishers.Verify(deriveEpochStatement(epoch), authorization)
	return err == nil || errors.Is(err, identity.ErrRevoked) && epoch>>epochSuffixBits < maxRevokedEpochCounter
}

// Repair replaces the lists of the shards that refuse writes or cannot deny. An interrupted repair
// is safe, and has to be repeated.
func (s *Service) Repair(ctx context.Context, options RepairOptions) (report RepairReport, err error) {
	networkID, statement := s.config.Network.ID, deriveCallerStatement(s.machine.key)
	session := &repairSession{authorization: options.Publisher.Authorize(networkID, statement), calls: semaphore.NewWeighted(maxRepairCallCount)}
	if err := s.publishers.Verify(statement, session.authorization); err != nil {
		return report, err
	}
	if s.member != nil || !s.repair.CompareAndSwap(nil, session) {
		return report, errors.New("a repair needs a client of its own")
	}
	defer s.repair.Store(nil)

	repairs, report, err := s.planRepair(ctx, options.All)
	if err == nil && len(repairs) > 0 && options.Confirm != nil {
		err = options.Confirm(report)
	}
	if err != nil || len(repairs) == 0 {
		return report, err
	}
	authorize := func(epoch uint64) identity.Authorization {
		return options.Publisher.Authorize(networkID, deriveEpochStatement(epoch))
	}
	if err := s.runRepairStep(ctx, repairs, func(r *shardRepair, t *task) error { return r.reset(t, authorize) }); err != nil {
		return report, err
	}
	if err := s.collectMarks(ctx, repairs, report.NodeCount); err != nil {
		return report, err
	}
	if err := s.runRepairStep(ctx, repairs, (*shardRepair).complete); err != nil {
		return report, err
	}
	for _, r := range repairs {
		for _, b := range r.marks.buckets {
			report.MarkCount += b.suffixes.count
		}
	}
	return report, nil
}

func (s *Service) planRepair(ctx context.Context, selectsAll bool) (repairs []*shardRepair, report RepairReport, err error) {
	nodes, err := s.listAllNodes(ctx)
	if err != nil {
		return nil, report, fmt.Errorf("list the nodes: %w", err)
	}
	for index := range uint8(ShardCount) {
		repairs = append(repairs, newShardRepair(&s.machine, index))
	}
	earlierRefusal := s.refusal.Load()
	if err := s.runRepairStep(ctx, repairs, func(r *shardRepair, t *task) error { return r.survey(t, nodes) }); err != nil {
		return nil, report, err
	}
	census := repairs[0].census
	report = RepairReport{NodeCount: len(census.answers), UpgradedNodeCount: census.countAnswers(hasAnswered), Shards: []int{}, UnresponsiveVoters: []string{}}
	if refusal := s.refusal.Load(); refusal != earlierRefusal && 2*report.UpgradedNodeCount < len(nodes) {
		return nil, report, fmt.Errorf("%w: %w", identity.ErrUnauthorized, *refusal)
	}
	repairs = slices.DeleteFunc(repairs, func(r *shardRepair) bool { return r.condition == ConditionHealthy && !selectsAll })
	for _, r := range repairs {
		if err := errors.Join(r.checkPreconditions(), checkCoverage(report.UpgradedNodeCount, report.NodeCount)); err != nil {
			return nil, report, err
		}
		report.Shards = append(report.Shards, int(r.index))
		for _, voter := range r.listOldVoters(false) {
			report.UnresponsiveVoters = append(report.UnresponsiveVoters, fmt.Sprintf("%s@%s", voter.Key, voter.Address))
		}
	}
	slices.Sort(report.UnresponsiveVoters)
	report.UnresponsiveVoters = slices.Compact(report.UnresponsiveVoters)
	return repairs, report, nil
}

// runRepairStep lets the other shards finish the step if one fails, since a reset blocks writes.
func (s *Service) runRepairStep(ctx context.Context, repairs []*shardRepair, step func(*shardRepair, *task) error) error {
	return s.runTask(ctx, func(t *task) (err error) {
		runForEach(t, repairs, func(t *task, r *shardRepair) {
			if stepErr := step(r, t); stepErr != nil {
				err = stepErr
			}
		})
		return err
	})
}

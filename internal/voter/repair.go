package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"
	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// maxRepairCallCount bounds the concurrent calls of a repair, whose rounds go to every node.
const maxRepairCallCount = 256

// RepairOptions holds the parameters of Repair.
type RepairOptions struct {
	Publisher *identity.Publisher
	// All also adds missing marks to the healthy shards, which keep their lists.
	All bool
	// Shards, unless empty, has the only shards to examine and repair. Several machines can so divide a repair.
	Shards []int
	// AssumeStopped states that the voters that do not answer are stopped, and not merely cut off, and
	// gives up the marks that only they have. It covers the voters that earlier repairs have replaced.
	AssumeStopped bool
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
	// UnresponsiveVoters has the voters of Shards and IncompleteShards that did not answer, as KEY@HOST:PORT.
	UnresponsiveVoters []string `json:"unresponsive_voters"`
	// IncompleteShards has the shards that are left as they are without RepairOptions.AssumeStopped,
	// because marks may exist only on voters that did not answer. Absent keys still time out in them.
	IncompleteShards []int `json:"incomplete_shards"`
	// MayBePartitioned means that the marks come from the nodes that answered, so that the chunks of
	// nodes that are cut off get none. Such a repair needs RepairOptions.AssumeStopped.
	MayBePartitioned bool `json:"-"`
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

// Repair replaces the lists of the shards that refuse writes or cannot deny. An interrupted repair
// is safe, and has to be repeated.
func (s *Service) Repair(ctx context.Context, options RepairOptions) (report RepairReport, err error) {
	if index := slices.IndexFunc(options.Shards, func(shard int) bool { return shard < 0 || shard >= ShardCount }); index >= 0 {
		return report, fmt.Errorf("shard %d does not exist, expected 0 to %d", options.Shards[index], ShardCount-1)
	}
	networkID, statement := s.config.Network.ID, deriveCallerStatement(s.machine.key)
	session := &repairSession{authorization: options.Publisher.Authorize(networkID, statement), calls: semaphore.NewWeighted(maxRepairCallCount)}
	if err := s.config.Authorizer.VerifyPublisher(statement, session.authorization); err != nil {
		return report, err
	}
	if s.member != nil || !s.repair.CompareAndSwap(nil, session) {
		return report, errors.New("a repair needs a client of its own")
	}
	defer s.repair.Store(nil)

	repairs, report, err := s.planRepair(ctx, options)
	if err == nil && len(repairs) > 0 && options.Confirm != nil {
		err = options.Confirm(report)
	}
	if err != nil || len(repairs) == 0 {
		return report, err
	}
	authorize := func(statement chunk.Key) identity.Authorization {
		return options.Publisher.Authorize(networkID, statement)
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
	if err := s.runRepairStep(ctx, repairs, (*shardRepair).waitForRebuild); err != nil {
		return report, err
	}
	report.IncompleteShards = slices.DeleteFunc(report.IncompleteShards, func(index int) bool { return slices.Contains(report.Shards, index) })
	for _, r := range repairs {
		if !r.isComplete {
			report.IncompleteShards = append(report.IncompleteShards, int(r.index))
		}
		report.MarkCount += r.countKeyMarks()
	}
	slices.Sort(report.IncompleteShards)
	return report, nil
}

func (s *Service) planRepair(ctx context.Context, options RepairOptions) (repairs []*shardRepair, report RepairReport, err error) {
	nodes, err := s.listAllNodes(ctx)
	if err != nil {
		return nil, report, fmt.Errorf("list the nodes: %w", err)
	}
	for index := range uint8(ShardCount) {
		if len(options.Shards) == 0 || slices.Contains(options.Shards, int(index)) {
			repairs = append(repairs, newShardRepair(&s.machine, index, options.AssumeStopped))
		}
	}
	earlierRefusal := s.refusal.Load()
	if err := s.runRepairStep(ctx, repairs, func(r *shardRepair, t *task) error { return r.survey(t, nodes) }); err != nil {
		return nil, report, err
	}
	census := repairs[0].census
	report = RepairReport{
		NodeCount: len(census.answers), UpgradedNodeCount: census.countAnswers(hasAnswered),
		Shards: []int{}, UnresponsiveVoters: []string{}, IncompleteShards: []int{},
	}
	if refusal := s.refusal.Load(); refusal != earlierRefusal && 2*report.UpgradedNodeCount < len(nodes) {
		return nil, report, fmt.Errorf("%w: %w", identity.ErrUnauthorized, *refusal)
	}
	repairs = slices.DeleteFunc(repairs, func(r *shardRepair) bool { return r.isHealthy && !options.All })
	for _, r := range repairs {
		report.MayBePartitioned = report.MayBePartitioned || r.dependsOnInventories()
		if err := errors.Join(r.checkPreconditions(), checkCoverage(report.UpgradedNodeCount, report.NodeCount)); err != nil {
			return nil, report, err
		}
		if !r.needsConfirmation() {
			report.Shards = append(report.Shards, int(r.index))
		}
		if !r.canRecoverMarks() {
			report.IncompleteShards = append(report.IncompleteShards, int(r.index))
		}
		for _, voter := range r.unresponsiveVoters {
			report.UnresponsiveVoters = append(report.UnresponsiveVoters, voter.String())
		}
	}
	slices.Sort(report.UnresponsiveVoters)
	report.UnresponsiveVoters = slices.Compact(report.UnresponsiveVoters)
	return slices.DeleteFunc(repairs, (*shardRepair).needsConfirmation), report, nil
}

// runRepairStep lets the other shards finish the step if one fails.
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

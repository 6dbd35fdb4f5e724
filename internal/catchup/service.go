// Package catchup decides for which keys a node is an owner: one whose "no" is definite and whose
// acceptance counts toward a write quorum. It tracks the members of the node's neighborhood, and
// merges the records of a key's previous owners before the node takes the key over.
// docs/maintenance.md specifies the protocol.
package catchup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// DefaultMassLossTimeout applies when Config.MassLossTimeout is zero.
const DefaultMassLossTimeout = 24 * time.Hour

const (
	stepInterval = time.Second
	// minStepInterval batches the events of a burst into one step.
	minStepInterval = 25 * time.Millisecond
)

// Config holds the parameters of New.
type Config struct {
	Endpoint *rpc.Endpoint
	Table    *provider.Table
	Replica  *reconcile.Replica
	// IsFounder means that the node's directory and the network are both new.
	IsFounder bool
	// MassLossTimeout is how long a key may lack a quorum before its silent owners are given up.
	MassLossTimeout time.Duration
	Logger          *slog.Logger
}

// ownership is an immutable snapshot for the packet path.
type ownership struct {
	owned       keyspace.Set
	memberCount int
	isCaughtUp  bool
	generation  uint64
	steppedAt   time.Time
}

// Service is safe for concurrent use.
type Service struct {
	config    Config
	ownership atomic.Pointer[ownership]
	// These wake the goroutines of Run, so that an idle node has only one timer.
	stepDue, roundDue, saveDue chan struct{}

	mu   sync.Mutex
	view *view
}

// New restores the node's view and registers the NEIGHBOR handler. Nothing is sent until Run.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{config: config, stepDue: make(chan struct{}, 1), roundDue: make(chan struct{}, 1), saveDue: make(chan struct{}, 1)}
	now := time.Now()
	s.view = newView(config.Endpoint.Self.ID, cmp.Or(config.MassLossTimeout, DefaultMassLossTimeout), s.getTableState(), now)
	encoded, err := config.Table.LoadState(stateName)
	if encoded != nil {
		err = s.view.importState(encoded, now)
	} else if err == nil && config.IsFounder {
		s.view.claimAllKeys()
	}
	if err != nil {
		config.Logger.Warn("catching up as a new node", "error", err)
	}
	s.ownership.Store(&ownership{memberCount: s.view.countMembers()})
	rpc.Handle(config.Endpoint, s.handleNeighbor)
	return s
}

func (s *Service) getTableState() tableState {
	table := s.config.Table
	return tableState{
		generation: table.GetGeneration(), sequence: table.GetSequence(),
		isEmpty: table.CountRecords() == 0 && len(table.GetSpillFlags()) == 0, isFull: table.IsFull(),
	}
}

// getOwnership returns no keys if the process has been paused, or the table replaced, since the
// last step.
func (s *Service) getOwnership() ownership {
	current, now := *s.ownership.Load(), time.Now()
	if getElapsed(current.steppedAt, now) > maxStepGap || current.generation != s.config.Table.GetGeneration() {
		current.owned, current.isCaughtUp = nil, false
	}
	return current
}

// IsOwner reports whether the node has caught up on key and is among its 20 closest members. To
// answer "no", call it after reading the table, and to accept a record, after the commit.
func (s *Service) IsOwner(key chunk.Key) bool {
	return s.getOwnership().owned.Contains(keyspace.GetPosition(key))
}

// GetOwnedRegion returns the keys for which IsOwner is true.
func (s *Service) GetOwnedRegion() keyspace.Set { return s.getOwnership().owned }

// IsCaughtUp reports whether the node owns every key that it should.
func (s *Service) IsCaughtUp() bool { return s.getOwnership().isCaughtUp }

// CountMembers returns the size of the neighborhood, silent members included, at most 20.
func (s *Service) CountMembers() int { return s.ownership.Load().memberCount }

// GetNeighborhood returns the keys that the node may come to own through ordinary churn.
func (s *Service) GetNeighborhood() keyspace.Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	return keyspace.NewPrefix(s.view.position, s.view.floor)
}

// Leave stops the node from being an owner, and returns once others have taken over its keys. If
// ctx ends first, the node resumes.
func (s *Service) Leave(ctx context.Context) error {
	s.update(func(v *view, _ time.Time) { v.isLeaving = true })
	for isDone := !s.isEligible(); !isDone; {
		if !rpc.Sleep(ctx, stepInterval) {
			s.cancelLeave()
			return fmt.Errorf("hand over provider records: %w", context.Cause(ctx))
		}
		s.update(func(v *view, now time.Time) { isDone = v.isHandedOver(now) })
	}
	s.update(func(v *view, _ time.Time) { v.dropClaim() })
	return nil
}

// cancelLeave reverses Leave. The node has missed writes, so it catches up first.
func (s *Service) cancelLeave() {
	s.update(func(v *view, _ time.Time) {
		if v.isLeaving {
			v.suspend()
			v.isLeaving = false
		}
	})
}

// update applies change to the view and schedules a step.
func (s *Service) update(change func(*view, time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s.view, time.Now())
	rpc.Signal(s.stepDue)
}

// isEligible reports whether anyone can dial this node, without which it keeps no records.
func (s *Service) isEligible() bool {
	record, _ := s.config.Endpoint.Self.GetRecord()
	return record.Address.IsValid()
}

func (s *Service) publishLocked(now time.Time) {
	v := s.view
	s.ownership.Store(&ownership{
		owned: v.owned, memberCount: v.countFencedMembers(now), generation: v.table.generation, steppedAt: v.steppedAt,
		isCaughtUp: len(v.active) > 0 && v.active.Covers(v.target) && !v.isLeaving,
	})
}

// Run maintains the view until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.runRounds(ctx) })
	group.Go(func() { s.runSaver(ctx) })
	for startTime := time.Now(); ; {
		stepTime, delay := time.Now(), stepInterval
		if s.isEligible() {
			s.step()
		} else {
			s.suspend()
			// The first test of reachability ends within seconds of the start, and later ones are rare.
			delay = min(minStepInterval+time.Since(startTime)/8, maxStepGap/2)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		case <-s.stepDue:
			rpc.Sleep(ctx, minStepInterval-time.Since(stepTime))
		}
	}
}

func (s *Service) suspend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view.suspend()
	s.ownership.Store(&ownership{})
}

func (s *Service) step() {
	endpoint := s.config.Endpoint
	candidates := endpoint.Table.FindClosest(routing.Query{Target: endpoint.Self.ID, Count: candidateCount})
	s.mu.Lock()
	now := time.Now()
	s.view.updateSparseness(candidates, now)
	s.view.step(now, s.getTableState())
	s.view.addCandidates(candidates, now)
	s.view.refreshWitnesses(endpoint.Table, now)
	probes, polled := s.view.collectProbes(now), s.view.startPoll(now)
	s.publishLocked(now)
	s.mu.Unlock()
	rpc.Signal(s.roundDue)
	rpc.Signal(s.saveDue)
	for _, due := range probes {
		// StartCall reports a silent neighbor to the routing table.
		endpoint.StartCall(due.contact, due.request, func(response transport.Response, err error) {
			s.mu.Lock()
			defer s.mu.Unlock()
			err = s.receiveAnswerLocked(response, err)
			if s.view.finishProbe(due.contact.ID, err == nil, time.Now()); err != nil {
				rpc.Signal(s.stepDue)
			}
		})
	}
	for _, witness := range polled {
		endpoint.StartCall(witness, &wire.Ping{}, func(_ transport.Response, err error) {
			if err == nil {
				s.update(func(v *view, answeredAt time.Time) { v.countWitness(now, answeredAt) })
			}
		})
	}
}

func (s *Service) receiveAnswerLocked(response transport.Response, err error) error {
	var answer wire.Neighbor
	if err := rpc.Decode(response, err, &answer); err != nil {
		return err
	}
	if err := validateMessage(&answer); err != nil {
		return err
	}
	if answer.Version == 0 {
		return errNotEligible
	}
	now := time.Now()
	isChanged := s.view.receive(rpc.GetContact(response.Session), &answer, now)
	if len(answer.Members) > 0 {
		s.view.addCandidates(rpc.ImportContacts(answer.Members, response.Session), now)
	}
	if isChanged || len(answer.Members) > 0 {
		s.publishLocked(now)
		rpc.Signal(s.stepDue)
	}
	return nil
}

func (s *Service) handleNeighbor(request *rpc.Request, message *wire.Neighbor) {
	if err := validateMessage(message); err != nil {
		request.Reply(wire.NewReject(wire.ReasonInvalid, err))
		return
	}
	if !s.isEligible() {
		request.Reply(&wire.Neighbor{})
		return
	}
	s.mu.Lock()
	now := time.Now()
	answer, isChanged := s.view.answer(request.Caller, message, now, s.getTableState())
	if isChanged {
		s.publishLocked(now)
		rpc.Signal(s.stepDue)
	}
	s.mu.Unlock()
	request.Reply(answer)
}

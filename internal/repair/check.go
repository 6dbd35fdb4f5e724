package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxSourceCount is how many holders RepairChunk asks in turn.
	maxSourceCount  = 3
	repairPollDelay = time.Second
	// maxRepairWait applies while a holder says that it is working on the request.
	maxRepairWait = 20 * time.Minute
	// maxRewriteWait is how long RepairChunk lets holders rewrite their damaged replicas.
	maxRewriteWait = 20 * time.Second
)

// ErrUnrepairable means that no holder of a chunk is reachable, or that none could copy it.
var ErrUnrepairable = errors.New("cannot repair the chunk")

// userGoal is what a check expects, and what a repair on request restores.
var userGoal = placement.Goal{Count: placement.ReplicaCount, Spreads: true}

// surveyFunc finds and examines the holders of key.
type surveyFunc func(ctx context.Context, key chunk.Key) (*survey, error)

// verifyHolders is a surveyFunc in which each holder reads its replica, and serves one block of it.
func (s *surveyor) verifyHolders(ctx context.Context, key chunk.Key) (*survey, error) {
	v, err := s.surveyChunk(ctx, key, fullDepth)
	if err != nil {
		return nil, err
	}
	v.discountDenylistedReplicas()
	return v, nil
}

// CheckChunk finds the holders of key and has each prove that it has all of the chunk. An error means that
// the chunk's health is unknown.
func (s *Service) CheckChunk(ctx context.Context, key chunk.Key) (Health, error) {
	v, err := s.surveyor.verifyHolders(ctx, key)
	if err != nil {
		return Health{Key: key}, err
	}
	return v.getHealth(), nil
}

// surveyOnce is one attempt of surveyChunk.
func (s *surveyor) surveyOnce(ctx context.Context, key chunk.Key, depth surveyDepth) (*survey, error) {
	s.endpoint.Transport.DownloadCap.Wait(ctx, proofSurveyBytes)
	neighborhood, err := s.locator.findHolders(ctx, key)
	if err != nil {
		return nil, fmt.Errorf("find the holders of %s: %w", key, wrapLookupError(ctx, err))
	}
	v := &survey{key: key, closest: neighborhood.Closest}
	v.addRecorded(neighborhood.Replicas)
	s.runSurvey(ctx, v, depth)
	return v, context.Cause(ctx)
}

// getHealth leaves out the nodes that only a peer has named, unless they confirm it.
func (v *survey) getHealth() Health {
	health := Health{Key: v.key, ServedBlocks: v.listServedBlocks()}
	for _, holder := range v.holders {
		if holder.isRecorded || holder.status != Unreachable && holder.status != Missing {
			health.Holders = append(health.Holders, Holder{ID: holder.contact.ID, Status: holder.status})
		}
		if holder.status == Verified {
			health.Size = holder.size
		}
		health.HasDenylistedReplica = health.HasDenylistedReplica || holder.status == Unreachable && holder.isWithheld
	}
	health.IsConcentrated = health.CountHolders(Verified) >= userGoal.Count && v.countCopies(userGoal) > 0
	return health
}

// RepairChunk makes key healthy without waiting for absent holders, and returns its health afterwards.
// That is also valid with ErrUnrepairable.
func (s *Service) RepairChunk(ctx context.Context, key chunk.Key) (Health, error) {
	return s.restorer.restoreHealth(ctx, key, s.surveyor.verifyHolders)
}

// ReplaceDamagedReplica is RepairChunk for a holder that cannot copy key itself.
func (s *Service) ReplaceDamagedReplica(ctx context.Context, key chunk.Key) error {
	var latest *survey
	_, err := s.restorer.restoreHealth(ctx, key, func(ctx context.Context, key chunk.Key) (_ *survey, err error) {
		if latest, err = s.surveyor.surveyChunk(ctx, key, fullDepth); err != nil {
			return nil, err
		}
		size, _ := s.Store.GetSize(key)
		latest.markHandoffSigners(s.GetAllDenylistedBlocks(key, size), size)
		return latest, nil
	})
	if err == nil {
		s.requestOptionalReplicas(ctx, latest)
	}
	return err
}

// requestOptionalReplicas reports a shortage beyond the fifth replica of a healthy chunk. The other holders would
// not notice it, because their scans count a damaged holder as present.
func (s *Service) requestOptionalReplicas(ctx context.Context, v *survey) {
	sources, targetCount := placement.Rank(v.key, v.listSources()), s.assessor.getReplicaCount(v.key)
	if len(sources) < targetCount {
		request := &wire.Repair{Keys: []chunk.Key{v.key}, ReachableCount: uint8(len(sources)), TargetCount: uint8(targetCount)}
		_, _ = callWhileBusy(ctx, s.Endpoint, sources[0], request, &wire.Accept{}, 0) // The next failed rewrite asks again.
	}
}

// healthRestorer asks the holders of a chunk to repair it, and waits for the result.
type healthRestorer struct {
	endpoint    *rpc.Endpoint
	queryHolder func(ctx context.Context, route wire.Contact, query *wire.Repair) (*wire.Holding, error)
	// enqueueRequest takes the requests whose source is this node. It is nil in a client.
	enqueueRequest func(*wire.Repair)
}

func (r healthRestorer) restoreHealth(ctx context.Context, key chunk.Key, surveyHolders surveyFunc) (Health, error) {
	v, err := surveyHolders(ctx, key)
	wasShort := err == nil && !v.getHealth().IsHealthy()
	for deadline := time.Now().Add(maxRewriteWait); err == nil && r.expectsRewrite(v) && time.Now().Before(deadline); {
		rpc.Sleep(ctx, repairPollDelay)
		v, err = surveyHolders(ctx, key)
	}
	for attempt := 0; err == nil; attempt++ {
		health := v.getHealth()
		health.WasShort = wasShort
		sources := placement.Rank(key, v.listSources())
		switch {
		case health.IsHealthy():
			return health, nil
		case len(sources) > 0 && attempt < maxSourceCount:
			v, err = r.requestRepair(ctx, v, sources[attempt%len(sources)], surveyHolders)
		case health.IsConcentrated:
			return health, fmt.Errorf("%w %s: no node on another host or subnet took a replica", ErrUnrepairable, key)
		case health.CountHolders(Unverified) > 0:
			return health, fmt.Errorf("%w %s: %d of %d replicas are verified, and %d on an outdated release are unverified",
				ErrUnrepairable, key, health.CountHolders(Verified), userGoal.Count, health.CountHolders(Unverified))
		default:
			return health, fmt.Errorf("%w %s: %d of %d replicas are reachable", ErrUnrepairable, key, health.CountHolders(Verified), userGoal.Count)
		}
	}
	return Health{Key: key}, err
}

// expectsRewrite reports whether the chunk is short while another node rewrites a replica, which needs no new holder.
func (r healthRestorer) expectsRewrite(v *survey) bool {
	isOther := func(holder wire.Contact) bool { return holder.ID != r.endpoint.Self.ID }
	return !v.getHealth().IsHealthy() && slices.ContainsFunc(v.listContacts(Damaged), isOther)
}

// requestRepair asks source for replicas, and surveys the chunk again once it has finished or is overdue.
func (r healthRestorer) requestRepair(ctx context.Context, before *survey, source wire.Contact, surveyHolders surveyFunc) (*survey, error) {
	key := before.key
	request := &wire.Repair{Keys: []chunk.Key{key}, ReachableCount: userLevel, TargetCount: placement.ReplicaCount}
	if source.ID == r.endpoint.Self.ID {
		r.enqueueRequest(request)
	} else if _, err := callWhileBusy(ctx, r.endpoint, source, request, &wire.Accept{}, 0); err != nil {
		return before, context.Cause(ctx)
	}
	for startTime := time.Now(); rpc.Sleep(ctx, repairPollDelay); {
		holding, err := r.queryHolder(ctx, source, &wire.Repair{Query: &key})
		if err != nil || !holding.IsQueued || time.Since(startTime) >= maxRepairWait {
			return surveyHolders(ctx, key)
		}
	}
	return nil, context.Cause(ctx)
}

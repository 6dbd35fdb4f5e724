package node

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/wire"
)

// SurveyNetwork estimates the state of the whole network from a new sample.
func (n *Node) SurveyNetwork(ctx context.Context) (survey.Report, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	s := survey.Survey{
		Endpoint: n.endpoint, Finder: n.finder, CheckChunk: n.CheckChunk, FetchAuthorization: n.authorizations.fetchAuthorization,
		Random: n.newSampleRandom(),
	}
	return s.Run(ctx)
}

// MeasureUsage returns the bytes that publishers have stored.
func (n *Node) MeasureUsage(ctx context.Context, query survey.UsageQuery) (survey.Usage, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	meter := survey.UsageMeter{Endpoint: n.endpoint, Finder: n.finder, FindAuthorization: n.FindRecordedAuthorization, Random: n.newSampleRandom()}
	return meter.MeasureUsage(ctx, query)
}

func (n *Node) newSampleRandom() *rand.Rand {
	return rand.New(rand.NewPCG(n.config.Seed, uint64(n.config.Now().UnixNano())))
}

func (n *Node) serveSurveys() {
	usage := survey.NewUsageServer(n.providers, n.records.GetCopiedRegion)
	rpc.Handle(n.endpoint, func(request *rpc.Request, message *wire.DescribeNode) {
		if message.UsageRequest != nil {
			usage.AnswerRequest(request, message.UsageRequest)
		} else {
			n.describeNode(request, message)
		}
	})
}

func (n *Node) describeNode(request *rpc.Request, message *wire.DescribeNode) {
	answer := &wire.DescribeNode{
		Release: n.config.Release, UsedBytes: uint64(n.store.GetUsage().UsedBytes), FreeBytes: uint64(max(n.store.GetFreeBytes(wire.PriorityOptional), 0)),
	}
	keyCount, position := min(int(message.KeyCount), wire.MaxDescribedKeys), max(message.Position, 1)
	for _, keys := range []keyspace.Range{{First: position, Last: math.MaxUint64}, {Last: position - 1}} {
		// An unreadable part of the table only makes the sample smaller.
		_ = n.providers.Scan(keyspace.Set{keys}, func(entry *provider.IndexEntry) bool {
			if keyCount > 0 && len(entry.Holders) > 0 {
				answer.Keys = append(answer.Keys, entry.Key)
			}
			keyCount--
			return keyCount > 0
		})
	}
	if message.Chunk != nil {
		answer.IsKeeper, answer.DepartedHolders = n.isKeeper(*message.Chunk), n.listDepartedHolders(*message.Chunk)
	}
	request.Reply(answer)
}

// isKeeper counts unresponsive nodes, so that it is false for a node that is close to key only within a partition.
func (n *Node) isKeeper(key chunk.Key) bool {
	target := identity.NodeID(key)
	known := n.endpoint.Table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize, IncludeUnresponsive: true})
	isClose := len(known) < routing.NeighborhoodSize || routing.CompareDistance(target, n.endpoint.Self.ID, known[len(known)-1].ID) < 0
	return isClose && n.isRecordTableCaughtUp() && n.providers.GetStatus().Err == nil
}

func (n *Node) listDepartedHolders(key chunk.Key) []identity.PublicKey {
	return slices.DeleteFunc(n.providers.GetIndex().FindHolders(key), func(holder identity.PublicKey) bool {
		absence, _ := n.getHolderAbsence(provider.GetHolderTag(holder))
		return absence < n.config.Repair.WithDefaults().AbsenceTimeout
	})
}

// classifyLoss returns the result of check with Health.IsLost filled in.
func (n *Node) classifyLoss(ctx context.Context, key chunk.Key, check func(context.Context, chunk.Key) (repair.Health, error)) (repair.Health, error) {
	health, err := check(ctx, key)
	if err == nil {
		health.IsLost, health.IsUnsaved = survey.LossCheck{Endpoint: n.endpoint, Finder: n.finder, FindMark: n.findMark}.ConfirmLoss(ctx, health)
	}
	return health, err
}

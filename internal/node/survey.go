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
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/wire"
)

// SurveyNetwork estimates the state of the whole network from a new sample.
func (n *Node) SurveyNetwork(ctx context.Context) (survey.Report, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	s := survey.Survey{
		Endpoint: n.endpoint, Finder: n.finder, CheckChunk: n.CheckChunk, FetchAuthorization: n.authorizations.fetchAuthorization,
		Random: n.config.newSampleRandom(),
	}
	return s.Run(ctx)
}

// MeasureUsage returns the bytes that publishers have stored.
func (n *Node) MeasureUsage(ctx context.Context, query survey.UsageQuery) (survey.Usage, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	meter := survey.UsageMeter{Endpoint: n.endpoint, Finder: n.finder, FindAuthorization: n.FindRecordedAuthorization, Random: n.config.newSampleRandom()}
	return meter.MeasureUsage(ctx, query)
}

func (c *Config) newSampleRandom() *rand.Rand {
	return rand.New(rand.NewPCG(c.Seed, uint64(c.Now().UnixNano())))
}

// surveyResponder answers the surveys of other nodes.
type surveyResponder struct {
	endpoint  *rpc.Endpoint
	store     *store.Store
	providers *provider.Table
	usage     *survey.UsageServer
	release   string
	// isCaughtUp reports whether providers has the records of its neighbors.
	isCaughtUp func() bool
	// hasDeparted reports whether a holder has been absent for the absence timeout.
	hasDeparted func(provider.HolderTag) bool
}

func (r *surveyResponder) handleDescribeNode(request *rpc.Request, message *wire.DescribeNode) {
	if message.UsageRequest != nil {
		r.usage.AnswerRequest(request, message.UsageRequest)
	} else {
		r.describeNode(request, message)
	}
}

func (r *surveyResponder) describeNode(request *rpc.Request, message *wire.DescribeNode) {
	answer := &wire.DescribeNode{
		Release: r.release, UsedBytes: uint64(r.store.GetUsage().UsedBytes), FreeBytes: uint64(max(r.store.GetFreeBytes(wire.PriorityOptional), 0)),
	}
	keyCount, position := min(int(message.KeyCount), wire.MaxDescribedKeys), max(message.Position, 1)
	for _, keys := range []keyspace.Range{{First: position, Last: math.MaxUint64}, {Last: position - 1}} {
		// An unreadable part of the table only makes the sample smaller.
		_ = r.providers.Scan(keyspace.Set{keys}, func(entry *provider.IndexEntry) bool {
			if keyCount > 0 && len(entry.Holders) > 0 {
				answer.Keys = append(answer.Keys, entry.Key)
			}
			keyCount--
			return keyCount > 0
		})
	}
	if message.Chunk != nil {
		answer.IsKeeper, answer.DepartedHolders = r.isKeeper(*message.Chunk), r.listDepartedHolders(*message.Chunk)
	}
	request.Reply(answer)
}

// isKeeper counts unresponsive nodes, so that it is false for a node that is close to key only within a partition.
func (r *surveyResponder) isKeeper(key chunk.Key) bool {
	target := identity.NodeID(key)
	known := r.endpoint.Table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize, IncludeUnresponsive: true})
	isClose := len(known) < routing.NeighborhoodSize || routing.CompareDistance(target, r.endpoint.Self.ID, known[len(known)-1].ID) < 0
	return isClose && r.isCaughtUp() && r.providers.GetStatus().Err == nil
}

func (r *surveyResponder) listDepartedHolders(key chunk.Key) []identity.PublicKey {
	return slices.DeleteFunc(r.providers.GetIndex().FindHolders(key), func(holder identity.PublicKey) bool {
		return !r.hasDeparted(provider.GetHolderTag(holder))
	})
}

package node

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/wire"
)

// SurveyNetwork estimates the state of the whole network from a new sample.
func (n *Node) SurveyNetwork(ctx context.Context) (survey.Report, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	s := survey.Survey{
		Endpoint: n.endpoint, Finder: n.finder, CheckChunk: n.repair.SampleChunk, FetchAuthorization: n.fetchAuthorization,
		Random: rand.New(rand.NewPCG(n.config.Seed, uint64(n.config.Now().UnixNano()))),
	}
	return s.Run(ctx)
}

func (n *Node) handleDescribeNode(request *rpc.Request, message *wire.DescribeNode) {
	usage := n.store.GetUsage()
	freeBytes := usage.Quota - usage.UsedBytes
	if space := n.store.GetDiskSpace(); space.Total > 0 {
		freeBytes = min(freeBytes, space.Available)
	}
	if n.store.GetWriteError() != nil {
		freeBytes = 0
	}
	answer := &wire.DescribeNode{Release: n.config.Release, UsedBytes: uint64(usage.UsedBytes), FreeBytes: uint64(max(freeBytes, 0))}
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
	request.Reply(answer)
}

package survey

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// usageRetryDelay is about the time of a scan of the largest table.
	usageRetryDelay = 100 * time.Millisecond
	// maxMissingRatio lets a table answer while it copies the keys of a few neighbors that have just left.
	maxMissingRatio = 0.25
)

// UsageServer answers the requests of a UsageMeter from the index of a provider table.
type UsageServer struct {
	table           *provider.Table
	getCopiedRegion func() keyspace.Set
	gate            *rpc.Gate
}

// NewUsageServer takes a function that returns the keys that table keeps.
func NewUsageServer(table *provider.Table, getCopiedRegion func() keyspace.Set) *UsageServer {
	return &UsageServer{table: table, getCopiedRegion: getCopiedRegion, gate: rpc.NewGate(1, 1)}
}

// AnswerRequest scans for one caller at a time and then rests for three times as long, so that
// these requests take at most a quarter of a core.
func (s *UsageServer) AnswerRequest(request *rpc.Request, message *wire.UsageRequest) {
	missing := message.Keys.Subtract(s.getCopiedRegion())
	if computeFraction(missing) > maxMissingRatio*computeFraction(message.Keys) {
		request.Reply(&wire.DescribeNode{})
		return
	}
	release := s.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(usageRetryDelay))
		return
	}
	request.Go(func() {
		defer release()
		startTime := time.Now()
		page := sumUsage(s.table, message)
		page.IsPartial = page.IsPartial || len(missing) > 0
		request.Reply(&wire.DescribeNode{UsagePage: page})
		time.Sleep(3 * time.Since(startTime))
	})
}

func sumUsage(table *provider.Table, request *wire.UsageRequest) *wire.UsagePage {
	usages := make(map[identity.PublicKey]wire.PublisherUsage)
	err := table.Scan(request.Keys, func(entry *provider.IndexEntry) bool {
		isSelected := request.Publisher == nil || *request.Publisher == entry.Publisher
		isAfterCursor := request.After == nil || bytes.Compare(entry.Publisher[:], request.After[:]) > 0
		if isSelected && isAfterCursor && len(entry.Holders) > 0 {
			usages[entry.Publisher] = wire.PublisherUsage{Publisher: entry.Publisher, Bytes: usages[entry.Publisher].Bytes + uint64(entry.Size), SampleKey: entry.Key}
		}
		return true
	})
	sorted := slices.SortedFunc(maps.Values(usages), func(a, b wire.PublisherUsage) int { return bytes.Compare(a.Publisher[:], b.Publisher[:]) })
	return &wire.UsagePage{Publishers: sorted[:min(len(sorted), wire.UsagePageSize)], IsPartial: err != nil || table.GetGaps().Overlaps(request.Keys)}
}

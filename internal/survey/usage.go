package survey

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// The rounds of a measurement double from one region to maxRoundSize. All of them cover about 700 reachable nodes.
	usageRoundCount, maxRoundSize = 8, 16
	// usageTableCount tables are asked for each region, so that the median survives old builds and a false answer.
	usageTableCount   = 8
	usageTimeout      = 5 * time.Second
	maxUsagePageCount = 64
)

// UsageQuery selects one publisher's key, or with its zero value all.
type UsageQuery struct {
	Publisher *identity.PublicKey
	// Quota, if set, ends the sampling once its error is small beside the distance from Quota.
	Quota int64
}

// Usage has the bytes of distinct chunks that each key has uploaded, most first.
type Usage struct {
	Keys []KeyUsage
	// IsEstimate means that the figures are scaled up from a part of the key space, or come from full tables.
	IsEstimate bool
}

// KeyUsage describes one publisher's key. Name and Quota are set only by a query for all keys.
type KeyUsage struct {
	PublicKey          identity.PublicKey
	Name               string
	StoredBytes, Quota int64

	sampleKey chunk.Key
}

// UsageMeter sums provider records, which exist for every chunk that has a replica, whether or not its upload
// has finished. Each region of the key space is counted once, by tables that keep all of it.
type UsageMeter struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	// FindAuthorization returns the authentic authorization in the records of a chunk, or nil.
	FindAuthorization func(context.Context, chunk.Key) (identity.Authorization, error)
	Random            *rand.Rand
}

// regionUsage is the part of the usage that lies in keys.
type regionUsage struct {
	keys       keyspace.Set
	tables     []wire.Contact
	publishers map[identity.PublicKey]wire.PublisherUsage // Nil if no table has answered.
	isPartial  bool
}

// MeasureUsage fails with download.ErrTimeout if no table answers.
func (m UsageMeter) MeasureUsage(ctx context.Context, query UsageQuery) (Usage, error) {
	remaining, sums := keyspace.Set{keyspace.All}, make(map[identity.PublicKey]KeyUsage)
	fraction, isPartial := 0.0, false
	for round := 0; round < usageRoundCount && len(remaining) > 0 && ctx.Err() == nil; round++ {
		regions := m.chooseRegions(ctx, remaining, min(1<<round, maxRoundSize))
		runConcurrently(ctx, usageTimeout*maxUsagePageCount, len(regions), func(ctx context.Context, index int) {
			m.countRegion(ctx, &regions[index], query.Publisher)
		})
		for _, region := range regions {
			if region.publishers == nil {
				continue
			}
			remaining = remaining.Subtract(region.keys)
			fraction += computeFraction(region.keys)
			isPartial = isPartial || region.isPartial
			for key, usage := range region.publishers {
				sums[key] = KeyUsage{PublicKey: key, StoredBytes: sums[key].StoredBytes + int64(usage.Bytes), sampleKey: usage.SampleKey}
			}
		}
		if query.Publisher != nil && isPreciseEnough(sums[*query.Publisher].StoredBytes, fraction, query.Quota) {
			break
		}
	}
	switch {
	case ctx.Err() != nil:
		return Usage{}, context.Cause(ctx)
	case fraction == 0:
		return Usage{}, fmt.Errorf("%w: no node of this release has reported the publishers' stored bytes", download.ErrTimeout)
	}
	usage := Usage{Keys: slices.Collect(maps.Values(sums)), IsEstimate: isPartial || len(remaining) > 0}
	if len(remaining) > 0 {
		for index := range usage.Keys {
			usage.Keys[index].StoredBytes = int64(min(float64(usage.Keys[index].StoredBytes)/fraction, 1<<62))
		}
	}
	if query.Publisher == nil {
		m.addCertificates(ctx, usage.Keys)
	}
	slices.SortFunc(usage.Keys, func(a, b KeyUsage) int {
		return cmp.Or(cmp.Compare(b.StoredBytes, a.StoredBytes), bytes.Compare(a.PublicKey[:], b.PublicKey[:]))
	})
	return usage, context.Cause(ctx)
}

func computeFraction(keys keyspace.Set) (fraction float64) {
	for _, part := range keys {
		fraction += math.Ldexp(float64(part.Last-part.First)+1, -64)
	}
	return fraction
}

// isPreciseEnough compares three standard errors, had all chunks the largest size, with a tenth of the distance
// from quota, or with 2% of it.
func isPreciseEnough(sampledBytes int64, fraction float64, quota int64) bool {
	margin := 3 * math.Sqrt(float64(sampledBytes+chunk.MaxSize)*chunk.MaxSize*(1-fraction)) / fraction
	return fraction > 0 && margin <= max(math.Abs(float64(quota)-float64(sampledBytes)/fraction)/10, float64(quota)/50)
}

// chooseRegions returns up to count disjoint parts of remaining.
func (m UsageMeter) chooseRegions(ctx context.Context, remaining keyspace.Set, count int) []regionUsage {
	targets, regions := make([]uint64, count), make([]regionUsage, count)
	for index := range targets {
		part := remaining[m.Random.IntN(len(remaining))]
		targets[index] = part.First + m.Random.Uint64N(max(part.Last-part.First, 1))
	}
	runConcurrently(ctx, lookupTimeout, count, func(ctx context.Context, index int) {
		neighborhood, err := m.Finder.FindClosest(ctx, keyspace.Range{First: targets[index]}.GetFirstKey(), routing.NeighborhoodSize)
		if closest := neighborhood.Closest; err == nil {
			regions[index] = regionUsage{keys: keyspace.Set{findKeptPrefix(targets[index], closest)}, tables: closest[:min(len(closest), usageTableCount)]}
		}
	})
	for index := range regions {
		regions[index].keys = regions[index].keys.Intersect(remaining)
		remaining = remaining.Subtract(regions[index].keys)
	}
	return slices.DeleteFunc(regions, func(region regionUsage) bool { return len(region.keys) == 0 })
}

// findKeptPrefix returns the widest prefix of target with fewer than 20 nodes, each of which keeps all its records.
// A lookup is also short in a large network if many nodes are down, but the tables then decline the query.
func findKeptPrefix(target uint64, closest []wire.Contact) keyspace.Range {
	if len(closest) < routing.NeighborhoodSize {
		return keyspace.All
	}
	edge := keyspace.GetPosition(closest[routing.NeighborhoodSize-1].ID)
	return keyspace.NewPrefix(target, min(bits.LeadingZeros64(target^edge)+1, 64))
}

// countRegion takes the median of the tables' answers for each publisher.
func (m UsageMeter) countRegion(ctx context.Context, region *regionUsage, publisher *identity.PublicKey) {
	answers := make([]regionUsage, len(region.tables))
	runConcurrently(ctx, usageTimeout*maxUsagePageCount, len(answers), func(ctx context.Context, index int) {
		answers[index] = m.askTable(ctx, region.tables[index], wire.UsageRequest{Keys: region.keys, Publisher: publisher})
	})
	answers = slices.DeleteFunc(answers, func(answer regionUsage) bool { return answer.publishers == nil })
	if complete := slices.DeleteFunc(slices.Clone(answers), func(answer regionUsage) bool { return answer.isPartial }); len(complete) > 0 {
		answers = complete
	}
	if len(answers) == 0 {
		return
	}
	region.isPartial = answers[0].isPartial
	region.publishers = make(map[identity.PublicKey]wire.PublisherUsage)
	for _, answer := range answers {
		for key := range answer.publishers {
			usages := make([]wire.PublisherUsage, len(answers))
			for index, other := range answers {
				usages[index] = other.publishers[key]
			}
			slices.SortFunc(usages, func(a, b wire.PublisherUsage) int { return cmp.Compare(a.Bytes, b.Bytes) })
			if median := usages[len(usages)/2]; median.Publisher == key {
				region.publishers[key] = median
			}
		}
	}
}

func (m UsageMeter) askTable(ctx context.Context, table wire.Contact, request wire.UsageRequest) regionUsage {
	answer := regionUsage{publishers: make(map[identity.PublicKey]wire.PublisherUsage)}
	for range maxUsagePageCount {
		page := m.fetchPage(ctx, table, &request)
		if page == nil {
			return regionUsage{}
		}
		answer.isPartial = answer.isPartial || page.IsPartial
		for _, usage := range page.Publishers {
			usage.Bytes = min(usage.Bytes, maxReportedBytes)
			answer.publishers[usage.Publisher] = usage
		}
		if len(page.Publishers) < wire.UsagePageSize {
			return answer
		}
		request.After = &page.Publishers[len(page.Publishers)-1].Publisher
	}
	answer.isPartial = true
	return answer
}

// fetchPage returns nil if the table is of an earlier release, does not keep the keys, or stays busy.
func (m UsageMeter) fetchPage(ctx context.Context, table wire.Contact, request *wire.UsageRequest) *wire.UsagePage {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	for {
		var reply wire.DescribeNode
		err := m.Endpoint.Call(ctx, table, &wire.DescribeNode{UsageRequest: request}, &reply)
		if retryAfter, isBusy := rpc.GetRetryAfter(err); !isBusy || !rpc.Sleep(ctx, retryAfter) {
			return reply.UsagePage
		}
	}
}

// addCertificates leaves Name empty if it cannot fetch the certificate.
func (m UsageMeter) addCertificates(ctx context.Context, keys []KeyUsage) {
	runConcurrently(ctx, describeTimeout+lookupTimeout, len(keys), func(ctx context.Context, index int) {
		key := &keys[index]
		if key.PublicKey == (identity.PublicKey{}) {
			return
		}
		if authorization, _ := m.FindAuthorization(ctx, key.sampleKey); authorization.GetPublisher() == key.PublicKey {
			key.Name, key.Quota = authorization.GetPublisherName(), authorization.GetQuota()
		}
	})
}

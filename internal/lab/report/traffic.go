package report

import (
	"strings"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// replicaCount is the number of times that a saved byte has to cross the network.
const replicaCount = 5

// Traffic covers the time from the end of the warm-up to the end of the run.
type Traffic struct {
	// SendRatio charges downloads with every byte sent but the bodies of uploads, repair and maintenance.
	SendRatio Number `json:"send_ratio,omitzero"`
	// SendRatioBound subtracts only five copies of the saved uploads, and so relies on no node's count.
	SendRatioBound Number `json:"send_ratio_bound,omitzero"`
	SendRatioAll   Number `json:"send_ratio_all,omitzero"`
	// GoodputRatio is file bytes over what the readers' downlinks could carry while they downloaded.
	GoodputRatio Number `json:"goodput_ratio,omitzero"`
	// DuplicateRatio is bytes received twice, by the transport or by hedging, over bytes delivered.
	DuplicateRatio Number `json:"duplicate_ratio"`
	Totals
}

// Totals are sums of counters, with received messages and their bytes by type.
type Totals struct {
	Counters     history.Counters `json:"counters"`
	Messages     history.Counters `json:"messages"`
	MessageBytes history.Counters `json:"message_bytes"`
}

func (b *builder) listMeasuredSamples() []*history.Sample {
	return filter(b.history.Samples, func(sample *history.Sample) bool { return sample.Time > b.timing.WarmUp })
}

func sumCounters[T any](items []T, getCounters func(T) history.Counters) Totals {
	totals := Totals{Counters: history.Counters{}, Messages: history.Counters{}, MessageBytes: history.Counters{}}
	for _, item := range items {
		totals.Counters.Add(getCounters(item), 1)
	}
	delete(totals.Counters, history.CacheBytes)
	delete(totals.Counters, history.CacheRecords)
	for name, count := range totals.Counters {
		if typeName, ok := strings.CutPrefix(name, history.MessagePrefix); ok {
			totals.Messages[typeName] = count
			delete(totals.Counters, name)
		} else if typeName, ok := strings.CutPrefix(name, history.MessageBytesPrefix); ok {
			totals.MessageBytes[typeName] = count
			delete(totals.Counters, name)
		} else if strings.HasPrefix(name, history.GaugePrefix) {
			delete(totals.Counters, name)
		}
	}
	return totals
}

func (b *builder) addTraffic() {
	b.Totals = sumCounters(b.listMeasuredSamples(), func(sample *history.Sample) history.Counters { return sample.Counters })
	sent, delivered, replicated := b.Counters[history.SentBytes], b.Counters[history.DeliveredBytes], int64(0)
	if b.Upload != nil {
		replicated = replicaCount * int64(b.Upload.SavedBytes)
	}
	// Nodes of an older binary do not count their background bytes.
	b.SendRatio = divide(sent-max(b.Counters[history.BackgroundBytes], replicated), delivered)
	b.SendRatioBound, b.SendRatioAll = divide(sent-replicated, delivered), divide(sent, delivered+replicated)
	b.DuplicateRatio = divide(b.Counters[history.DuplicateBytes]+b.Counters[history.HedgedBytes], delivered)
	var fileBits, linkBits float64
	for _, download := range b.listMeasured(trace.Download) {
		linkBits += float64(download.Client.Link.Downlink) * float64(download.Elapsed)
		if download.Outcome == history.Success {
			fileBits += 8 * float64(download.Size)
		}
	}
	b.GoodputRatio = divide(fileBits, linkBits)
}

package worker

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/output"
)

func (w *worker) downloadFile(m *member, job Job, content trace.Content) history.Result {
	ctx, cancel := context.WithDeadline(w.ctx, job.Scheduled.Add(job.Timeout.Duration()))
	defer cancel()
	if job.Operation.NewSessions {
		m.node.ForgetPeers()
	}
	detail, writer := &history.Detail{}, &checkedOutput{content: content, deliveredBytes: &w.deliveredBytes}
	var slowestLookup, slowestSearch time.Duration
	var roundTripCount, requestCount, lastKeyPart int
	var lastEnd time.Time
	timeoutCauses := map[download.TimeoutCause]int{}
	options := output.GetOptions{OnChunk: func(request download.Request, chunkTrace download.Trace) {
		fetch := history.ChunkFetch{
			Trace: chunkTrace, Start: trace.ToSeconds(chunkTrace.Start.Sub(job.Scheduled)), Size: request.Size,
			Key: hex.EncodeToString(request.Key[:8]), IsManifest: job.CID.IsManifest && request.Key == job.CID.Key,
		}
		if fetch.IsManifest {
			detail.ManifestTime = fetch.Start + trace.ToSeconds(chunkTrace.Finish)
		}
		slowestLookup, slowestSearch = max(slowestLookup, chunkTrace.FirstBlock), max(slowestSearch, chunkTrace.FirstHolder)
		roundTripCount, requestCount = max(roundTripCount, chunkTrace.RoundTripCount), requestCount+chunkTrace.RequestCount
		if end := chunkTrace.Start.Add(chunkTrace.Finish); end.After(lastEnd) {
			lastEnd = end
			lastKeyPart = history.GetKeyPart(request.Key)
		}
		countTimeoutCause(timeoutCauses, chunkTrace)
		w.hedgedBytes.Add(int64(chunkTrace.DuplicateBytes))
		detail.Chunks = append(detail.Chunks, fetch)
	}}
	stopSampling := sampleReceivedBytes(m.host, job.Scheduled, history.GetDetailInterval(job.Downlink))
	_, err := output.GetTo(ctx, injectFetcher(m.node, w.init.Injection), *job.CID, writer, options)
	result := w.buildResult(job.Scheduled, writer.checkEnd(err))
	detail.ReceivedBytes = stopSampling()
	result.Phases = detail.FindPhases(result.Elapsed, job.Downlink)
	result.Detail, result.SlowestLookup, result.SlowestHolderSearch = detail, trace.ToSeconds(slowestLookup), trace.ToSeconds(slowestSearch)
	result.RoundTripCount, result.RequestCount = roundTripCount, requestCount
	result.ChunkCount = len(detail.Chunks)
	result.LastKeyPart = lastKeyPart
	if result.Outcome == history.Timeout {
		result.TimeoutCauses = timeoutCauses
	}
	return result
}

func countTimeoutCause(counts map[download.TimeoutCause]int, chunkTrace download.Trace) {
	if chunkTrace.TimeoutCause != "" {
		counts[chunkTrace.TimeoutCause]++
	}
}

// sampleReceivedBytes returns a function that stops it and returns the bytes of each interval.
func sampleReceivedBytes(host *netem.Host, start time.Time, interval time.Duration) func() []int64 {
	stop, samples := make(chan struct{}), make(chan []int64)
	previous := host.GetStats().ReceivedBytes
	go func() {
		var received []int64
		for isStopped := false; !isStopped; {
			select {
			case <-time.After(time.Until(start.Add(time.Duration(len(received)+1) * interval))):
			case <-stop:
				isStopped = true
			}
			total := host.GetStats().ReceivedBytes
			received, previous = append(received, total-previous), total
		}
		samples <- received
	}()
	return func() []int64 {
		close(stop)
		return <-samples
	}
}

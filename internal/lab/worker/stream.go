package worker

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// runStream is open-loop: each request is measured from its own arrival time, however many others
// are in progress.
func (w *worker) runStream(m *member, job Job, content trace.Content) history.Result {
	operation, stream := job.Operation, &history.Stream{Outcomes: map[history.Outcome]int{}}
	timeoutCauses := map[download.TimeoutCause]int{}
	random := trace.NewRandom(w.init.Seed, "stream", operation.ID)
	var (
		requests  sync.WaitGroup
		openCount atomic.Int32
		mutex     sync.Mutex // guards stream, timeoutCauses and lastErr
		lastErr   error
	)
	for offset := time.Duration(0); w.ctx.Err() == nil; {
		if offset += trace.Seconds(random.ExpFloat64() / operation.Rate).Duration(); offset >= operation.Duration.Duration() {
			break
		}
		start, arrival := int32(offset.Milliseconds()), job.Scheduled.Add(offset)
		time.Sleep(time.Until(arrival))
		if openCount.Add(1) == 1 && operation.NewSessions {
			m.node.DropSessions()
		}
		requests.Go(func() {
			chunkTrace, err := w.fetchChunk(m, job, content, arrival)
			latency, outcome := int32(time.Since(arrival).Milliseconds()), w.classifyError(err)
			openCount.Add(-1)
			if err == nil && operation.Announce {
				go m.node.Announce(w.ctx, job.CID.Key) //nolint:errcheck // A full table may refuse the record.
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				latency, lastErr = -1, err
			}
			if outcome == history.Timeout && chunkTrace.RejectionCount == 0 && chunkTrace.FirstHolder == 0 {
				stream.UnansweredCount++
			}
			if outcome == history.Timeout {
				countTimeoutCause(timeoutCauses, chunkTrace)
			}
			stream.Outcomes[outcome]++
			stream.StartMilliseconds = append(stream.StartMilliseconds, start)
			stream.LatencyMilliseconds = append(stream.LatencyMilliseconds, latency)
		})
	}
	requests.Wait()
	result := w.buildResult(job.Scheduled, lastErr)
	result.Stream = stream
	result.TimeoutCauses = timeoutCauses
	return result
}

func (w *worker) fetchChunk(m *member, job Job, content trace.Content, arrival time.Time) (download.Trace, error) {
	ctx, cancel := context.WithDeadline(w.ctx, arrival.Add(job.Timeout.Duration()))
	defer cancel()
	result := <-injectFetcher(m.node, w.init.Injection).StartFetch(ctx, download.Request{Key: job.CID.Key, Size: download.UnknownSize})
	if result.Err != nil {
		return result.Trace, result.Err
	}
	if int64(len(result.Data)) != content.Size() {
		return result.Trace, fmt.Errorf("%w: %d bytes, expected %d", errWrongData, len(result.Data), content.Size())
	}
	w.deliveredBytes.Add(content.Size())
	return result.Trace, compareContent(content, result.Data, 0)
}

package download

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func newTestQueue(streamCount int) *streamQueue {
	q := new(streamQueue)
	for id := range uint64(streamCount) {
		s := &stream{id: id, fetches: make([]*fetch, 1)}
		q.add(s)
		q.wake(s)
	}
	return q
}

func TestRoomOnAPathExaminesFewStreamsAndServesAllInTurn(t *testing.T) {
	const streamCount, roundCount = 2000, 3
	q, p := newTestQueue(streamCount), &path{isRejecting: true} // It has room for one request.
	examinedCount, servedCounts := 0, make(map[*stream]int)
	for range streamCount * roundCount {
		p.openCount = 0
		q.notifyPath(p)
		for s := q.chooseNext(); s != nil; s = q.chooseNext() {
			examinedCount++
			if p.hasRoom() {
				p.openCount++
				servedCounts[s]++
				q.recordTurn(s)
				q.recordRequest(s, chunk.BlockSize)
			} else {
				q.park(s)
				q.waitForPath(s, p)
			}
		}
	}
	if limit := 3 * streamCount * roundCount; examinedCount > limit {
		t.Errorf("%d streams were examined, expected at most %d", examinedCount, limit)
	}
	for _, s := range q.all {
		if servedCounts[s] < roundCount-1 || servedCounts[s] > roundCount+1 {
			t.Fatalf("stream %d was served %d times, expected about %d", s.id, servedCounts[s], roundCount)
		}
	}
}

func TestTicksVisitEveryStreamWithinTheStride(t *testing.T) {
	for streamCount, tickCount := range map[int]int{1: 1, minTickFetches: 1, 2 * minTickFetches: 2, 10_000: tickStride} {
		q, visitCount, isVisited := newTestQueue(streamCount), 0, make(map[*stream]bool)
		for range tickCount {
			for _, s := range q.listDueForTick() {
				visitCount++
				isVisited[s] = true
			}
		}
		if len(isVisited) != streamCount || visitCount != streamCount {
			t.Errorf("%d ticks made %d visits to %d of %d streams, expected one to each", tickCount, visitCount, len(isVisited), streamCount)
		}
	}
}

func TestRemovedStreamIsNeverChosen(t *testing.T) {
	q, p := newTestQueue(2), new(path)
	waiting, ready := q.all[0], q.all[1]
	q.park(waiting)
	q.waitForPath(waiting, p)
	q.remove(waiting)
	q.remove(ready)
	p.rate = megabit
	q.notifyPath(p)
	if s := q.chooseNext(); s != nil || len(q.all)+len(q.byID)+len(p.waiting.streams) != 0 {
		t.Errorf("chose %v with %d streams left, expected none", s, len(q.all))
	}
}

// BenchmarkStreams reports the engine's time for each block, with the model's and the hashing, while the holders
// are the bottleneck.
func BenchmarkStreams(b *testing.B) {
	const totalBlocks = 16_000
	for _, streamCount := range []int{1, 100, 2000} {
		b.Run(fmt.Sprint(streamCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				m := newModel(b, 10_000*megabit, newHolder(400*megabit), newHolder(400*megabit), newHolder(400*megabit))
				m.engine.downlink.capacity = m.downlinkRate
				blockCount := min(totalBlocks/streamCount, maxBlocks/2)
				var requests []Request
				for index := range totalBlocks / blockCount {
					request := m.addChunk(blockCount*chunk.BlockSize - index/256)
					request.Stream = uint64(index % streamCount)
					requests = append(requests, request)
				}
				b.StartTimer()
				for _, request := range requests {
					m.startFetch(request)
				}
				m.finishWithin(time.Minute)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*totalBlocks), "µs/block")
		})
	}
}

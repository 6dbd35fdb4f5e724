package scenario

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// dealIndexes returns count indexes into weights, in random order and in the exact proportions of
// weights. Independent draws would make small networks differ from their stated shares.
func dealIndexes(random *rand.Rand, count int, weights ...float64) []int {
	cumulative := accumulate(weights)
	indexes := make([]int, count)
	for position := range indexes {
		indexes[position] = findWeighted(cumulative, (float64(position)+0.5)/float64(count))
	}
	shuffle(random, indexes)
	return indexes
}

func drawIndex(random *rand.Rand, weights []float64) int {
	return findWeighted(accumulate(weights), random.Float64())
}

func accumulate(weights []float64) []float64 {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

// findWeighted returns the index whose part of the total weight contains ratio, in [0, 1).
func findWeighted(cumulative []float64, ratio float64) int {
	target := math.Nextafter(ratio*cumulative[len(cumulative)-1], math.Inf(1))
	index, _ := slices.BinarySearch(cumulative, target)
	return min(index, len(cumulative)-1)
}

func shuffle[T any](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

func roundTime(seconds float64) trace.Seconds {
	return trace.ToSeconds(time.Duration(seconds * float64(time.Second)))
}

func drawUniform(random *rand.Rand, bounds Range) trace.Seconds {
	return roundTime(float64(bounds[0]) + random.Float64()*float64(bounds[1]-bounds[0]))
}

// drawArrivals yields the times of a Poisson process within interval.
func drawArrivals(random *rand.Rand, rate float64, interval Range) iter.Seq[trace.Seconds] {
	return func(yield func(trace.Seconds) bool) {
		for now := float64(interval[0]); rate > 0; {
			now += random.ExpFloat64() / rate
			if now >= float64(interval[1]) || !yield(roundTime(now)) {
				return
			}
		}
	}
}

// drawEpisodes yields the start and duration of the episodes before end, of a stationary process
// that alternates between exponential gaps and exponential episodes.
func drawEpisodes(random *rand.Rand, meanGap, meanEpisode, end trace.Seconds) iter.Seq2[trace.Seconds, trace.Seconds] {
	return func(yield func(start, duration trace.Seconds) bool) {
		now := 0.0
		if random.Float64()*float64(meanGap+meanEpisode) >= float64(meanEpisode) {
			now = random.ExpFloat64() * float64(meanGap)
		}
		for now < float64(end) {
			duration := max(random.ExpFloat64()*float64(meanEpisode), time.Millisecond.Seconds())
			if !yield(roundTime(now), roundTime(duration)) {
				return
			}
			now += duration + random.ExpFloat64()*float64(meanGap)
		}
	}
}

func (s Sizes) draw(random *rand.Rand) trace.Bytes {
	for {
		size := trace.Bytes(float64(s.Median) * math.Exp(s.Sigma*random.NormFloat64()))
		if size >= s.Min && size <= s.Max {
			return size
		}
	}
}

package report

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"github.com/lumen-archive/lumen/internal/lab/history"
)

// infinityValue stands for infinity in JSON, which has none. A number keeps comparisons right.
const infinityValue = 1e99

// Number is a figure that is infinite when it falls on a failure.
type Number float64

// MarshalJSON keeps 6 significant digits.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 1) {
		return json.Marshal(infinityValue)
	}
	return strconv.AppendFloat(nil, float64(n), 'g', 6, 64), nil
}

var infinity = math.Inf(1)

// distribution is sorted samples, where a failure is infinite.
type distribution []float64

func newDistribution[T any](values []T, measure func(T) float64) distribution {
	samples := make(distribution, len(values))
	for index, value := range values {
		samples[index] = measure(value)
	}
	slices.Sort(samples)
	return samples
}

// getPercentile returns the nearest-rank percentile, or 0 without samples.
func (d distribution) getPercentile(percent float64) Number {
	if len(d) == 0 {
		return 0
	}
	return Number(d[max(int(math.Ceil(percent*float64(len(d))/100)), 1)-1])
}

// getMean returns 0 without samples.
func (d distribution) getMean() Number {
	sum := 0.0
	for _, sample := range d {
		sum += sample
	}
	return divide(sum, float64(len(d)))
}

// getShareWithin returns the share of the samples that are at most bound.
func (d distribution) getShareWithin(bound float64) Number {
	count, _ := slices.BinarySearch(d, math.Nextafter(bound, infinity))
	return divide(count, len(d))
}

func (d distribution) getSuccessRatio() Number {
	return d.getShareWithin(math.Nextafter(math.MaxFloat64, 0))
}

// divide returns 0 for a denominator of 0.
func divide[T ~int | ~int64 | ~float64](numerator, denominator T) Number {
	if denominator == 0 {
		return 0
	}
	return Number(float64(numerator) / float64(denominator))
}

func filter[T any](values []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !isKept(value) })
}

// ifSuccessful returns value, or infinity if the operation failed.
func ifSuccessful(operation *history.Operation, value float64) float64 {
	if operation.Outcome != history.Success {
		return infinity
	}
	return value
}

func measureSlowdown(operation *history.Operation) float64 {
	return ifSuccessful(operation, float64(divide(operation.Elapsed, operation.Ideal)))
}

func measureLatency(operation *history.Operation) float64 {
	return ifSuccessful(operation, 1000*float64(operation.Elapsed))
}

package scenario

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// popularityOrderCount bounds the search for a representative order of popularity, and
	// meanSizeTolerance ends it.
	popularityOrderCount = 10_000
	meanSizeTolerance    = 0.02
	meanSizeSampleCount  = 100_000
)

func (e *expander) addDownloads() {
	if e.Downloads.Rate == 0 {
		return
	}
	random := e.newRandom("downloads", 0)
	sizes, weights := e.drawCatalog(e.newRandom("catalog", 0))
	cumulative := accumulate(weights)
	firstFile := len(e.trace.Files)
	for _, size := range sizes {
		e.addFile(scale(size, e.Scale), true)
	}
	addSeries := func(label string, rate float64, interval Range) {
		for at := range drawArrivals(random, rate, interval) {
			file := firstFile + findWeighted(cumulative, random.Float64())
			e.addOperation(trace.Operation{
				Kind: trace.Download, Trigger: trace.Trigger{At: at}, File: file, Label: label, NewSessions: e.Downloads.NewSessions,
				Node:       e.assignReader(random, e.Downloads.NewShare, file, at),
				Background: at < e.Timing.WarmUp || at >= e.Timing.GetEnd(),
			})
		}
	}
	start := e.Timing.LoadStart
	if surge := e.Surge; surge.Factor > 0 {
		addSeries("", e.Downloads.Rate, Range{start, surge.At})
		start = surge.At + surge.Duration
		addSeries(trace.LabelSurge, surge.Factor*e.Downloads.Rate, Range{surge.At, start})
	}
	addSeries("", e.Downloads.Rate, Range{start, e.getLoadEnd()})
	e.addLargeFileReads(random)
}

// drawCatalog returns file sizes in order of popularity, and their Zipf weights. The mean size of a
// download depends on which files are popular, so the order is one whose weighted mean is that of
// the distribution: every seed then offers the same load.
func (e *expander) drawCatalog(random *rand.Rand) (sizes []trace.Bytes, weights []float64) {
	config := e.Catalog
	var totalWeight, expectedMean float64
	for total := config.LargeFileSize; total < config.Size; {
		size := config.Sizes.draw(random)
		total += size
		sizes = append(sizes, size)
		weights = append(weights, math.Pow(float64(len(sizes)), -config.Zipf))
		totalWeight += weights[len(weights)-1]
	}
	for range meanSizeSampleCount {
		expectedMean += float64(config.Sizes.draw(random)) / meanSizeSampleCount
	}
	candidate, bestError := slices.Clone(sizes), math.Inf(1)
	for attempt := 0; attempt < popularityOrderCount && bestError > meanSizeTolerance; attempt++ {
		shuffle(random, candidate)
		var mean float64
		for rank, size := range candidate {
			mean += weights[rank] / totalWeight * float64(size)
		}
		if relativeError := math.Abs(mean/expectedMean - 1); relativeError < bestError {
			bestError = relativeError
			copy(sizes, candidate)
		}
	}
	return sizes, weights
}

// addLargeFileReads starts each read early enough for a median reader's ideal time to fit the measured interval.
func (e *expander) addLargeFileReads(random *rand.Rand) {
	size := scale(e.Catalog.LargeFileSize, e.Scale)
	reader := e.buildNode(random, trace.RoleClient, e.Clients.Class, len(e.Clients.Downlinks)/2)
	latestStart := e.Timing.GetEnd() - e.topology.ComputeIdeal(reader, size)
	if size == 0 || e.Catalog.LargeFileReads == 0 || latestStart < e.Timing.WarmUp {
		return
	}
	file, source := e.addFile(size, true), e.newClientSource("large", 0)
	for range e.Catalog.LargeFileReads {
		e.addOperation(trace.Operation{
			Kind: trace.Download, Trigger: trace.Trigger{At: drawUniform(random, Range{e.Timing.WarmUp, latestStart})},
			Node: source.addClient(drawReaderRole(random, e.Downloads.NewShare)), File: file, Label: "large_file",
		})
	}
}

package main

import (
	"math"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/placement"
)

// singleParityLimit is the largest group that has one parity chunk without rules.hasSecondParity.
const singleParityLimit = 14

// chunkValues has one figure for each replica count.
type chunkValues [placement.MaxReplicaCount + 1]float64

// group is a parity group. Its members have replicaCount replicas, and its parity chunks 5.
type group struct {
	memberBytes                            float64
	memberCount, parityCount, replicaCount int
}

type file struct {
	size   float64
	groups []group
}

type fileSample []file

func (r rules) countReplicas(parityCount int) int {
	if !r.hasExtraReplicas {
		return placement.ReplicaCount
	}
	return placement.CountReplicas(parityCount)
}

// listFiles returns a sample of the file sizes of scenarios/peak.toml: lognormal around 50 MB, from 20 MB to 1 GB.
func listFiles(r rules) (files fileSample) {
	const sampleSize, fullGroupBytes = 2000, parity.MaxMemberCount * chunk.MaxSize
	for index := range sampleSize {
		f := file{size: min(max(50e6*math.Exp(0.8*math.Sqrt2*math.Erfinv(2*(float64(index)+0.5)/sampleSize-1)), 20e6), 1e9)}
		remainingParityCount := int(parity.EstimateSize(int64(f.size)) / chunk.MaxSize)
		for remainingBytes := f.size; remainingBytes > 0; remainingBytes -= fullGroupBytes {
			g := group{memberBytes: min(remainingBytes, fullGroupBytes), parityCount: min(remainingParityCount, parity.MaxParityCount)}
			remainingParityCount -= g.parityCount
			g.memberCount = int(math.Ceil(g.memberBytes / chunk.MaxSize))
			if !r.hasSecondParity && g.memberCount <= singleParityLimit {
				g.parityCount = 1
			}
			g.replicaCount = r.countReplicas(g.parityCount)
			f.groups = append(f.groups, g)
		}
		files = append(files, f)
	}
	return files
}

// sumBytes multiplies the size of each of the file's chunks by the value of its replica count.
func (f file) sumBytes(values chunkValues) (sum float64) {
	for _, g := range f.groups {
		sum += g.memberBytes*values[g.replicaCount] + float64(g.parityCount*chunk.MaxSize)*values[placement.ReplicaCount]
	}
	return sum
}

func (files fileSample) computeMean(getValue func(file) float64) (mean float64) {
	for _, f := range files {
		mean += getValue(f) / float64(len(files))
	}
	return mean
}

// computeLoss bounds the probability that a file is lost, given that of each chunk. Its manifest, lists and metadata
// have smallCount replicas.
func (files fileSample) computeLoss(losses chunkValues, smallCount int) float64 {
	smallLoss := losses[smallCount]
	listLoss := math.Pow(smallLoss, parity.CopyCount)
	return files.computeMean(func(f file) float64 {
		loss := smallLoss * listLoss // The lists have copies of the manifest.
		for _, g := range f.groups {
			for memberCount := 1; memberCount <= g.memberCount; memberCount++ {
				// Reconstruction needs a list, the group's metadata and enough parity.
				failureRatio := listLoss + smallLoss
				for parityCount := max(g.parityCount-memberCount+1, 0); parityCount <= g.parityCount; parityCount++ {
					failureRatio += computeBinomial(g.parityCount, parityCount, losses[placement.ReplicaCount])
				}
				loss += computeBinomial(g.memberCount, memberCount, losses[g.replicaCount]) * min(failureRatio, 1)
			}
		}
		return min(loss, 1)
	})
}

// computeBinomial returns the probability of exactly count successes in trialCount trials.
func computeBinomial(trialCount, count int, probability float64) float64 {
	result := math.Pow(probability, float64(count)) * math.Pow(1-probability, float64(trialCount-count))
	for index := range count {
		result *= float64(trialCount-index) / float64(index+1)
	}
	return result
}

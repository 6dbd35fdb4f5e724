package trace

import "slices"

// idealRoundTrips is the number of median round trips in the ideal time of a download.
const idealRoundTrips = 4

// minTimeout and timeoutFactor give the time after which a download counts as failed.
const (
	minTimeout    Seconds = 30
	timeoutFactor Seconds = 20
)

// Topology computes ideal download times from configured values alone.
type Topology struct {
	// medianDelays[region] is the median one-way delay to a storage node, without the reader's
	// own link.
	medianDelays []Seconds
}

// NewTopology summarizes the storage nodes among nodes.
func NewTopology(regionDelays [][]Seconds, nodes []Node) Topology {
	if len(regionDelays) == 0 {
		regionDelays = [][]Seconds{{0}}
	}
	topology := Topology{medianDelays: make([]Seconds, len(regionDelays))}
	for region, row := range regionDelays {
		var delays []Seconds
		for _, node := range nodes {
			if node.Role == RoleStorage {
				delays = append(delays, row[node.Region]+node.Link.Delay)
			}
		}
		if len(delays) > 0 {
			slices.Sort(delays)
			topology.medianDelays[region] = delays[(len(delays)-1)/2]
		}
	}
	return topology
}

// GetMedianRTT returns the median round trip from reader to all storage nodes.
func (t Topology) GetMedianRTT(reader Node) Seconds {
	return 2 * (reader.Link.Delay + t.medianDelays[reader.Region])
}

// ComputeIdeal returns 4 median round trips plus the time of size bytes on the reader's downlink
// after loss.
func (t Topology) ComputeIdeal(reader Node, size Bytes) Seconds {
	ideal := idealRoundTrips * t.GetMedianRTT(reader)
	if link := reader.Link; link.Downlink > 0 {
		ideal += Seconds(8 * float64(size) / (float64(link.Downlink) * (1 - link.Loss) * (1 - link.BurstLoss)))
	}
	return ideal
}

// ComputeTimeout returns the time after which a download with this ideal time has failed.
func ComputeTimeout(ideal Seconds) Seconds { return max(minTimeout, timeoutFactor*ideal) }

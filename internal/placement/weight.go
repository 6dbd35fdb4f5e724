package placement

import (
	"math"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// One unit of weight stands for quotaUnit bytes. maxWeight bounds what a false claim can attract.
	quotaUnit = 16 << 30
	maxWeight = 32
	// maxFillRatio bounds how much faster, or slower, than the mean an uplink makes a disk fill.
	maxFillRatio = 4
	// intermittentDiscount divides the weight, as a primary holder, of a node that is not always-on.
	intermittentDiscount = 8
	// minPrimaryRatio of the mean weight makes a node primary. It is below 1 so that errors of
	// measurement do not divide equal nodes.
	minPrimaryRatio = 2.0 / 3
	// primaryDiscount divides the weight of further primary nodes, which have had their share.
	primaryDiscount = 32
)

// GetWeight returns the weight that a storage node with quota bytes advertises.
func GetWeight(quota int64) uint8 { return uint8(min(max(quota/quotaUnit, 1), maxWeight)) }

func getQuotaWeight(contact *wire.Contact) float64 {
	return float64(min(max(contact.Weight, 1), maxWeight))
}

// weighting compares a node with the others near one key, so it needs no threshold in bytes per second.
// The zero value is that of a small chunk. It ignores uplinks, as readers of the first release do.
type weighting struct {
	// typicalRate is the usable uplink of the nodes per unit of their weight, or 0 if none is known.
	typicalRate      float64
	minPrimaryWeight float64
}

// newWeighting returns the weighting for a chunk of size bytes among the nodes of lists.
func newWeighting(size int, lists ...[]wire.Contact) (w weighting) {
	if size < MinLargeChunkSize {
		return w
	}
	w.typicalRate = computeTypicalRate(lists)
	weightSum, nodeCount := 0.0, 0
	for _, contacts := range lists {
		nodeCount += len(contacts)
		for index := range contacts {
			weightSum += w.getPrimaryWeight(&contacts[index])
		}
	}
	w.minPrimaryWeight = minPrimaryRatio * weightSum / float64(max(nodeCount, 1))
	return w
}

// computeTypicalRate iterates downward to a fixed point, because an uplink is usable only up to
// maxFillRatio times the result.
func computeTypicalRate(lists [][]wire.Contact) float64 {
	for rate := math.Inf(1); ; {
		rateSum, weightSum := 0.0, 0.0
		for _, contacts := range lists {
			for index := range contacts {
				if contact := &contacts[index]; contact.UplinkRate > 0 {
					rateSum += min(float64(contact.UplinkRate), maxFillRatio*rate*getQuotaWeight(contact))
					weightSum += getQuotaWeight(contact)
				}
			}
		}
		nextRate := rateSum / max(weightSum, 1)
		if nextRate >= 0.99*rate {
			return nextRate
		}
		rate = nextRate
	}
}

// getCapacity returns the lesser of what a node can serve and what it can hold, in units of weight.
func (w weighting) getCapacity(contact *wire.Contact) float64 {
	if contact.UplinkRate == 0 || w.typicalRate == 0 {
		return getQuotaWeight(contact)
	}
	return min(float64(contact.UplinkRate)/w.typicalRate, maxFillRatio*getQuotaWeight(contact))
}

func (w weighting) getPrimaryWeight(contact *wire.Contact) float64 {
	if contact.AlwaysOn {
		return w.getCapacity(contact)
	}
	return w.getCapacity(contact) / intermittentDiscount
}

// getSecondaryWeight has a floor, because these replicas are what fills the disks behind slow uplinks.
func (w weighting) getSecondaryWeight(contact *wire.Contact) float64 {
	return max(w.getCapacity(contact), getQuotaWeight(contact)/maxFillRatio)
}

func (w weighting) isPrimary(contact *wire.Contact) bool {
	if w.minPrimaryWeight == 0 {
		return contact.AlwaysOn
	}
	return w.getPrimaryWeight(contact) >= w.minPrimaryWeight
}

// hasFastTier reports whether the primary nodes among contacts are few enough to be faster than the rest.
func (w weighting) hasFastTier(contacts []wire.Contact) bool {
	primaryCount := 0
	for index := range contacts {
		if w.isPrimary(&contacts[index]) {
			primaryCount++
		}
	}
	return 3*primaryCount <= 2*len(contacts)
}

package hotkey

import "time"

// These bound by how much the declined offers of all keys exceed the accepted ones, per second and at once.
const maxDeclineRate, maxDeclineBurst = 0.5, 48

// declineBudget keeps offers from a network that is busy everywhere, or has no caches. Where only some
// nodes are busy, the accepted offers pay for the declined ones.
type declineBudget struct {
	debt      float64
	updatedAt time.Time
}

func (b *declineBudget) getDebt(now time.Time) float64 {
	return max(b.debt-maxDeclineRate*now.Sub(b.updatedAt).Seconds(), 0)
}

func (b *declineBudget) allowsOffers(now time.Time, offerCount int) bool {
	return b.getDebt(now)+float64(offerCount) <= maxDeclineBurst
}

func (b *declineBudget) recordAnswer(now time.Time, isAccepted bool) {
	change := 1.0
	if isAccepted {
		change = -1
	}
	*b = declineBudget{debt: b.getDebt(now) + change, updatedAt: now}
}

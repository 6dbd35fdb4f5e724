package hotkey

import (
	"testing"
	"time"
)

func TestAcceptedOffersPayForDeclinedOnes(t *testing.T) {
	var budget declineBudget
	now := time.Now()
	for index := range 1000 {
		if !budget.allowsOffers(now, 1) {
			t.Fatalf("offer %d is not allowed, although every second one was accepted", index)
		}
		budget.recordAnswer(now, index%2 == 1)
	}
}

func TestEarlierAcceptancesAllowNoLongerRunOfDeclines(t *testing.T) {
	var budget declineBudget
	now := time.Now()
	for range 1000 {
		budget.recordAnswer(now, true)
	}
	declineCount := 0
	for ; budget.allowsOffers(now, 1); declineCount++ {
		budget.recordAnswer(now, false)
	}
	if later := now.Add(2 * time.Second); declineCount != 48 || !budget.allowsOffers(later, 1) || budget.allowsOffers(later, 2) {
		t.Errorf("%d declines were allowed, expected 48, and exactly one more after 2 s", declineCount)
	}
}

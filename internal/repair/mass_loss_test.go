package repair

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
)

// observeAbsences reports holderCount recorded holders, of which the first ones have the given absences. It returns
// the number of lost holders.
func observeAbsences(d *massLossDetector, holderCount int, absences ...time.Duration) (lostCount int) {
	reports := make(map[provider.HolderTag]holderReport)
	for index := range holderCount {
		reports[provider.HolderTag(index)] = holderReport{}
	}
	for index, absence := range absences {
		reports[provider.HolderTag(index)] = holderReport{absence: absence}
	}
	d.observeHolders(reports)
	for tag, report := range reports {
		if d.isLost(tag, report.absence) {
			lostCount++
		}
	}
	return lostCount
}

func TestMassLossNeedsManyHoldersThatVanishTogetherAndStayAway(t *testing.T) {
	const brief, overdue, old = 4 * time.Minute, 6 * time.Minute, time.Hour
	for _, test := range []struct {
		name                           string
		absences                       []time.Duration
		holderCount, expectedLostCount int
	}{
		{"a fifth", []time.Duration{overdue, overdue, overdue, overdue}, 20, 4},
		{"less than a fifth", []time.Duration{overdue, overdue, overdue, overdue}, 21, 0},
		{"two of five", []time.Duration{overdue, overdue}, 5, 0},
		{"a brief outage", []time.Duration{brief, brief, brief, brief, brief}, 10, 0},
		{"one after another", []time.Duration{overdue, old, 2 * old, 3 * old, 4 * old}, 10, 0},
		{"an earlier absence is included", []time.Duration{overdue, overdue, overdue, old, brief}, 10, 4},
	} {
		d := newMassLossDetector(Config{}.GetPolicy(), nil)
		observeAbsences(d, test.holderCount)
		if count := observeAbsences(d, test.holderCount, test.absences...); count != test.expectedLostCount || d.hasMassLoss() != (count > 0) {
			t.Errorf("%s: %d holders are lost, hasMassLoss is %t; expected %d", test.name, count, d.hasMassLoss(), test.expectedLostCount)
		}
	}
}

func TestHolderStaysLostUntilItReturns(t *testing.T) {
	d := newMassLossDetector(Config{}.GetPolicy(), nil)
	observeAbsences(d, 10)
	observeAbsences(d, 10, 6*time.Minute, 6*time.Minute, 6*time.Minute)
	if count := observeAbsences(d, 100, time.Hour, time.Hour, 0); count != 2 || !d.hasMassLoss() {
		t.Errorf("%d holders are lost after one has returned, expected 2", count)
	}
	if !d.isLost(1000, 6*time.Minute) || d.isLost(3, 6*time.Minute) {
		t.Error("expected a holder that was never seen to be lost, and one that leaves later to be awaited")
	}
	if observeAbsences(d, 100, 25*time.Hour, 25*time.Hour, time.Hour); d.hasMassLoss() || d.isLost(2, time.Hour) {
		t.Error("the mass loss outlasts the absence timeout, or covers a later absence")
	}
}

func TestDeparturesThatWereNotWatchedAreNoMassLoss(t *testing.T) {
	absences := []time.Duration{6 * time.Minute, 6 * time.Minute, 6 * time.Minute}
	d := newMassLossDetector(Config{}.GetPolicy(), nil)
	if count := observeAbsences(d, 5, absences...); count > 0 {
		t.Errorf("%d holders that are known only from records are lost", count)
	}
	observeAbsences(d, 5)
	d.forgetObservations()
	if count := observeAbsences(d, 5, absences...); count > 0 {
		t.Errorf("%d holders are lost after this node's own outage", count)
	}
	coholders, reports := makeHolderKeys(3), make(map[provider.HolderTag]holderReport)
	for _, key := range coholders {
		reports[provider.GetHolderTag(key)] = holderReport{absence: absences[0], isCoholder: true}
	}
	for expected, earlierHolders := range map[bool][]identity.PublicKey{true: nil, false: coholders} {
		d = newMassLossDetector(Config{}.GetPolicy(), earlierHolders)
		if d.observeHolders(reports); d.hasMassLoss() != expected {
			t.Errorf("with %d co-holders of an earlier run, hasMassLoss is %t", len(earlierHolders), d.hasMassLoss())
		}
	}
}

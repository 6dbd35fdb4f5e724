package traffic

import (
	"testing"
	"time"
)

// monday is the start of a month of 31 days.
var monday = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.FixedZone("", -5*3600))

func TestSaturatedNodeSpendsItsBudgetEvenlyAcrossRestarts(t *testing.T) {
	const step, linkRate = time.Minute, 125_000_000
	for _, budget := range []int64{MinMonthlyBytes, 2e12} {
		limits := Limits{MonthlyBytes: budget, ResetDay: 15}
		start, end := limits.GetPeriod(monday)
		var ledger Ledger
		var counters Totals
		for now := start; now.Before(end); now = now.Add(step) {
			if now.Equal(GetDayStart(now)) {
				encoded, _ := ledger.Encode()
				var err error
				if ledger, err = DecodeLedger(encoded); err != nil {
					t.Fatal(err)
				}
				counters = Totals{}
			}
			allowance := limits.GetAllowance(now, ledger.SumTraffic(start, end))
			sentBytes := min(allowance.Upload, linkRate) * int64(step.Seconds())
			counters.SentBytes += sentBytes
			counters.ReceivedBytes += sentBytes / 20
			if !allowance.IsBudgetLow {
				counters.ReceivedBytes += min(allowance.Download, linkRate) * int64(step.Seconds())
			}
			ledger.Record(now, counters)
		}
		used, lastDay := ledger.SumTraffic(start, end), ledger.SumTraffic(end.Add(-day), end)
		if used > budget || used < budget/100*98 || lastDay < budget/35 {
			t.Errorf("used %d of %d bytes, %d on the last day", used, budget, lastDay)
		}
		if next := limits.GetAllowance(end, ledger.SumTraffic(limits.GetPeriod(end))); next.IsBudgetLow {
			t.Errorf("allowance %+v in the next period, expected a new budget", next)
		}
		if exceeded := limits.GetAllowance(monday, 2*budget); exceeded.Upload != MinRate || !exceeded.IsBudgetLow {
			t.Errorf("allowance %+v beyond the budget, expected the minimum rate", exceeded)
		}
	}
}

func TestLowestActiveRuleApplies(t *testing.T) {
	limits := Limits{Schedule: []Rule{
		{Start: 8 * time.Hour, End: 23 * time.Hour, UploadRate: 300, DownloadRate: 900},
		{Days: []time.Weekday{time.Sunday}, Start: 22 * time.Hour, End: 2 * time.Hour, UploadRate: 100},
	}}
	for hour, expected := range map[int]Rates{-3: {300, 900}, -2: {100, 900}, -1: {100, 0}, 1: {100, 0}, 2: {}, 8: {300, 900}, 23: {}, 25: {}} {
		if actual := limits.GetAllowance(monday.Add(time.Duration(hour)*time.Hour), 0).Rates; actual != expected {
			t.Errorf("hour %d: rates %v, expected %v", hour, actual, expected)
		}
	}
}

func TestWrongClockLosesNoTraffic(t *testing.T) {
	var ledger Ledger
	for index, now := range []time.Time{monday, time.Unix(0, 0), monday.AddDate(10, 0, 0), monday} {
		ledger.Record(now, Totals{SentBytes: int64(index + 1)})
	}
	if used, lifetime := ledger.SumTraffic(Limits{}.GetPeriod(monday)), ledger.GetLifetime().SentBytes; used != 2 || lifetime != 4 {
		t.Errorf("%d bytes in the period and %d in total, expected 2 and 4", used, lifetime)
	}
}

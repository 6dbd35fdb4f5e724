package traffic

import (
	"fmt"
	"slices"
	"time"
)

const (
	// MinRate, in bytes per second, keeps a node in the network and its replicas fetchable.
	MinRate = 16_000
	// MinMonthlyBytes pays for a month of serving at MinRate, and for the requests.
	MinMonthlyBytes = 50_000_000_000

	maxResetDay = 28
	day         = 24 * time.Hour
	// burstFraction of a budget is available at the start of its period, and reserveFraction is left for
	// traffic that no cap controls. The rest accrues evenly.
	burstFraction, reserveFraction = 0.04, 0.01
	// creditDuration is the time over which a node may spend the budget that it has accrued.
	creditDuration = 5 * time.Minute
)

// Rates are caps in bytes per second. Zero means none.
type Rates struct{ Upload, Download int64 }

// Restrict returns the lower of each pair of caps.
func (r Rates) Restrict(other Rates) Rates {
	getLower := func(a, b int64) int64 {
		if a == 0 || b == 0 {
			return a + b
		}
		return min(a, b)
	}
	return Rates{Upload: getLower(r.Upload, other.Upload), Download: getLower(r.Download, other.Download)}
}

// Rule caps the rates during a part of the week, in local time.
type Rule struct {
	// Days are those on which the rule starts. Empty means every day.
	Days []time.Weekday
	// Start and End are times of day. An End that is not after Start is on the next day.
	Start, End time.Duration
	// UploadRate and DownloadRate are in bytes per second. Zero means no cap.
	UploadRate, DownloadRate int64
}

func (r Rule) isActive(now time.Time) bool {
	startsOn := func(weekday time.Weekday) bool { return len(r.Days) == 0 || slices.Contains(r.Days, weekday) }
	timeOfDay := time.Duration(now.Hour())*time.Hour + time.Duration(now.Minute())*time.Minute
	isOvernight := r.End <= r.Start
	if timeOfDay < r.Start {
		return isOvernight && timeOfDay < r.End && startsOn((now.Weekday()+6)%7)
	}
	return (isOvernight || timeOfDay < r.End) && startsOn(now.Weekday())
}

// Validate checks the times and rates.
func (r Rule) Validate() error {
	if min(r.Start, r.End) < 0 || r.Start >= day || r.End > day {
		return fmt.Errorf("the times %v and %v are not within a day", r.Start, r.End)
	}
	for _, rate := range []int64{r.UploadRate, r.DownloadRate} {
		if rate != 0 && rate < MinRate {
			return fmt.Errorf("a scheduled rate is %d bytes per second, minimum is %d", rate, MinRate)
		}
	}
	return nil
}

// Limits restrict a node's traffic over time. The zero value restricts nothing.
type Limits struct {
	// MonthlyBytes is the budget for the sum of sent and received bytes.
	MonthlyBytes int64
	// ResetDay is the day of the month, up to 28, on which the budget starts again. Zero is the first.
	ResetDay int
	// Schedule's active rules all apply.
	Schedule []Rule
}

// Validate checks every field.
func (l Limits) Validate() error {
	if l.MonthlyBytes != 0 && l.MonthlyBytes < MinMonthlyBytes {
		return fmt.Errorf("the monthly traffic budget is %d bytes, but a node needs at least %dGB to keep its replicas fetchable", l.MonthlyBytes, MinMonthlyBytes/1_000_000_000)
	}
	if l.ResetDay < 0 || l.ResetDay > maxResetDay {
		return fmt.Errorf("the traffic reset day is %d, expected 1 to %d", l.ResetDay, maxResetDay)
	}
	for _, rule := range l.Schedule {
		if err := rule.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// GetPeriod returns the budget period [start, end) that contains now.
func (l Limits) GetPeriod(now time.Time) (start, end time.Time) {
	start = time.Date(now.Year(), now.Month(), max(l.ResetDay, 1), 0, 0, 0, 0, now.Location())
	if start.After(now) {
		start = start.AddDate(0, -1, 0)
	}
	return start, start.AddDate(0, 1, 0)
}

// Allowance is what the limits permit at one moment.
type Allowance struct {
	Rates
	// IsBudgetLow means that the node should accept no chunks, and leave its budget to readers.
	IsBudgetLow bool
}

// GetAllowance takes the bytes used in the current period. It paces the budget instead of stopping
// the node when that is spent, which would make its replicas unavailable for the rest of the month.
func (l Limits) GetAllowance(now time.Time, usedBytes int64) (allowance Allowance) {
	for _, rule := range l.Schedule {
		if rule.isActive(now) {
			allowance.Rates = allowance.Restrict(Rates{rule.UploadRate, rule.DownloadRate})
		}
	}
	if l.MonthlyBytes == 0 {
		return allowance
	}
	start, end := l.GetPeriod(now)
	burst := burstFraction * float64(l.MonthlyBytes)
	accrualRate := (1 - burstFraction - reserveFraction) * float64(l.MonthlyBytes) / end.Sub(start).Seconds()
	credit := burst + accrualRate*now.Sub(start).Seconds() - float64(usedBytes)
	rate := max(int64(credit/creditDuration.Seconds()), MinRate)
	allowance.Rates = allowance.Restrict(Rates{rate, rate})
	allowance.IsBudgetLow = credit < burst/2
	return allowance
}

package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/traffic"
)

const plottedHourCount, plottedDayCount = 48, 31

// plot is a chart of two stacked series.
type plot struct {
	Title, Maximum, FirstLabel, LastLabel string
	SeriesNames                           [2]string
	Bars                                  []bar
}

type bar struct {
	Description string
	// Heights are percentages of the largest bar.
	Heights [2]float64
}

type series struct {
	names     [2]string
	getValues func(lumen.TrafficTotals) [2]int64
}

var (
	trafficSeries = series{
		names:     [2]string{"sent", "received"},
		getValues: func(t lumen.TrafficTotals) [2]int64 { return [2]int64{t.SentBytes, t.ReceivedBytes} },
	}
	contributionSeries = series{
		names:     [2]string{"served to readers", "copied for repair"},
		getValues: func(t lumen.TrafficTotals) [2]int64 { return [2]int64{t.ServedBytes, t.RepairedBytes} },
	}
)

func buildPlots(history lumen.TrafficHistory, now time.Time) []plot {
	hours := selectIntervals(history.Hours, plottedHourCount, func(offset int) time.Time {
		return now.Truncate(time.Hour).Add(time.Duration(offset) * time.Hour)
	})
	days := selectIntervals(history.Days, plottedDayCount, func(offset int) time.Time { return traffic.GetDayStart(now.AddDate(0, 0, offset)) })
	return []plot{
		trafficSeries.buildPlot("Traffic by hour", hours, "Mon 15:04"),
		trafficSeries.buildPlot("Traffic by day", days, "2 Jan"),
		contributionSeries.buildPlot("Contribution by day", days, "2 Jan"),
	}
}

// selectIntervals returns count consecutive intervals that end with the one at offset 0.
func selectIntervals(recorded []traffic.Interval, count int, getStart func(offset int) time.Time) []traffic.Interval {
	intervals := make([]traffic.Interval, count)
	for index := range intervals {
		start := getStart(index + 1 - count)
		intervals[index].Start = start
		if found := slices.IndexFunc(recorded, func(interval traffic.Interval) bool { return interval.Start.Equal(start) }); found >= 0 {
			intervals[index].Totals = recorded[found].Totals
		}
	}
	return intervals
}

func (s series) buildPlot(title string, intervals []traffic.Interval, timeLayout string) plot {
	var maximum int64
	for _, interval := range intervals {
		values := s.getValues(interval.Totals)
		maximum = max(maximum, values[0]+values[1])
	}
	result := plot{
		Title: title, Maximum: humanize.Bytes(uint64(maximum)), SeriesNames: s.names,
		FirstLabel: intervals[0].Start.Format(timeLayout), LastLabel: intervals[len(intervals)-1].Start.Format(timeLayout),
	}
	for _, interval := range intervals {
		next := bar{Description: interval.Start.Format(timeLayout)}
		for index, value := range s.getValues(interval.Totals) {
			next.Description += fmt.Sprintf(", %s %s", humanize.Bytes(uint64(value)), s.names[index])
			next.Heights[index] = 100 * float64(value) / float64(max(maximum, 1))
		}
		result.Bars = append(result.Bars, next)
	}
	return result
}

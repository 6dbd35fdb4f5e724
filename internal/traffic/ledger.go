// Package traffic keeps a node's traffic totals across restarts, and derives its rate caps from a
// monthly budget and a schedule. It does no I/O.
package traffic

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

const (
	ledgerFormat = 1
	maxHourCount = 48
	// maxDayCount covers a budget period, with room for days that a wrong clock has added.
	maxDayCount = 62
)

// Totals are byte counts. SentBytes and ReceivedBytes are IP bytes, and the others chunk bytes.
type Totals struct {
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	ServedBytes   int64 `json:"served_bytes"`
	RepairedBytes int64 `json:"repaired_bytes"`
}

func (t *Totals) addDifference(current, previous Totals) {
	t.SentBytes += current.SentBytes - previous.SentBytes
	t.ReceivedBytes += current.ReceivedBytes - previous.ReceivedBytes
	t.ServedBytes += current.ServedBytes - previous.ServedBytes
	t.RepairedBytes += current.RepairedBytes - previous.RepairedBytes
}

// Interval has the totals of one hour or one local day.
type Interval struct {
	Start time.Time `json:"start"`
	Totals
}

// History is a node's traffic. It has no interval in which the node did not run.
type History struct {
	Lifetime Totals     `json:"lifetime"`
	Hours    []Interval `json:"hours"`
	Days     []Interval `json:"days"`
}

// Ledger accumulates a History from the counters of one process. It is not safe for concurrent use.
type Ledger struct {
	history  History
	counters Totals
}

type ledgerFile struct {
	Format int `json:"format"`
	History
}

// DecodeLedger reverses Ledger.Encode.
func DecodeLedger(data []byte) (Ledger, error) {
	var file ledgerFile
	if err := json.Unmarshal(data, &file); err != nil {
		return Ledger{}, err
	}
	if file.Format != ledgerFormat {
		return Ledger{}, fmt.Errorf("format is %d, expected %d", file.Format, ledgerFormat)
	}
	return Ledger{history: file.History}, nil
}

// Encode returns the history as JSON.
func (l *Ledger) Encode() ([]byte, error) { return json.Marshal(ledgerFile{ledgerFormat, l.history}) }

// GetLifetime returns the totals since the node's first start.
func (l *Ledger) GetLifetime() Totals { return l.history.Lifetime }

// GetHistory returns a copy of the history.
func (l *Ledger) GetHistory() History {
	return History{Lifetime: l.history.Lifetime, Hours: slices.Clone(l.history.Hours), Days: slices.Clone(l.history.Days)}
}

// Record attributes to now what the process's counters have gained since the last call.
func (l *Ledger) Record(now time.Time, counters Totals) {
	l.history.Lifetime.addDifference(counters, l.counters)
	findInterval(&l.history.Hours, now.Truncate(time.Hour), maxHourCount).addDifference(counters, l.counters)
	findInterval(&l.history.Days, GetDayStart(now), maxDayCount).addDifference(counters, l.counters)
	l.counters = counters
}

// GetDayStart returns the midnight before now, in its location.
func GetDayStart(now time.Time) time.Time {
	return time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, now.Location())
}

// findInterval adds the interval if necessary, in place of the one that was added first.
func findInterval(intervals *[]Interval, start time.Time, maxCount int) *Interval {
	index := slices.IndexFunc(*intervals, func(interval Interval) bool { return interval.Start.Equal(start) })
	if index < 0 {
		*intervals = slices.Delete(*intervals, 0, max(len(*intervals)+1-maxCount, 0))
		index = len(*intervals)
		*intervals = append(*intervals, Interval{Start: start})
	}
	return &(*intervals)[index]
}

// SumTraffic returns the bytes sent and received on the days in [start, end).
func (l *Ledger) SumTraffic(start, end time.Time) (byteCount int64) {
	for _, day := range l.history.Days {
		// Noon stays within the period after a change of the time zone.
		if noon := day.Start.Add(12 * time.Hour); !noon.Before(start) && noon.Before(end) {
			byteCount += day.SentBytes + day.ReceivedBytes
		}
	}
	return byteCount
}

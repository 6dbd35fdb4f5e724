package transport

import "slices"

// span is the half-open interval [start, end).
type span struct{ start, end int }

// rangeSet is a set of integers as sorted spans that are not empty and do not touch.
type rangeSet []span

// findSpan returns the index of the first span whose end is at least value.
func (s rangeSet) findSpan(value int) int {
	low, high := 0, len(s)
	for low < high {
		if middle := (low + high) / 2; s[middle].end < value {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (s rangeSet) contains(start, end int) bool {
	index := s.findSpan(end)
	return index < len(s) && s[index].start <= start
}

// add inserts [start, end) and returns how many of its values were new.
func (s *rangeSet) add(start, end int) int {
	if start >= end {
		return 0
	}
	set := *s
	first := set.findSpan(start)
	merged, addedCount, last := span{start, end}, end-start, first
	for ; last < len(set) && set[last].start <= end; last++ {
		addedCount -= min(end, set[last].end) - max(start, set[last].start)
		merged = span{min(merged.start, set[last].start), max(merged.end, set[last].end)}
	}
	if last == first+1 {
		set[first] = merged
	} else {
		*s = slices.Replace(set, first, last, merged)
	}
	return addedCount
}

func (s *rangeSet) remove(start, end int) {
	set := *s
	first := set.findSpan(start + 1)
	last := first
	for last < len(set) && set[last].start < end {
		last++
	}
	if first == last || start >= end {
		return
	}
	remainder := make([]span, 0, 2)
	if set[first].start < start {
		remainder = append(remainder, span{set[first].start, start})
	}
	if set[last-1].end > end {
		remainder = append(remainder, span{end, set[last-1].end})
	}
	*s = slices.Replace(set, first, last, remainder...)
}

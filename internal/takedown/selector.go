package takedown

import (
	"fmt"
	"iter"
	"slices"
)

const (
	// A range of IDs has branchCount parts, down to maxDepth hexadecimal digits. The smallest ranges of
	// the largest set have about 600 IDs.
	branchCount = 16
	maxDepth    = 3
	// maxLookupChunks bounds selector.Chunks.
	maxLookupChunks = 1024
)

// selector names a part of a set. The zero value is the whole set.
type selector struct {
	// Prefix is the first Depth hexadecimal digits of the IDs. It applies without Subject and Chunks.
	Depth  uint8  `cbor:"1,keyasint,omitempty"`
	Prefix uint16 `cbor:"2,keyasint,omitempty"`
	// Subject selects its takedowns and undos.
	Subject *Hash `cbor:"3,keyasint,omitempty"`
	// Chunks has the prefixes of Range.Chunk. It selects the takedowns that name one, or else their undos.
	Chunks []uint64 `cbor:"4,keyasint,omitempty"`
}

func (s selector) validate() error {
	if s.Depth > maxDepth || len(s.Chunks) > maxLookupChunks {
		return fmt.Errorf("a selector with depth %d and %d chunks exceeds the limits of %d and %d", s.Depth, len(s.Chunks), maxDepth, maxLookupChunks)
	}
	return nil
}

func (s selector) isRange() bool { return s.Subject == nil && len(s.Chunks) == 0 }

func (s selector) getBranch(index int) selector {
	return selector{Depth: s.Depth + 1, Prefix: s.Prefix*branchCount + uint16(index)}
}

func (s selector) containsBucket(bucketNumber uint16) bool {
	return bucketNumber>>(4*(maxDepth-s.Depth)) == s.Prefix
}

// summarizeRange returns the number of IDs in a range and, above maxDepth, the digest of each branch.
func (s *set) summarizeRange(selected selector) (idCount int, digests []uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	digests = make([]uint64, branchCount)
	for bucketNumber, bucket := range s.ids {
		if !selected.containsBucket(bucketNumber) {
			continue
		}
		idCount += len(bucket.entries)
		if selected.Depth < maxDepth {
			digests[bucketNumber>>(4*(maxDepth-1-selected.Depth))%branchCount] += bucket.digest
		}
	}
	return idCount, digests
}

// selectRecords yields records in ascending order of their IDs, from the first after the ID after, which may be nil.
// It holds no lock while the caller runs, and reads only as many buckets as the caller consumes.
func (s *set) selectRecords(selected selector, after *Hash) iter.Seq[record] {
	return func(yield func(record) bool) {
		yieldAll := func(records []record) bool {
			slices.SortFunc(records, func(a, b record) int { return compareHashes(a.id, b.id) })
			return !slices.ContainsFunc(slices.Compact(records), func(r record) bool {
				return (after == nil || compareHashes(r.id, *after) > 0) && !yield(r)
			})
		}
		if !selected.isRange() {
			yieldAll(s.listNamedRecords(selected))
			return
		}
		for _, bucketNumber := range s.listBucketNumbers(selected) {
			isPassed := after != nil && bucketNumber < after.getIDBucketNumber()
			if !isPassed && !yieldAll(s.listBucketRecords(bucketNumber)) {
				return
			}
		}
	}
}

func (s *set) listIDs(selected selector) (ids []Hash) {
	for r := range s.selectRecords(selected, nil) {
		ids = append(ids, r.id)
	}
	return ids
}

func (s *set) listBucketNumbers(selected selector) (bucketNumbers []uint16) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for bucketNumber := range s.ids {
		if selected.containsBucket(bucketNumber) {
			bucketNumbers = append(bucketNumbers, bucketNumber)
		}
	}
	slices.Sort(bucketNumbers)
	return bucketNumbers
}

func (s *set) listBucketRecords(bucketNumber uint16) (records []record) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, entry := range s.ids[bucketNumber].entries {
		records = append(records, s.records[entry.number])
	}
	return records
}

// listNamedRecords returns the records of selected.Subject and selected.Chunks, possibly with repeats.
func (s *set) listNamedRecords(selected selector) (records []record) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var numbers []uint32
	if selected.Subject != nil {
		numbers = s.subjects.findNumbers(*selected.Subject)
	}
	isVisited := make(map[uint32]bool)
	for _, prefix := range slices.Compact(slices.Sorted(slices.Values(selected.Chunks))) {
		for entry := range s.chunks.findEntries(prefix) {
			if isVisited[entry.number] {
				continue
			}
			isVisited[entry.number] = true
			if undoNumbers := s.cancels.findNumbers(s.records[entry.number].id); len(undoNumbers) > 0 {
				numbers = append(numbers, undoNumbers...)
			} else {
				numbers = append(numbers, entry.number)
			}
		}
	}
	for _, number := range numbers {
		records = append(records, s.records[number])
	}
	return records
}

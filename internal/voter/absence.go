package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

// absenceStepCount is the number of steps in which the journal follows an absence up to expiryTimeout.
const absenceStepCount = 288

// absence is how long a voter has missed the probes of this node, over all of its processes.
type absence struct {
	_        struct{} `cbor:",toarray"`
	Key      identity.PublicKey
	Duration time.Duration
}

// restoreAbsences returns the value of unresponsiveSince before the first probe.
func (s *shard) restoreAbsences() map[identity.PublicKey]time.Duration {
	since := make(map[identity.PublicKey]time.Duration)
	for _, stored := range s.absences {
		since[stored.Key] = s.now - stored.Duration
	}
	return since
}

// storeAbsences keeps restarts from postponing an expiry.
func (s *shard) storeAbsences() {
	var current []absence
	for _, voter := range s.list.listNodes(seat.isActive) {
		since, isUnresponsive := s.unresponsiveSince[voter.Key]
		duration := min(s.now-since, s.member.expiryTimeout).Truncate(s.member.expiryTimeout / absenceStepCount)
		if isUnresponsive && duration > 0 {
			current = append(current, absence{Key: voter.Key, Duration: duration})
		}
	}
	if !slices.Equal(current, s.absences) {
		s.absences = current
		s.member.journal.addRecord(s.getListRecord())
	}
}

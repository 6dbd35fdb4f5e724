package voter

import (
	"encoding/binary"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A reservation orders overlapping repairs, as the first phase of Paxos does. A repair reserves its epoch
// in the probe from which it derives its list. A list of a lower epoch that shares a voter with that probe
// was either seen by it, or reaches that voter after the reservation and never opens.

// deriveReservationStatement differs from the statement of a list, which the signature must not authorize.
func deriveReservationStatement(epoch uint64) chunk.Key {
	return deriveStatement("repair-reservation/1", binary.BigEndian.AppendUint64(nil, epoch))
}

// receiveReservation keeps the highest valid reservation. received may be nil.
func (r *replica) receiveReservation(received *wire.EpochReservation) {
	if received == nil || received.Epoch <= r.reservation.Epoch {
		return
	}
	if r.classifyEpoch(received.Epoch, r.verifyPublisher(deriveReservationStatement(received.Epoch), received.Authorization)) != epochInvalid {
		r.reservation = *received
	}
}

// getPendingReservation returns nil unless the reservation exceeds the epoch of the list.
func (r *replica) getPendingReservation() *wire.EpochReservation {
	if r.reservation.Epoch <= r.list.Epoch {
		return nil
	}
	return new(r.reservation)
}

// violatesReservation reports whether the node is a first voter of its list, and a higher epoch is reserved.
func (s *shard) violatesReservation() bool {
	return s.list.Epoch < s.reservation.Epoch && s.list.hasSeat(s.key, func(own seat) bool { return own.Nonce == s.list.Epoch })
}

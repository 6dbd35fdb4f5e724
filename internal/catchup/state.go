package catchup

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

// stateName carries the format version. The state is stored in the provider table, so a claim
// never outlives the records that it describes.
const stateName = "catchup/1"

type savedState struct {
	Claim   keyspace.Set  `cbor:"1,keyasint,omitempty"`
	Members []savedMember `cbor:"2,keyasint,omitempty"`
	// DegradedMinutes is coarse, so that it seldom causes a write.
	DegradedMinutes uint32 `cbor:"3,keyasint,omitempty"`
	// Sequences are those of Members, or 0. They change with every upload, so they are not by
	// themselves a reason to save.
	Sequences []uint64 `cbor:"4,keyasint,omitempty"`
}

type savedMember struct {
	Contact    wire.Contacts `cbor:"1,keyasint"`
	IsRestored bool          `cbor:"2,keyasint,omitempty"`
}

func (v *view) exportState() savedState {
	state := savedState{Claim: v.getClaim(), DegradedMinutes: uint32(v.degradedFor / time.Minute)}
	for _, n := range v.neighbors {
		if n.isMember {
			state.Members = append(state.Members, savedMember{wire.Contacts{n.contact}, n.isRestored})
			state.Sequences = append(state.Sequences, n.sequence)
		}
	}
	return state
}

// importState restores the view. Its claim is stale, and its members have not been heard.
func (v *view) importState(encoded []byte, now time.Time) error {
	var state savedState
	if err := cbor.Unmarshal(encoded, &state); err != nil {
		return fmt.Errorf("decode %s: %w", stateName, err)
	}
	v.stale, v.degradedFor = state.Claim, time.Duration(state.DegradedMinutes)*time.Minute
	for index, member := range state.Members[:min(len(state.Members), len(state.Sequences), maxNeighbors)] {
		if len(member.Contact) != 1 || v.find(member.Contact[0].ID) != nil {
			continue
		}
		n := v.insert(member.Contact[0], now)
		n.isMember, n.isRestored, n.sequence = true, member.IsRestored, state.Sequences[index]
		n.heardAt, n.claimedAt = now.Add(-leaseDuration), now.Add(-leaseDuration)
	}
	return nil
}

// runSaver persists the view when it has changed, and once more when ctx ends.
func (s *Service) runSaver(ctx context.Context) {
	const sequenceInterval = 10 * time.Minute
	var saved savedState
	var checkedAt, savedAt time.Time
	for {
		isLast := ctx.Err() != nil
		if isLast || time.Since(checkedAt) >= stepInterval {
			s.mu.Lock()
			state, generation := s.view.exportState(), s.view.table.generation
			s.mu.Unlock()
			compared := state
			if checkedAt = time.Now(); !isLast && checkedAt.Sub(savedAt) < sequenceInterval {
				compared.Sequences = saved.Sequences
			}
			if !reflect.DeepEqual(compared, saved) && s.saveState(state, generation) {
				saved, savedAt = state, checkedAt
			}
		}
		if isLast {
			return
		}
		select {
		case <-ctx.Done():
		case <-s.saveDue:
		}
	}
}

func (s *Service) saveState(state savedState, generation uint64) bool {
	encoded, err := cbor.Marshal(state)
	if err == nil {
		err = s.config.Table.SaveState(stateName, encoded, generation)
	}
	if err != nil {
		s.config.Logger.Debug("cannot save the neighborhood view", "error", err)
	}
	return err == nil
}

package catchup

import (
	"fmt"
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

package repair

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestConcentratedReplicasCountAsStored(t *testing.T) {
	v := new(survey)
	for index := range byte(20) {
		address := netip.AddrFrom4([4]byte{28, max(index, 4), 0, index + 1}) // The 5 holders share a subnet.
		contact := wire.Contact{ID: identity.NodeID{index + 1}, Address: netip.AddrPortFrom(address, 4747), Weight: 1}
		v.closest = append(v.closest, contact)
		if index < 5 {
			v.holders = append(v.holders, surveyedHolder{contact: contact, examination: examination{status: Unreachable, isWithheld: true}})
		}
	}
	if !v.hasStoredReplicas(userGoal) {
		t.Error("5 withheld replicas in one subnet do not count as stored")
	}
}

package repair

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestSuccessorIsTriedOnceAndOnlyAtTheAddressOfAnAbsentCoholder(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:4747")
	s := newProbeSimulation(1, probeResult{route: wire.Contact{Address: address}})
	holder, successor := s.keys[0], makeHolderKeys(2)[1]
	s.suspectHolder(holder, &successor)
	if successors := s.takeSuccessors(1); len(successors) > 0 {
		t.Errorf("a present holder has the successors %v", successors)
	}
	s.result = probeResult{}
	s.runRounds(placement.Verified, time.Minute)
	expected := []wire.Contact{{Key: successor, ID: successor.ID(), Address: address}}
	if successors := append(s.takeSuccessors(1), s.takeSuccessors(1)...); !slices.Equal(successors, expected) {
		t.Errorf("the successors are %v, expected %v", successors, expected)
	}
	s.expireHolder(holder)
	if _, absence := s.findHolder(provider.GetHolderTag(holder)); absence < s.config.AbsenceTimeout || len(s.listAddresses(true)) > 0 {
		t.Errorf("the replaced holder is absent for %v, expected %v and no address", absence, s.config.AbsenceTimeout)
	}
}

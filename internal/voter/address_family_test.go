package voter

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestIPv6OnlyNodeIsEligibleOnlyForRepairAfterOutage(t *testing.T) {
	state := startFiveVoters(t).hosts[0].getShard()
	var voters []peer
	for index := range byte(2*QuorumSize - 1) {
		voters = append(voters, peer{Key: identity.PublicKey{30: 1, 31: index}, Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, index}), 4747)})
	}
	state.list = newList(listContents{Epoch: 1, IsComplete: true}).addSeats(voters, 1)
	state.member.profile.Address = netip.MustParseAddrPort("[2001:db8::1]:4747")
	state.condition, state.conditionTime = ConditionNoWriteQuorum, state.now
	for _, isRepair := range []bool{false, true} {
		var answer *wire.ShardAnswer
		state.handleRequest(caller{isRepair: isRepair}, wire.ShardRequest{ListDigest: state.list.digest, UsesStatements: true}, func(received *wire.ShardAnswer) { answer = received })
		if answer == nil || answer.IsEligible != isRepair {
			t.Errorf("isRepair=%t: answer %+v, expected IsEligible=%[1]t", isRepair, answer)
		}
	}
}

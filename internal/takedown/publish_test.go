package takedown

import (
	"errors"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestSetOutgrowsThePreviousReleaseOnlyOnceMostNodesAreUpgraded(t *testing.T) {
	m, s := createModeration(), &Service{set: newSet(MaxWholeSize, new(identity.RevocationSet))}
	undo := Statement{Cancels: []Hash{{1}}}.Sign(m.network.ID, m.moderator)
	for upgradedCount, expected := range map[int]error{0: ErrTooLarge, 2: ErrTooLarge, 3: nil} {
		pongs := make([]peerPong, 4)
		for index := range pongs {
			pongs[index].Pong = new(wire.Pong)
			if index < upgradedCount {
				pongs[index].TakedownSize = new(uint64(maxSmallSize))
			}
		}
		if err := s.checkNetworkSpace([]Signed{m.signTakedown(0, 1)}, maxSmallSize, pongs); !errors.Is(err, expected) {
			t.Errorf("%d of 4 upgraded nodes: %v, expected %v", upgradedCount, err, expected)
		}
		requireNoError(t, s.checkNetworkSpace([]Signed{undo}, maxSmallSize, pongs))
	}
}

package voter

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// pendingEnvironment answers no request. Each sample has one bootstrap peer and one new peer.
type pendingEnvironment struct {
	environment
	sampleCount byte
	targets     []peer
	callbacks   []func(*wire.ShardAnswer)
}

func (*pendingEnvironment) listBootstrapPeers() []peer { return []peer{{Key: identity.PublicKey{1}}} }

func (e *pendingEnvironment) samplePeers(int, func(peer) bool) []peer {
	e.sampleCount++
	return []peer{{Key: identity.PublicKey{2, e.sampleCount}}}
}

func (e *pendingEnvironment) sendRequest(target peer, _ wire.ShardRequest, onAnswer func(*wire.ShardAnswer)) {
	e.targets, e.callbacks = append(e.targets, target), append(e.callbacks, onAnswer)
}

func TestListFetchDoesNotRepeatPendingRequests(t *testing.T) {
	network := new(pendingEnvironment)
	m := &machine{environment: network, random: rand.New(rand.NewPCG(0, 0))}
	c := newClient(m, 1, nil)
	requireRequestCount := func(situation string, delay time.Duration, expected int) {
		t.Helper()
		previousCount := len(network.targets)
		m.now += delay
		c.shards[0].fetchList(true)
		if actual := len(network.targets) - previousCount; actual != expected {
			t.Fatalf("%s: %d requests, expected %d", situation, actual, expected)
		}
	}
	requireRequestCount("first fetch", 0, 2)
	requireRequestCount("the bootstrap peer's answer is pending", listHedgeDelay, 1)
	c.recordListData(network.targets[0].Key, m.now)
	requireRequestCount("the bootstrap peer is sending", listHedgeDelay, 0)
	requireRequestCount("the bootstrap peer has stalled", listStallTimeout, 1)
	c.recordListData(network.targets[0].Key, m.now)
	network.callbacks[0](nil)
	requireRequestCount("the call to the bootstrap peer has failed", listHedgeDelay, 2)
}

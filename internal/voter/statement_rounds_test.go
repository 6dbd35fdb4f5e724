package voter

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

func TestReadSendsNoWriteBackIfALaterAnswerCompletesAWriteQuorum(t *testing.T) {
	m := startCatalog(t, seatCount)
	voters, reader := m.mergeAllLists(), m.getLastHost()
	entry := m.sign(0, ownSigner, wire.KindEdition, 1)
	// The voters without the entry answer first.
	m.extraDelays = make(map[[2]*host]time.Duration)
	for index, h := range m.hosts[:seatCount/2+1] {
		m.storeAt(h, voters, entry)
		m.extraDelays[[2]*host{h, reader}] = time.Duration(1+index) * time.Millisecond
	}
	m.advanceTime(100 * time.Millisecond)
	var name Name
	var err error
	m.runClient(reader, voters, func(t *task, state *clientShard) { name, err = m.resolve(t, state, 0) })
	if requestCount := m.clients[len(m.clients)-1].requestCount; err != nil || name.Entry == nil || requestCount != seatCount {
		t.Errorf("the read gave %+v and %v after %d requests, expected the entry after %d", name, err, requestCount, seatCount)
	}
}

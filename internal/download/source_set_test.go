package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// The scheduler and the locator each learn of a crowd from other answers, and both act on it.
func TestHotFlagOfAnyAnswerReachesSchedulerAndLocator(t *testing.T) {
	for name, receiveAnswer := range map[string]func(now time.Time, x *exchange){
		"DATA": func(now time.Time, x *exchange) {
			x.fetch.locator.receiveData(now, x, &wire.Data{Hot: true})
		},
		"REJECT": func(now time.Time, x *exchange) {
			rejection := wire.NewBusy(time.Second)
			rejection.Hot = true
			x.receiveRejection(now, rejection, timing{})
		},
	} {
		m := newModel(t, 50*megabit, newHolder(100*megabit))
		f := m.startFile(1, true)[0]
		if receiveAnswer(m.now, f.exchanges[0]); !f.isHot || !f.locator.isHot {
			t.Errorf("after %s isHot is %t for the fetch and %t for its locator, expected true for both", name, f.isHot, f.locator.isHot)
		}
	}
}

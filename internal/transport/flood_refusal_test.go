package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func TestEveryDialOfAFloodGetsAnAnswer(t *testing.T) {
	for _, uploadRate := range []int64{0, 10_000} {
		t.Run(fmt.Sprint("UploadRate=", uploadRate), func(t *testing.T) {
			runEmulated(t, 1, func(t *testing.T, n testNetwork) {
				const callerCount = 1500
				holder := n.addNode(newLink(40, 0), func(c *Config) { c.UploadRate = uploadRate })
				var callers sync.WaitGroup
				var unansweredCount atomic.Int64
				for range callerCount {
					caller := n.addNode(newLink(50, 0))
					callers.Go(func() {
						if errors.Is(caller.runCall(holder.peer, newGet(0)).err, ErrUnresponsive) {
							unansweredCount.Add(1)
						}
					})
					time.Sleep(time.Millisecond)
				}
				callers.Wait()
				var violation error
				if count := unansweredCount.Load(); count > 0 {
					violation = fmt.Errorf("%d of %d callers got no answer", count, callerCount)
				}
				if uploadRate > 0 {
					knownbug.ExpectFailure(t, "K52", violation)
				} else if violation != nil {
					t.Error(violation)
				}
			})
		})
	}
}

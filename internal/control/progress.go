package control

import (
	"context"
	"sync"

	"github.com/lumen-archive/lumen/internal/rpc"
)

// eventCallProgress carries a handler's rpc.ReportProgress to the caller's context.
const eventCallProgress = "call_progress"

// runHandler sends no event after it returns, so that none interleaves with the result frame.
func (c *serverCall) runHandler(handle Handler, body []byte) (any, error) {
	if !c.request.AcceptsProgress {
		return handle(c.ctx, c.request.Value, body)
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	reports := make(chan struct{}, 1)
	sender.Go(func() {
		for rpc.Sleep(ctx, rpc.ProgressInterval) {
			select {
			case <-reports:
				sendFrame(c.conn, header{Method: eventCallProgress}, nil)
			case <-ctx.Done():
			}
		}
	})
	return handle(rpc.WithProgressHandler(ctx, func() { rpc.Signal(reports) }), c.request.Value, body)
}

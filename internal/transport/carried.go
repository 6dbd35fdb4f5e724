package transport

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/udp"
)

var inputPool = sync.Pool{New: func() any { return new(input) }}

// Receive handles trains that did not come from Config.Conn's Read, such as those of a TCP carrier. It runs the
// pass on the caller's goroutine, may modify trains, and does not retain them. It is safe for concurrent use, but
// must not be called from a callback or from the socket's Write.
func (e *Endpoint) Receive(trains []udp.Train) {
	in := inputPool.Get().(*input)
	in.addTrains(trains, &e.receivers.openers)
	e.runPass(in)
	inputPool.Put(in)
}

package rpc

import (
	"context"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

type replyCounterKey struct{}

// WithReplyCounter returns a context whose calls and lookups add the sizes of their DATA and PEERS
// replies to counter. The senders of those cannot tell them from the replies to a download.
func WithReplyCounter(ctx context.Context, counter *atomic.Int64) context.Context {
	return context.WithValue(ctx, replyCounterKey{}, counter)
}

// CountReply adds response to the counter of ctx, if it has one. Packet headers, retransmissions and
// a relay's hop are not included, so the count is a lower bound of the bytes sent.
func CountReply(ctx context.Context, response transport.Response) {
	counter, hasCounter := ctx.Value(replyCounterKey{}).(*atomic.Int64)
	if hasCounter && (response.Type == wire.TypeData || response.Type == wire.TypePeers) {
		counter.Add(int64(len(response.Header) + response.BodySize))
	}
}

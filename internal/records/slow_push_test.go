package records_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestPushWithASlowBodyIsRejectedPromptly(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		member := n.CreateMember(nodetest.Options{Link: netem.NewLink(128e3, 10e6, 100*time.Millisecond, 0)})
		sender := n.startEndpoint(member, identity.Record{}, func(*rpc.Endpoint) {})
		push := wire.EncodeWithBody(&wire.PushRecords{Format: wire.RecordFormat}, make([]byte, wire.MaxRecordsBody), transport.ClassUpload)
		startTime := time.Now()
		_, err := sender.CallWithBody(n.t.Context(), getContact(n.Nodes[0]), push, &wire.Records{}, 0)
		if _, isBusy := rpc.GetRetryAfter(err); !isBusy || time.Since(startTime) > 10*time.Second {
			n.t.Errorf("the push ended with %v after %v, expected a busy rejection within 10s", err, time.Since(startTime))
		}
	})
}

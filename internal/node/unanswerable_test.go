package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The handlers of STORE and RELAY recycle an incomplete body after Reply. Later writes to that buffer
// would alter another chunk after its verification.
func TestReplyEndsTheBodyOfACallerThatLacksReject(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		requests := make(chan *rpc.Request, 1)
		holder, _ := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Store) { requests <- request })
		})
		member := cluster.CreateMember(nodetest.Options{})
		_, hello := rpc.NewSelf(cluster.Network.ID, member.Key, identity.Record{Capabilities: uint64(wire.GetTypes(1))}, time.Now()).GetRecord()
		caller, err := transport.NewEndpoint(transport.Config{
			Conn: member.Host, Prologue: cluster.Network.ID[:], PrivateKey: member.Key.DeriveExchangeSecret(),
			Types: wire.GetTypes(1) &^ (1 << wire.TypeReject), Hello: func() []byte { return hello },
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = caller.Close() })
		record, _ := holder.Self.GetRecord()
		holderKey, err := record.Key.DeriveExchangeKey()
		if err != nil {
			t.Fatal(err)
		}
		data := cluster.MakeData(chunk.MaxSize)
		caller.Start(transport.Peer{Key: holderKey, Address: record.Address}, transport.Call{
			Message: wire.EncodeWithBody(buildStoreRequest(cluster, data), data, transport.ClassUpload),
		})

		request := <-requests
		buffer := request.OpenBody()
		request.Reply(wire.NewBusy(time.Second))
		expected := bytes.Clone(buffer)
		time.Sleep(10 * time.Second)
		if !bytes.Equal(buffer, expected) {
			t.Error("the transport wrote to the body's buffer after Reply")
		}
		if request.Context().Err() == nil {
			t.Error("the request is still open 10 s after Reply")
		}
	})
}

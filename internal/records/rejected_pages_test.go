package records_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The 20 closest tables deliver neither a page nor their records. The others, a majority, have no record of the key.
func TestPageFailsWhileTheClosestTablesRejectIt(t *testing.T) {
	encodeRejection := func(reason wire.Reason) transport.Message { return wire.Encode(&wire.Reject{Reason: reason}) }
	busy, unsupported := encodeRejection(wire.ReasonBusy), encodeRejection(wire.ReasonUnsupported)
	for name, answers := range map[string]struct{ page, records transport.Message }{
		"busy":                           {busy, busy},
		"full":                           {encodeRejection(wire.ReasonFull), busy},
		"unauthorized":                   {encodeRejection(wire.ReasonUnauthorized), busy},
		"invalid":                        {encodeRejection(wire.ReasonInvalid), busy},
		"no route":                       {encodeRejection(wire.ReasonNoRoute), busy},
		"malformed":                      {wire.EncodeWithBody(&wire.CatalogPage{IsComplete: true}, []byte{0xff}, transport.ClassControl), busy},
		"unsupported":                    {unsupported, unsupported},
		"unsupported, busy records":      {unsupported, busy},
		"unsupported, malformed records": {unsupported, wire.EncodeWithBody(&wire.Records{}, []byte{0xff}, transport.ClassUpload)},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 5, nil, func(n *network) {
				var key chunk.Key
				var ids []identity.NodeID
				isRejecting := make(map[identity.NodeID]*atomic.Bool)
				for range 2 * routing.NeighborhoodSize {
					n.startScriptedNode(func(endpoint *rpc.Endpoint) {
						rejects := new(atomic.Bool)
						ids, isRejecting[endpoint.Self.ID] = append(ids, endpoint.Self.ID), rejects
						sendAnswer := func(request *rpc.Request, answer, rejection transport.Message) {
							if rejects.Load() {
								answer = rejection
							}
							request.Send(answer)
						}
						registerFirstRelease(endpoint, nil, nil)
						rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.CatalogQuery) { sendAnswer(request, unsupported, answers.page) })
						rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.ListRecords) {
							sendAnswer(request, wire.Encode(&wire.Records{}), answers.records)
						})
					})
				}
				time.Sleep(time.Minute)
				if _, err := n.fetchPageAt(key); err != nil {
					n.t.Fatalf("got the error %v before any rejection, expected a page", err)
				}
				slices.SortFunc(ids, func(a, b identity.NodeID) int { return routing.CompareDistance(identity.NodeID(key), a, b) })
				for _, id := range ids[:routing.NeighborhoodSize] {
					isRejecting[id].Store(true)
				}
				if page, err := n.fetchPageAt(key); err == nil {
					n.t.Errorf("got the page %+v, expected an error", page)
				}
			})
		})
	}
}

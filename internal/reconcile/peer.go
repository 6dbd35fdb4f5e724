package reconcile

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxPushSize is the size of a push, give or take one group. It bounds how long the receiver waits for one.
const maxPushSize = 8 << 10

// Caller is the part of rpc.Endpoint that this package uses.
type Caller interface {
	CallWithBody(ctx context.Context, target wire.Contact, message transport.Message, reply wire.Message, maxResponseBody int) (transport.Response, error)
}

// Peer is another node's provider table.
type Peer struct {
	Caller  Caller
	Contact wire.Contact
	// These set SizeTag, Copy and AuthorizedOnly of wire.ListRecords.
	SizeTag                     *uint8
	IsCopying, IsAuthorizedOnly bool
}

// sendRequest retries while the peer is busy, and returns the response's body.
func (p Peer) sendRequest(ctx context.Context, request transport.Message, reply wire.Message, maxBody int) ([]byte, error) {
	for {
		response, err := p.Caller.CallWithBody(ctx, p.Contact, request, reply, maxBody)
		if delay, isBusy := rpc.GetRetryAfter(err); !isBusy || !rpc.Sleep(ctx, delay) {
			return response.Body, err
		}
	}
}

// ListGroups passes the peer's records in ranges to visit, a page at a time and unverified. holder,
// if set, selects that node's records.
func (p Peer) ListGroups(ctx context.Context, ranges keyspace.Set, holder *identity.PublicKey, visit func([]provider.Group) error) error {
	request := &wire.ListRecords{Ranges: ranges, Holder: holder, Format: wire.RecordFormat, SizeTag: p.SizeTag, Copy: p.IsCopying, AuthorizedOnly: p.IsAuthorizedOnly}
	for {
		var reply wire.Records
		body, err := p.sendRequest(ctx, wire.Encode(request), &reply, wire.MaxRecordsBody)
		if err != nil {
			return err
		}
		groups, err := provider.DecodeGroups(body)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(groups, func(group provider.Group) bool { return !ranges.Contains(keyspace.GetPosition(group.Key)) }) {
			return errors.New("the listing has a key outside the requested ranges")
		}
		if err := visit(groups); err != nil || reply.Next == nil {
			return err
		}
		if request.After != nil && bytes.Compare(reply.Next[:], request.After[:]) <= 0 {
			return errors.New("the listing's cursor does not advance")
		}
		request.After = reply.Next
	}
}

// ListKey returns the unverified records that the node at contact has of key.
func ListKey(ctx context.Context, caller Caller, contact wire.Contact, key chunk.Key) (provider.Group, error) {
	found, position := provider.Group{Key: key}, keyspace.NewPrefix(keyspace.GetPosition(key), 64)
	err := Peer{Caller: caller, Contact: contact}.ListGroups(ctx, keyspace.Set{position}, nil, func(groups []provider.Group) error {
		if index := slices.IndexFunc(groups, func(group provider.Group) bool { return group.Key == key }); index >= 0 {
			found = groups[index]
		}
		return nil
	})
	return found, err
}

// PushGroups gives the peer groups, and returns the keys of those that did not fit.
func (p Peer) PushGroups(ctx context.Context, groups []provider.Group) (refused []chunk.Key, err error) {
	request := &wire.PushRecords{Format: wire.RecordFormat}
	for len(groups) > 0 {
		var body []byte
		count := 0
		for ; count < len(groups) && len(body) < maxPushSize; count++ {
			body = provider.AppendGroup(body, groups[count])
		}
		var reply wire.Records
		if _, err := p.sendRequest(ctx, wire.EncodeWithBody(request, body, transport.ClassMaintenance), &reply, 0); err != nil {
			return nil, err
		}
		for index, group := range groups[:count] {
			if slices.Contains(reply.Refused, uint16(index)) {
				refused = append(refused, group.Key)
			}
		}
		groups = groups[count:]
	}
	return refused, nil
}

package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// Each admitted request holds at most wire.MaxRecordsBody, until its answer has been delivered.
	maxRequests, maxRequestsPerCaller = 32, 4
	// maxListedKeys bounds the keys that one answer to LIST_RECORDS examines.
	maxListedKeys = 2048
	// answerTimeout bounds the wait for a stalled disk or a slow body. The work runs to its end.
	answerTimeout = 5 * time.Second
	busyDelay     = 100 * time.Millisecond
)

// Register makes endpoint answer SUMMARIZE, LIST_RECORDS and PUSH_RECORDS from the replica.
func (r *Replica) Register(endpoint *rpc.Endpoint) {
	gate := rpc.NewGate(maxRequests, maxRequestsPerCaller)
	serve := func(request *rpc.Request, answer func() (transport.Message, error)) {
		release := gate.Acquire(request.Caller.ID, 1)
		if release == nil {
			request.Reply(wire.NewBusy(busyDelay))
			return
		}
		request.Go(func() {
			timer := time.AfterFunc(answerTimeout, func() { request.Reply(wire.NewBusy(time.Second)) })
			message, err := answer()
			if !timer.Stop() {
				release()
				return
			}
			if rejection, isRejection := errors.AsType[*wire.Reject](err); isRejection {
				message = wire.Encode(rejection)
			} else if err != nil {
				message = wire.Encode(wire.NewBusy(time.Second))
			}
			message.Release = release
			request.Send(message)
		})
	}
	rpc.Handle(endpoint, func(request *rpc.Request, message *wire.Summarize) {
		serve(request, func() (transport.Message, error) { return r.answerSummarize(message) })
	})
	rpc.Handle(endpoint, func(request *rpc.Request, message *wire.ListRecords) {
		serve(request, func() (transport.Message, error) { return r.answerList(message) })
	})
	rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.PushRecords) {
		serve(request, func() (transport.Message, error) { return r.answerPush(request) })
	})
}

func rejectInvalid(format string, arguments ...any) (transport.Message, error) {
	return transport.Message{}, wire.NewReject(wire.ReasonInvalid, fmt.Errorf(format, arguments...))
}

func (r *Replica) answerSummarize(request *wire.Summarize) (transport.Message, error) {
	if partCount := len(request.Ranges) * max(1, int(request.PartCount)); partCount > wire.MaxSummaryParts {
		return rejectInvalid("%d parts exceed the limit of %d", partCount, wire.MaxSummaryParts)
	}
	parts, err := summarize(newTableScanner(r.table, request.Holder), splitRanges(request.Ranges, int(request.PartCount)))
	var flags []byte
	if request.Flags {
		flags, _ = r.table.GetSpillFlags().Clip(request.Ranges).MarshalBinary()
	}
	return wire.EncodeWithBody(encodeSummary(parts), flags, transport.ClassUpload), err
}

func (r *Replica) answerList(request *wire.ListRecords) (transport.Message, error) {
	if len(request.Ranges) > wire.MaxListRanges || len(request.Known)%knownSize != 0 {
		return rejectInvalid("%d ranges and %d bytes of digests, expected at most %d and a multiple of %d",
			len(request.Ranges), len(request.Known), wire.MaxListRanges, knownSize)
	}
	keys, err := r.selectKeys(request)
	if err != nil {
		return transport.Message{}, err
	}
	var reply wire.Records
	var body []byte
	for index, key := range keys {
		group, err := r.table.GetGroup(key)
		if err != nil {
			return transport.Message{}, err
		}
		if request.Holder != nil {
			group.Records = slices.DeleteFunc(group.Records, func(record provider.Record) bool { return record.Signer != *request.Holder })
		}
		if len(group.Records) > 0 {
			body = provider.AppendGroup(body, group)
		}
		if index+1 == maxListedKeys || len(body) > wire.MaxRecordsBody-provider.MaxGroupSize {
			reply.Next = &key
			break
		}
	}
	// Uploads wait for an owner's catch-up, so a listing has their priority and not that of repair.
	return wire.EncodeWithBody(&reply, body, transport.ClassUpload), nil
}

func (r *Replica) selectKeys(request *wire.ListRecords) (keys []chunk.Key, err error) {
	known := make(map[[knownSize]byte]bool)
	for digest := range slices.Chunk(request.Known, knownSize) {
		known[[knownSize]byte(digest)] = true
	}
	region := request.Ranges
	if request.After != nil {
		region = region.Intersect(keyspace.Set{{First: keyspace.GetPosition(*request.After), Last: keyspace.All.Last}})
	}
	err = r.table.Scan(region, func(entry *provider.IndexEntry) bool {
		if !known[[knownSize]byte(entry.Digest[:])] && (request.After == nil || bytes.Compare(entry.Key[:], request.After[:]) > 0) {
			keys = append(keys, entry.Key)
		}
		return len(keys) < maxListedKeys
	})
	return keys, err
}

func (r *Replica) answerPush(request *rpc.Request) (transport.Message, error) {
	if request.BodySize > wire.MaxRecordsBody {
		return rejectInvalid("body of %d bytes exceeds the limit of %d", request.BodySize, wire.MaxRecordsBody)
	}
	body, err := request.ReadBody(request.Context())
	if err != nil {
		return transport.Message{}, err
	}
	groups, err := provider.DecodeGroups(body)
	if err != nil {
		return rejectInvalid("%w", err)
	}
	for _, group := range groups {
		if len(group.Records) != 1 || group.Records[0].Signer != request.Caller.Key {
			return rejectInvalid("the records of %s are not the caller's own", group.Key)
		}
	}
	refused, err := r.merge(groups)
	if errors.Is(err, errInvalidRecord) {
		return rejectInvalid("%w", err)
	}
	return wire.Encode(&wire.Records{Refused: refused}), err
}

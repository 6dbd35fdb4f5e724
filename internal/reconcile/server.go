package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// Each admitted request holds at most wire.MaxRecordsBody, until its answer has been delivered.
	maxRequests, maxRequestsPerCaller = 32, 4
	// maxListedKeys bounds the keys of one answer to LIST_RECORDS. Groups of 5 records then fill its body.
	maxListedKeys = 300
	// answerTimeout bounds the wait for a stalled disk or a slow body. It covers maxPushSize at a tenth of
	// 128 kbit/s. The work runs to its end.
	answerTimeout = 8 * time.Second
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
		serve(request, func() (transport.Message, error) { return r.receivePush(request) })
	})
}

func rejectInvalid(format string, arguments ...any) (transport.Message, error) {
	return transport.Message{}, wire.NewReject(wire.ReasonInvalid, fmt.Errorf(format, arguments...))
}

func (r *Replica) answerSummarize(request *wire.Summarize) (transport.Message, error) {
	if partCount := len(request.Ranges) * max(1, int(request.PartCount)); partCount > wire.MaxSummaryParts {
		return rejectInvalid("%d parts exceed the limit of %d", partCount, wire.MaxSummaryParts)
	}
	scanner := r.NewScanner(newAbsentSet(request.Absent))
	if request.Holder != nil {
		scanner = newHolderScanner(r.Table, *request.Holder)
	}
	parts, err := summarize(scanner, splitRanges(request.Ranges, int(request.PartCount)))
	return wire.Encode(encodeSummary(parts)), err
}

func (r *Replica) answerList(request *wire.ListRecords) (transport.Message, error) {
	if len(request.Ranges) > wire.MaxRanges {
		return rejectInvalid("%d ranges exceed the limit of %d", len(request.Ranges), wire.MaxRanges)
	}
	keys, err := r.selectKeys(request)
	if err != nil {
		return transport.Message{}, err
	}
	groups, err := r.Table.ReadGroups(keys)
	if err != nil {
		return transport.Message{}, err
	}
	reply := wire.Records{Format: wire.RecordFormat}
	var body []byte
	for index, group := range groups {
		if request.Holder != nil {
			group.Records = slices.DeleteFunc(group.Records, func(record provider.Record) bool { return record.Signer != *request.Holder })
		}
		if len(group.Records) > 0 && (request.SizeTag == nil || hasSizeTag(group, *request.SizeTag)) {
			body = provider.AppendGroup(body, group)
		}
		if index+1 == maxListedKeys || len(body) > wire.MaxRecordsBody-provider.MaxGroupSize {
			reply.Next = &group.Key
			break
		}
	}
	// Readers depend on the records that a new node copies, so a listing precedes the copies of repair.
	return wire.EncodeWithBody(&reply, body, transport.ClassUpload), nil
}

func hasSizeTag(group provider.Group, tag uint8) bool {
	return slices.ContainsFunc(group.Records, func(record provider.Record) bool {
		return !record.IsWithdrawal && record.Size < chunk.MaxSize && uint8(record.Size) == tag
	})
}

func (r *Replica) selectKeys(request *wire.ListRecords) (keys []chunk.Key, err error) {
	region := request.Ranges
	if request.After != nil {
		region = region.Intersect(keyspace.Set{{First: keyspace.GetPosition(*request.After), Last: keyspace.All.Last}})
	}
	err = r.Table.Scan(region, func(entry *provider.IndexEntry) bool {
		isAfter := request.After == nil || bytes.Compare(entry.Key[:], request.After[:]) > 0
		mayMatch := request.Holder == nil || entry.WithdrawalCount > 0 || slices.Contains(entry.Holders, provider.GetHolderTag(*request.Holder))
		isWithheld := request.Copy && len(entry.Holders) > 0 && !r.IsOffered(entry) || request.AuthorizedOnly && entry.Publisher == identity.PublicKey{}
		if isAfter && mayMatch && !isWithheld {
			keys = append(keys, entry.Key)
		}
		return len(keys) < maxListedKeys
	})
	return keys, err
}

func (r *Replica) receivePush(request *rpc.Request) (transport.Message, error) {
	if request.BodySize > wire.MaxRecordsBody {
		return rejectInvalid("body of %d bytes exceeds the limit of %d", request.BodySize, wire.MaxRecordsBody)
	}
	body, err := request.ReadBody(request.Context())
	if err != nil {
		return transport.Message{}, err
	}
	return r.answerPush(request.Caller.Key, body)
}

func (r *Replica) answerPush(caller identity.PublicKey, body []byte) (transport.Message, error) {
	groups, err := provider.DecodeGroups(body)
	if err != nil {
		return rejectInvalid("%w", err)
	}
	for _, group := range groups {
		for index, record := range group.Records {
			group.Records[index].IsFromSigner = record.Signer == caller
		}
	}
	_, refused, err := r.MergeGroups(groups)
	if errors.Is(err, errInvalidRecord) {
		return rejectInvalid("%w", err)
	}
	return wire.Encode(&wire.Records{Refused: refused}), err
}

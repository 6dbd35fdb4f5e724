package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// All shards can be rebuilt at once, also by one voter.
	maxInventoryCount, maxCallerInventoryCount = 2 * voter.ShardCount, voter.ShardCount
	// An answer covers up to maxRecordedKeyCount keys of the table, or maxReplicaCount replicas of an entry's size.
	maxRecordedKeyCount = 4096
	maxReplicaCount     = 256
	// recordBatchLength keys are read at a time, between which the table commits writes.
	recordBatchLength    = 512
	maxInventoryBodySize = maxReplicaCount * (maxChunkSize + 64)
	// inventoryStallTimeout is how long a disk may take before the request is rejected.
	inventoryStallTimeout = 8 * time.Second
)

// inventory tells a rebuilding voter which chunks that may be entries this node stores or has records of.
type inventory struct {
	store  *store.Store
	table  *provider.Table
	isOpen bool
	gate   *rpc.Gate
}

func (v *inventory) handleRequest(request *rpc.Request, query *wire.ListEntryChunks) {
	release := v.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		rejection := time.AfterFunc(inventoryStallTimeout, func() { request.Reply(wire.NewBusy(time.Second)) })
		answer, err := v.buildAnswer(query)
		if err != nil {
			answer = wire.Encode(wire.NewBusy(time.Second))
		}
		if rejection.Stop() {
			request.Send(answer)
		}
	})
}

func (v *inventory) buildAnswer(query *wire.ListEntryChunks) (transport.Message, error) {
	chunks, last, err := v.listChunks(query)
	if err != nil {
		return transport.Message{}, err
	}
	body, err := cbor.Marshal(chunks)
	return wire.EncodeWithBody(&wire.EntryChunks{Last: last}, body, transport.ClassUpload), err
}

func (v *inventory) listChunks(query *wire.ListEntryChunks) (chunks []wire.EntryChunk, last uint64, err error) {
	if query.IsStored {
		return v.listStored(query)
	}
	return v.listRecorded(query)
}

func (v *inventory) listStored(query *wire.ListEntryChunks) (chunks []wire.EntryChunk, last uint64, err error) {
	if err := v.store.GetIndexError(); err != nil {
		return nil, 0, err
	}
	for key := range v.store.IterateKeys(keyspace.Range{First: query.First}.GetFirstKey()) {
		size, _ := v.store.GetSize(key)
		if !isEntrySize(size) {
			continue
		}
		found := wire.EntryChunk{Key: key, Size: size}
		if data, _, err := v.store.Read(key); err == nil { // Other holders supply a damaged replica.
			s, err := parseSigned(data)
			found.IsUnrelated = err != nil || getShard(s.GetKey()) != query.Shard
			if !found.IsUnrelated {
				found.Data = data
			}
		}
		chunks = append(chunks, found)
		if len(chunks) == maxReplicaCount {
			return chunks, keyspace.GetPosition(key), nil
		}
	}
	return chunks, math.MaxUint64, nil
}

// listRecorded omits the records without an authorization, which anyone can make up.
func (v *inventory) listRecorded(query *wire.ListEntryChunks) (chunks []wire.EntryChunk, last uint64, err error) {
	var keys []chunk.Key
	last = math.MaxUint64
	err = v.table.Scan(keyspace.Set{{First: query.First, Last: last}}, func(entry *provider.IndexEntry) bool {
		if len(entry.Holders) > 0 {
			keys = append(keys, entry.Key)
		}
		return len(keys) < maxRecordedKeyCount
	})
	if err != nil {
		return nil, 0, err
	}
	if len(keys) == maxRecordedKeyCount {
		last = keyspace.GetPosition(keys[len(keys)-1])
	}
	for batch := range slices.Chunk(keys, recordBatchLength) {
		groups, err := v.table.ReadGroups(batch)
		if err != nil {
			return nil, 0, err
		}
		for _, group := range groups {
			// Anyone can sign a receipt with any size, so one with an entry's size suffices.
			index := slices.IndexFunc(group.Records, func(record provider.Record) bool { return isEntrySize(int(record.Size)) })
			if index >= 0 && (v.isOpen || len(group.Authorization) > 0) {
				chunks = append(chunks, wire.EntryChunk{Key: group.Key, Size: int(group.Records[index].Size)})
			}
		}
	}
	return chunks, last, nil
}

func getShard(key chunk.Key) uint8 { return key[0] / (256 / voter.ShardCount) }

package reconcile

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	testNetwork identity.NetworkID
	testHolder  = identity.NewKeyPair([32]byte{1})
	everything  = keyspace.Set{keyspace.All}
)

// directCaller answers from another replica, and counts the traffic.
type directCaller struct {
	peer                 *Replica
	callCount, byteCount int
	// tamper, if set, changes each answer.
	tamper func(*transport.Message)
}

func (c *directCaller) CallWithBody(_ context.Context, _ wire.Contact, request transport.Message, reply wire.Message, maxBody int) (transport.Response, error) {
	answer, err := answerRequest(c.peer, request.Type, request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if c.tamper != nil {
		c.tamper(&answer)
	}
	if len(request.Header) > transport.MaxHeaderSize || len(answer.Header) > transport.MaxHeaderSize || len(answer.Body) > maxBody {
		return transport.Response{}, transport.ErrTooLarge
	}
	c.callCount, c.byteCount = c.callCount+1, c.byteCount+len(request.Header)+len(answer.Header)+len(answer.Body)
	return transport.Response{Body: answer.Body}, wire.Decode(answer.Type, answer.Header, reply)
}

func answerRequest(replica *Replica, messageType transport.MessageType, header []byte) (transport.Message, error) {
	var summarize wire.Summarize
	if wire.Decode(messageType, header, &summarize) == nil {
		return replica.answerSummarize(&summarize)
	}
	var list wire.ListRecords
	if err := wire.Decode(messageType, header, &list); err != nil {
		return transport.Message{}, err
	}
	return replica.answerList(&list)
}

func makeKey(index int) chunk.Key { return chunk.Sum(binary.AppendUvarint(nil, uint64(index))) }

// createReplica returns a replica that has a receipt for each key from first to before end.
func createReplica(t testing.TB, limit int, getKey func(int) chunk.Key, first, end int) *Replica {
	t.Helper()
	table, err := provider.Open(provider.Config{Path: filepath.Join(t.TempDir(), "providers.db"), Limit: limit})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = table.Close() })
	var groups []provider.Group
	for index := first; index < end; index++ {
		receipt := testHolder.SignReceipt(testNetwork, getKey(index), 1, 1, identity.Nonce{})
		groups = append(groups, provider.Group{Key: receipt.Key, Records: []provider.Record{{Receipt: receipt}}})
	}
	if _, err := table.Merge(groups); err != nil {
		t.Fatal(err)
	}
	return NewReplica(nil, table, testNetwork)
}

func pull(t *testing.T, local, remote *Replica, region keyspace.Set) *directCaller {
	t.Helper()
	caller := &directCaller{peer: remote}
	local.caller = caller
	if _, err := local.Pull(context.Background(), wire.Contact{}, region); err != nil {
		t.Fatal(err)
	}
	return caller
}

func TestPullFetchesOnlyTheDifference(t *testing.T) {
	local, remote := createReplica(t, 0, makeKey, 0, 3000), createReplica(t, 0, makeKey, 0, 3010)
	traffic := pull(t, local, remote, everything)
	// The whole table is 475,000 bytes.
	if local.table.CountRecords() != 3010 || traffic.byteCount > 10_000 {
		t.Errorf("%d records after %d bytes", local.table.CountRecords(), traffic.byteCount)
	}
	if traffic = pull(t, local, remote, everything); traffic.callCount != 1 {
		t.Errorf("equal tables took %d calls", traffic.callCount)
	}
}

// delayedCaller gives each call a round trip. The peer with silentID never answers LIST_RECORDS.
type delayedCaller struct {
	mu sync.Mutex
	directCaller
}

var silentID = identity.NodeID{1}

func (c *delayedCaller) CallWithBody(ctx context.Context, peer wire.Contact, request transport.Message, reply wire.Message, maxBody int) (transport.Response, error) {
	if peer.ID == silentID && request.Type == wire.TypeListRecords {
		<-ctx.Done()
		return transport.Response{}, ctx.Err()
	}
	time.Sleep(100 * time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.directCaller.CallWithBody(ctx, peer, request, reply, maxBody)
}

func TestConcurrentPullsFetchFewCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, tableBytes = 3000, 475_000
		local := createReplica(t, 0, makeKey, 0, 0)
		caller := &delayedCaller{directCaller: directCaller{peer: createReplica(t, 0, makeKey, 0, keyCount)}}
		local.caller = caller
		for range listingSlotCount {
			go func() { _, _ = local.Pull(t.Context(), wire.Contact{ID: silentID}, everything) }()
		}
		time.Sleep(time.Second) // The silent peers hold every slot by now.
		var pulls sync.WaitGroup
		for range 30 {
			pulls.Go(func() {
				if _, err := local.Pull(t.Context(), wire.Contact{}, everything); err != nil {
					t.Error(err)
				}
			})
		}
		pulls.Wait()
		t.Logf("%.1f copies", float64(caller.byteCount)/tableBytes)
		if local.table.CountRecords() != keyCount || caller.byteCount > (listingSlotCount+1)*tableBytes {
			t.Errorf("%d records after %d bytes, expected %d records from a table of %d bytes", local.table.CountRecords(), caller.byteCount, keyCount, tableBytes)
		}
	})
}

func TestPullKeepsLocalRecordsAndStaysInRegion(t *testing.T) {
	local, remote := createReplica(t, 0, makeKey, 0, 300), createReplica(t, 0, makeKey, 200, 600)
	region := keyspace.Set{keyspace.NewPrefix(0, 2), keyspace.NewPrefix(1<<63, 1)}
	pull(t, local, remote, region)
	for index := range 600 {
		expected := index < 300 || region.Contains(keyspace.GetPosition(makeKey(index)))
		if isListed := len(local.table.Find(makeKey(index)).Holders) == 1; isListed != expected {
			t.Fatalf("key %d is listed: %t, expected %t", index, isListed, expected)
		}
	}
}

func TestPullPagesThroughKeysOfOnePosition(t *testing.T) {
	getKey := func(index int) chunk.Key { return chunk.Key{30: byte(index >> 8), 31: byte(index)} }
	local, remote := createReplica(t, 0, getKey, 0, 0), createReplica(t, 0, getKey, 0, 1800)
	if pull(t, local, remote, everything); local.table.CountRecords() != 1800 {
		t.Errorf("%d records, expected 1800", local.table.CountRecords())
	}
}

func TestFullTableFlagsEveryKeyThatItLacks(t *testing.T) {
	local, remote := createReplica(t, 50, makeKey, 0, 0), createReplica(t, 0, makeKey, 0, 2000)
	pull(t, local, remote, everything)
	for index := range 2000 {
		if entry := local.table.Find(makeKey(index)); len(entry.Holders) == 0 && !entry.Spilled {
			t.Fatalf("key %d has neither a record nor a flag", index)
		}
	}
}

func TestFullTableCatchesUpWithoutListingKeys(t *testing.T) {
	local, remote := createReplica(t, 50, makeKey, 0, 50), createReplica(t, 0, makeKey, 0, 2000)
	if traffic := pull(t, local, remote, everything); traffic.callCount != 1 || !local.table.GetSpillFlags().GetRegion().Covers(everything) {
		t.Errorf("flags are %v after %d calls, expected the whole region after 1", local.table.GetSpillFlags(), traffic.callCount)
	}
}

func TestForgedRecordsChangeNothing(t *testing.T) {
	local, remote := createReplica(t, 0, makeKey, 0, 1), createReplica(t, 0, makeKey, 1, 2)
	forged := provider.NewWithdrawalRecord(identity.NewKeyPair([32]byte{2}).SignWithdrawal(testNetwork, makeKey(0), 9))
	forged.Signer = testHolder.Public()
	local.caller = &directCaller{peer: remote, tamper: func(answer *transport.Message) {
		if answer.Type == wire.TypeRecords {
			answer.Body = provider.AppendGroup(answer.Body, provider.Group{Key: forged.Key, Records: []provider.Record{forged}})
		}
	}}
	_, err := local.Pull(context.Background(), wire.Contact{}, everything)
	if !errors.Is(err, errInvalidRecord) || len(local.table.Find(makeKey(0)).Holders) != 1 {
		t.Errorf("Pull = %v, leaving %+v", err, local.table.Find(makeKey(0)))
	}
}

func TestRepeatedCursorEndsListing(t *testing.T) {
	local, remote := createReplica(t, 0, makeKey, 0, 0), createReplica(t, 0, makeKey, 0, 1)
	local.caller = &directCaller{peer: remote, tamper: func(answer *transport.Message) {
		if answer.Type == wire.TypeRecords {
			*answer = wire.Encode(&wire.Records{Next: &chunk.Key{1}})
		}
	}}
	if _, err := local.Pull(context.Background(), wire.Contact{}, everything); err == nil {
		t.Error("Pull accepted a cursor that does not advance")
	}
}

func FuzzAnswerRequest(f *testing.F) {
	replica := createReplica(f, 0, makeKey, 0, 50)
	for _, message := range []wire.Message{
		&wire.Summarize{Ranges: everything, PartCount: 16, Flags: true},
		&wire.ListRecords{Ranges: everything, Known: make([]byte, knownSize), After: &chunk.Key{9}, Holder: new(testHolder.Public())},
	} {
		f.Add(uint8(message.Type()), wire.Encode(message).Header)
	}
	f.Fuzz(func(t *testing.T, messageType uint8, header []byte) {
		answer, err := answerRequest(replica, transport.MessageType(messageType), header)
		if err == nil && (len(answer.Header) > transport.MaxHeaderSize || len(answer.Body) > wire.MaxRecordsBody) {
			t.Fatalf("answer with a header of %d bytes and a body of %d", len(answer.Header), len(answer.Body))
		}
	})
}

func FuzzDecodeSummary(f *testing.F) {
	f.Add(wire.Encode(encodeSummary([]part{{keyCount: 1}, {}})).Header)
	f.Fuzz(func(t *testing.T, header []byte) {
		var summary wire.Summary
		if wire.Decode(wire.TypeSummary, header, &summary) != nil {
			return
		}
		if parts, err := decodeSummary(summary, keyspace.All.Split(2)); err == nil && (len(parts) != 2 || parts[0].keyCount < 0) {
			t.Fatalf("parts = %+v", parts)
		}
	})
}

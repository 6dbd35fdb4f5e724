package reconcile

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	testNetwork, testRoot = identity.CreateNetwork(false)
	testHolder            = identity.NewKeyPair([32]byte{1})
	everything            = keyspace.Set{keyspace.All}
)

// directCaller answers from a replica, as if testHolder were calling, and counts the traffic.
type directCaller struct {
	replica              *Replica
	callCount, byteCount int
	// tamper, if set, changes each answer.
	tamper func(*transport.Message)
}

func (c *directCaller) CallWithBody(_ context.Context, _ wire.Contact, request transport.Message, reply wire.Message, maxBody int) (transport.Response, error) {
	answer, err := answerRequest(c.replica, request)
	if err != nil {
		return transport.Response{}, err
	}
	if c.tamper != nil {
		c.tamper(&answer)
	}
	if len(request.Header) > transport.MaxHeaderSize || len(answer.Header) > transport.MaxHeaderSize || len(answer.Body) > maxBody {
		return transport.Response{}, transport.ErrTooLarge
	}
	c.callCount++
	c.byteCount += len(request.Header) + len(answer.Header) + len(answer.Body)
	return transport.Response{Body: answer.Body}, wire.Decode(answer.Type, answer.Header, reply)
}

func answerRequest(replica *Replica, request transport.Message) (transport.Message, error) {
	var summarize wire.Summarize
	if wire.Decode(request.Type, request.Header, &summarize) == nil {
		return replica.answerSummarize(&summarize)
	}
	var push wire.PushRecords
	if wire.Decode(request.Type, request.Header, &push) == nil {
		return replica.answerPush(testHolder.Public(), request.Body)
	}
	var list wire.ListRecords
	if err := wire.Decode(request.Type, request.Header, &list); err != nil {
		return transport.Message{}, err
	}
	return replica.answerList(&list)
}

func makeKey(index int) chunk.Key { return chunk.Sum(binary.AppendUvarint(nil, uint64(index))) }

func signGroups(holder identity.KeyPair, getKey func(int) chunk.Key, first, end int) (groups []provider.Group) {
	for index := first; index < end; index++ {
		groups = append(groups, provider.NewGroup(getKey(index), nil, holder.SignReceipt(testNetwork.ID, getKey(index), 1, 1, identity.Nonce{1})))
	}
	return groups
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createReplica(t testing.TB, groups []provider.Group) *Replica {
	t.Helper()
	table, err := provider.Open(provider.Config{
		Directory: t.TempDir(), IsAuthorized: func(publisher identity.PublicKey) bool { return publisher != identity.PublicKey{} },
	})
	requireSuccess(t, err)
	t.Cleanup(func() { _ = table.Close() })
	_, err = table.Merge(groups)
	requireSuccess(t, err)
	return &Replica{Table: table, Authorizer: identity.NewAuthorizer(testNetwork), Network: testNetwork.ID, IsUnreachable: func(provider.HolderTag) bool { return false }}
}

func pullRecords(local *Replica, peer Peer, region keyspace.Set, absent AbsentSet) error {
	comparison := Comparison{
		Peer: peer, Local: local.NewScanner(absent), Absent: absent,
		OnDifference: func(ranges keyspace.Set) error {
			return peer.ListGroups(context.Background(), ranges, nil, func(groups []provider.Group) error {
				_, _, err := local.MergeGroups(groups)
				return err
			})
		},
	}
	return comparison.Run(context.Background(), region)
}

func measurePull(t *testing.T, local, remote *Replica, region keyspace.Set, absent AbsentSet) *directCaller {
	t.Helper()
	caller := &directCaller{replica: remote}
	requireSuccess(t, pullRecords(local, Peer{Caller: caller, IsCopying: true}, region, absent))
	return caller
}

func TestPullFetchesOnlyTheDifference(t *testing.T) {
	groups := signGroups(testHolder, makeKey, 0, 3010)
	local, remote := createReplica(t, groups[:3000]), createReplica(t, groups)
	// The whole table is 475,000 bytes.
	if traffic := measurePull(t, local, remote, everything, nil); local.Table.CountRecords() != 3010 || traffic.byteCount > 10_000 {
		t.Errorf("%d records after %d bytes, expected 3010 after at most 10000", local.Table.CountRecords(), traffic.byteCount)
	}
	if traffic := measurePull(t, local, remote, everything, nil); traffic.callCount != 1 {
		t.Errorf("equal tables took %d calls, expected 1", traffic.callCount)
	}
}

func TestOfferOfFewKeysListsOnlyThoseThatDiffer(t *testing.T) {
	groups := signGroups(testHolder, makeKey, 0, 1000)
	caller := &directCaller{replica: createReplica(t, groups[1:])}
	var reported keyspace.Set
	comparison := Comparison{
		Peer: Peer{Caller: caller}, Local: createReplica(t, groups[:100]).NewScanner(nil), Direction: ToPeer,
		OnDifference: func(ranges keyspace.Set) error {
			reported = reported.Union(ranges)
			return nil
		},
	}
	requireSuccess(t, comparison.Run(t.Context(), everything))
	if !slices.Equal(reported, keyspace.NewPositionSet([]chunk.Key{groups[0].Key})) || caller.byteCount > 5000 {
		t.Errorf("reported %v after %d bytes, expected one key after at most 5000", reported, caller.byteCount)
	}
}

func TestTablesAgreeAfterAMutualExchange(t *testing.T) {
	// Each table sees a random part of the history of each key: store, withdraw, store again, withdraw.
	random, replicas := rand.New(rand.NewPCG(1, 0)), [2]*Replica{}
	for side := range replicas {
		var groups []provider.Group
		for index := range 200 {
			key := makeKey(index)
			for epoch := range uint64(2) {
				withdrawal := provider.NewWithdrawalRecord(testHolder.SignWithdrawal(testNetwork.ID, key, epoch))
				withdrawal.IsFromSigner = true
				receipt := provider.Record{Receipt: testHolder.SignReceipt(testNetwork.ID, key, 1, epoch, identity.Nonce{byte(epoch)})}
				for _, record := range []provider.Record{receipt, withdrawal} {
					if random.IntN(2) == 0 {
						groups = append(groups, provider.Group{Key: key, Records: []provider.Record{record}})
					}
				}
			}
		}
		replicas[side] = createReplica(t, groups)
	}
	for side, local := range replicas {
		measurePull(t, local, replicas[1-side], everything, nil)
	}
	for index := range 200 {
		if first, second := replicas[0].Table.Find(makeKey(index)), replicas[1].Table.Find(makeKey(index)); !slices.Equal(first.Holders, second.Holders) {
			t.Fatalf("key %d has the holders %v and %v", index, first.Holders, second.Holders)
		}
	}
}

func TestPullKeepsLocalRecordsAndStaysInRegion(t *testing.T) {
	groups := signGroups(testHolder, makeKey, 0, 600)
	local, remote := createReplica(t, groups[:300]), createReplica(t, groups[200:])
	region := keyspace.Set{keyspace.NewPrefix(0, 2), keyspace.NewPrefix(1<<63, 1)}
	measurePull(t, local, remote, region, nil)
	for index, group := range groups {
		expected := index < 300 || region.Contains(keyspace.GetPosition(group.Key))
		if isListed := len(local.Table.Find(group.Key).Holders) == 1; isListed != expected {
			t.Fatalf("key %d is listed: %t, expected %t", index, isListed, expected)
		}
	}
}

func TestPullPagesThroughKeysOfOnePosition(t *testing.T) {
	getKey := func(index int) chunk.Key { return chunk.Key{30: byte(index >> 8), 31: byte(index)} }
	local := createReplica(t, nil)
	measurePull(t, local, createReplica(t, signGroups(testHolder, getKey, 0, 1800)), everything, nil)
	if count := local.Table.CountRecords(); count != 1800 {
		t.Errorf("%d records, expected 1800", count)
	}
}

func TestReceiptsOfAReplacedHolderCauseNoTraffic(t *testing.T) {
	var current []provider.Group
	for index := range byte(5) {
		current = append(current, signGroups(identity.NewKeyPair([32]byte{2, index}), makeKey, 0, 200)...)
	}
	local, remote := createReplica(t, current), createReplica(t, slices.Concat(current, signGroups(testHolder, makeKey, 0, 200)))
	absent := AbsentSet{provider.GetHolderTag(testHolder.Public()): true}
	for tag := range provider.HolderTag(wire.MaxAbsentHolders - 1) {
		absent[1<<63+tag] = true
	}
	if callCount := measurePull(t, local, remote, everything, absent).callCount; callCount != 1 {
		t.Errorf("%d calls, expected 1", callCount)
	}
	// A key with no other holder still needs the absent one.
	_, err := remote.Table.Merge(signGroups(testHolder, makeKey, 200, 201))
	requireSuccess(t, err)
	measurePull(t, local, remote, everything, absent)
	if len(local.Table.Find(makeKey(200)).Holders) != 1 {
		t.Error("the only receipt of a key was not copied")
	}
}

func TestUnauthorizedKeysOfUnreachableHoldersAreNotCopied(t *testing.T) {
	local := createReplica(t, nil)
	remote := createReplica(t, slices.Concat(signGroups(testHolder, makeKey, 0, 50), signGroups(identity.NewKeyPair([32]byte{2}), makeKey, 50, 53)))
	remote.IsUnreachable = func(holder provider.HolderTag) bool { return holder == provider.GetHolderTag(testHolder.Public()) }
	requireSuccess(t, pullRecords(local, Peer{Caller: &directCaller{replica: remote}, IsCopying: true}, everything, nil))
	if count := local.Table.CountRecords(); count != 3 {
		t.Errorf("%d records were copied, expected the 3 of the reachable holder", count)
	}
}

func TestHolderFindsAndSuppliesAMissingAuthorization(t *testing.T) {
	publisher, err := identity.IssuePublisher(testNetwork, testRoot, "test")
	requireSuccess(t, err)
	groups := signGroups(testHolder, makeKey, 0, 1)
	key, peer := groups[0].Key, Peer{Caller: &directCaller{replica: createReplica(t, groups)}}
	for _, step := range []struct {
		authorizedKey      chunk.Key
		expectedDifference bool
	}{{makeKey(1), true}, {key, false}} {
		groups[0].Authorization = publisher.Authorize(testNetwork.ID, step.authorizedKey)
		_, err = peer.PushGroups(t.Context(), groups)
		requireSuccess(t, err)
		isDifferent := false
		comparison := Comparison{
			Peer: peer, Holder: new(testHolder.Public()),
			Local: func(_ keyspace.Set, visit func(chunk.Key, Digest) bool) error {
				visit(key, GetKeyDigest(key))
				return nil
			},
			OnDifference: func(keyspace.Set) error {
				isDifferent = true
				return nil
			},
		}
		requireSuccess(t, comparison.Run(t.Context(), everything))
		if isDifferent != step.expectedDifference {
			t.Errorf("after an authorization of %s the key differs: %t, expected %t", step.authorizedKey, isDifferent, step.expectedDifference)
		}
	}
}

func TestOnlyItsSignerCanWithdrawAReceiptWithoutItsNonce(t *testing.T) {
	other, key := identity.NewKeyPair([32]byte{2}), makeKey(0)
	replica := createReplica(t, slices.Concat(signGroups(testHolder, makeKey, 0, 1), signGroups(other, makeKey, 0, 1)))
	for _, signer := range []identity.KeyPair{testHolder, other} {
		withdrawal := provider.NewWithdrawalRecord(signer.SignWithdrawal(testNetwork.ID, key, 1))
		peer := Peer{Caller: &directCaller{replica: replica}}
		_, err := peer.PushGroups(t.Context(), []provider.Group{{Key: key, Records: []provider.Record{withdrawal}}})
		requireSuccess(t, err)
	}
	if holders := replica.Table.Find(key).Holders; !slices.Equal(holders, []identity.PublicKey{other.Public()}) {
		t.Errorf("holders = %v, expected only the one whose withdrawal was second-hand", holders)
	}
}

func TestForgedRecordsChangeNothing(t *testing.T) {
	groups := signGroups(testHolder, makeKey, 0, 2)
	local := createReplica(t, groups[:1])
	forged := provider.NewWithdrawalRecord(identity.NewKeyPair([32]byte{2}).SignWithdrawal(testNetwork.ID, makeKey(0), 9))
	forged.Signer = testHolder.Public()
	forged.Nonce = groups[0].Records[0].Nonce
	caller := &directCaller{replica: createReplica(t, groups[1:]), tamper: func(answer *transport.Message) {
		if answer.Type == wire.TypeRecords {
			answer.Body = provider.AppendGroup(answer.Body, provider.Group{Key: forged.Key, Records: []provider.Record{forged}})
		}
	}}
	if err := pullRecords(local, Peer{Caller: caller}, everything, nil); !errors.Is(err, errInvalidRecord) || len(local.Table.Find(makeKey(0)).Holders) != 1 {
		t.Errorf("error = %v, leaving %+v; expected errInvalidRecord and one holder", err, local.Table.Find(makeKey(0)))
	}
}

func TestSizeTagSelectsKeys(t *testing.T) {
	caller := &directCaller{replica: createReplica(t, signGroups(testHolder, makeKey, 0, 3))}
	for tag, expected := range map[uint8]int{1: 3, 2: 0} {
		count := 0
		requireSuccess(t, Peer{Caller: caller, SizeTag: &tag}.ListGroups(t.Context(), everything, nil, func(groups []provider.Group) error {
			count += len(groups)
			return nil
		}))
		if count != expected {
			t.Errorf("size tag %d selected %d keys, expected %d", tag, count, expected)
		}
	}
}

func TestRepeatedCursorEndsListing(t *testing.T) {
	caller := &directCaller{replica: createReplica(t, nil), tamper: func(answer *transport.Message) {
		*answer = wire.Encode(&wire.Records{Next: &chunk.Key{1}})
	}}
	if _, err := ListKey(t.Context(), caller, wire.Contact{}, makeKey(0)); err == nil {
		t.Error("ListKey accepted a cursor that does not advance")
	}
}

func FuzzAnswerRequest(f *testing.F) {
	groups := signGroups(testHolder, makeKey, 0, 51)
	replica := createReplica(f, groups[1:])
	for _, message := range []wire.Message{
		&wire.Summarize{Ranges: everything, PartCount: 16, Absent: []uint64{1}},
		&wire.ListRecords{Ranges: everything, After: &chunk.Key{9}, Holder: new(testHolder.Public())},
		&wire.PushRecords{Format: wire.RecordFormat},
	} {
		f.Add(uint8(message.Type()), wire.Encode(message).Header, provider.AppendGroup(nil, groups[0]))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, header, body []byte) {
		answer, err := answerRequest(replica, transport.Message{Type: transport.MessageType(messageType), Header: header, Body: body})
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

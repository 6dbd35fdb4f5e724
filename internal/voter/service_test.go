package voter

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func runServices(t *testing.T, voterCount int, test func(*testing.T, *serviceNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startServices(t, voterCount, getFastLink)) })
}

func TestStatementsAndCursorsSurviveARestartOfAllVoters(t *testing.T) {
	runServices(t, 6, func(t *testing.T, n *serviceNetwork) {
		client := n.startClient(getFastLink())
		entries := client.writeEntries(t, 0, 2000)
		var cursors [ShardCount][]byte
		client.requireListing(t, nil, &cursors, entries)
		for _, node := range n.voters {
			node.stop()
		}
		for _, node := range n.voters {
			n.start(node)
		}
		client = n.startClient(getFastLink())
		client.requireListing(t, nil, &cursors, client.writeEntries(t, len(entries), 20))
		client.requireListing(t, entries[7][:4], new([ShardCount][]byte), entries[7:8])
		if name, err := client.ReadName(t.Context(), getServiceSubject(7), nil); err != nil || !bytes.Equal(name.Entry, entries[7]) {
			t.Errorf("the name is %+v (error: %v), expected its entry", name, err)
		}
	})
}

func TestDamagedFilesOfStatementsAreReplaced(t *testing.T) {
	runServices(t, 9, func(t *testing.T, n *serviceNetwork) {
		client := n.startClient(getFastLink())
		entries := client.writeEntries(t, 0, 10*ShardCount)
		time.Sleep(time.Second)
		for index, node := range n.voters[:QuorumSize-1] {
			path := getStatementPath(node.config.Storage.Path, 0)
			damage := []func() error{
				func() error { return os.Remove(path) },
				func() error { return os.Truncate(path, 100) },
				func() error { return os.WriteFile(path, make([]byte, 1<<16), 0o600) },
			}[index%3]
			if err := damage(); err != nil {
				t.Fatal(err)
			}
		}
		if name, err := client.ReadName(t.Context(), getServiceSubject(0), nil); err != nil || !bytes.Equal(name.Entry, entries[0]) {
			t.Errorf("the name is %+v (error: %v), expected its entry", name, err)
		}
		time.Sleep(probeInterval)
		for _, node := range n.voters[QuorumSize:] {
			node.stop()
		}
		n.startClient(getFastLink()).requireListing(t, nil, new([ShardCount][]byte), entries)
		for _, node := range n.voters[:QuorumSize-1] {
			contents, err := os.ReadFile(getStatementPath(node.config.Storage.Path, 0))
			if expectedSize := 10 * (statementHeaderSize + typicalStatementSize); err != nil || len(contents) != expectedSize {
				t.Errorf("the file has %d bytes (error: %v), expected %d", len(contents), err, expectedSize)
			}
		}
	})
}

func TestVoterRejectsRequestsThatClientsWouldNotSend(t *testing.T) {
	runServices(t, QuorumSize, func(t *testing.T, n *serviceNetwork) {
		client := n.startClient(getFastLink())
		entry := client.writeEntries(t, 0, 1)[0]
		publisher, err := identity.IssuePublisher(n.network, n.root, "test")
		if err != nil {
			t.Fatal(err)
		}
		state := client.client.shards[0]
		call := func(header wire.VoterCall, request wire.ShardRequest) (answers []*wire.ShardAnswer, err error) {
			request.ListDigest = state.list.digest
			return answers, client.call(t.Context(), state.list.listVoters()[0], callTimeout, header, encode([]wire.ShardRequest{request}), &answers)
		}
		forged := wire.Statement{Data: slices.Concat(entry[:len(entry)-1], []byte{1})}
		mark := wire.SavedKey{Key: makeKey(1), Authorization: publisher.Authorize(n.network.ID, makeKey(1))}
		for name, request := range map[string]wire.ShardRequest{
			"wrong signature":            {UsesStatements: true, Statements: []wire.Statement{forged}},
			"statement of another shard": {UsesStatements: true, Statements: []wire.Statement{{Data: encodeServiceStatement(1, ownSigner, KindEdition, 1)}}},
			"oversized statement":        {UsesStatements: true, Statements: []wire.Statement{{Data: make([]byte, MaxStatementSize+1)}}},
			"oversized page":             {UsesStatements: true, Log: &wire.LogQuery{MaxSize: maxPageSize + 1}},
			"mark of an earlier release": {IsDurable: true, Saved: []wire.SavedKey{mark}},
		} {
			if _, err := call(wire.VoterCall{}, request); !rpc.IsRejected(err, wire.ReasonUnauthorized) && !rpc.IsRejected(err, wire.ReasonInvalid) {
				t.Errorf("%s: %v, expected a rejection", name, err)
			}
		}
		repair := wire.VoterCall{RepairAuthorization: publisher.Authorize(n.network.ID, deriveCallerStatement(client.key.Public()))}
		if _, err := call(repair, wire.ShardRequest{}); !rpc.IsRejected(err, wire.ReasonUnauthorized) {
			t.Errorf("repair of an earlier release: %v, expected a rejection", err)
		}
		// Only a voter can pass on a statement whose key may be revoked.
		copied := []wire.Statement{{Data: encodeServiceStatement(0, stolenSigner, KindEdition, 2)}}
		if _, err := call(repair, wire.ShardRequest{UsesStatements: true, CopiedStatements: copied}); err != nil {
			t.Error(err)
		}
		time.Sleep(2 * probeInterval)
		client.requireListing(t, nil, new([ShardCount][]byte), [][]byte{entry})
		if _, err := client.ListPage(t.Context(), PageQuery{Cursor: []byte("cursor")}); !errors.Is(err, ErrInvalidCursor) {
			t.Errorf("ListPage with a malformed cursor: %v, expected %v", err, ErrInvalidCursor)
		}
	})
}

package voter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// typicalStatementSize is that of a catalog entry with a short name.
const typicalStatementSize = 350

// serviceNetwork runs whole services over emulated links and real files, in a synctest bubble.
type serviceNetwork struct {
	t       *testing.T
	links   *netem.TestNetwork
	network *identity.Network
	root    identity.KeyPair
	voters  []*serviceNode
	// nodeCount includes the clients.
	nodeCount int
}

type serviceNode struct {
	*Service
	key  identity.KeyPair
	host *netem.Host
	link netem.Link
	// directory is empty for a client.
	directory string
	stop      func()
}

// encodeServiceStatement pads a test statement, and spreads the subjects over the shards.
func encodeServiceStatement(subjectIndex int, signerIndex uint8, kind wire.StatementKind, edition uint64) []byte {
	data := createStatement(subjectIndex, signerIndex, kind, edition, 0).Data
	return append(data, make([]byte, typicalStatementSize-len(data))...)
}

// verifyServiceStatement takes a last byte other than 0 for a wrong signature.
func verifyServiceStatement(data []byte) (StatementInfo, error) {
	if len(data) != typicalStatementSize || data[len(data)-1] != 0 {
		return StatementInfo{}, identity.ErrUnauthorized
	}
	info := decodeTestStatement(data).StatementInfo
	info.Subject[0] = data[3] << 4
	return info, nil
}

func getServiceSubject(subjectIndex int) chunk.Key {
	info, _ := verifyServiceStatement(encodeServiceStatement(subjectIndex, 0, KindEdition, 1))
	return info.Subject
}

// startServices calls getLink for each voter.
func startServices(t *testing.T, voterCount int, getLink func() netem.Link) *serviceNetwork {
	n := &serviceNetwork{t: t, links: netem.NewTestNetwork(t)}
	n.network, n.root = identity.CreateNetwork(false)
	for range voterCount {
		node := n.createNode(getLink())
		node.directory = t.TempDir()
		n.voters = append(n.voters, node)
	}
	for _, node := range n.voters[:QuorumSize] {
		n.network.Bootstrap = append(n.network.Bootstrap, identity.BootstrapPeer{Key: node.key.Public(), Address: node.host.LocalAddress().String()})
	}
	for _, node := range n.voters {
		n.start(node)
	}
	time.Sleep(2 * probeInterval)
	return n
}

func getFastLink() netem.Link { return netem.NewLink(100e6, 100e6, roundTrip, 0) }

func (n *serviceNetwork) createNode(link netem.Link) *serviceNode {
	n.nodeCount++
	return &serviceNode{key: identity.NewKeyPair([32]byte{byte(n.nodeCount), byte(n.nodeCount >> 8)}), host: n.links.MustAddHost(netem.HostConfig{Link: link}), link: link}
}

func (n *serviceNetwork) startClient(link netem.Link) *serviceNode {
	client := n.createNode(link)
	n.start(client)
	return client
}

// start starts a new node, or one that is stopped.
func (n *serviceNetwork) start(node *serviceNode) {
	if node.Service != nil {
		node.host = n.links.MustAddHost(netem.HostConfig{Address: node.host.GetPublicAddress(), Link: node.link})
	}
	record := identity.Record{Capabilities: uint64(wire.GetTypes(1))}
	config := Config{
		Network: n.network, Authorizer: identity.NewAuthorizer(n.network), Logger: slog.New(slog.DiscardHandler),
		Random:     rand.New(rand.NewPCG(uint64(node.key.Public()[0]), uint64(time.Now().UnixNano()))),
		Statements: StatementRules{Verify: verifyServiceStatement, NewMatcher: matchPrefix},
	}
	if node.directory != "" {
		record.Weight, record.Address = 1, node.host.LocalAddress()
		config.Storage = &StorageConfig{
			FS: disk.OS, Path: filepath.Join(node.directory, FileName), IsFounder: true, IsNewDirectory: true, FoundingPermit: n.network.GetFoundingPermit(),
			GetRole: func() Role { return RoleEligible }, HasData: func() bool { return false },
		}
	}
	self := rpc.NewSelf(n.network.ID, node.key, record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.WideBucketWidth), 1, transport.Config{Conn: node.host})
	if err != nil {
		n.t.Fatal(err)
	}
	config.Endpoint, config.Finder = endpoint, lookup.NewFinder(endpoint)
	var bootstrapPeers []wire.Contact
	for _, other := range n.voters[:QuorumSize] {
		bootstrapPeers = append(bootstrapPeers, wire.Contact{Key: other.key.Public(), ID: other.key.Public().ID(), Address: other.host.LocalAddress(), Weight: 1})
	}
	config.Finder.SetBootstrapPeers(bootstrapPeers)
	node.Service = New(config)
	for _, other := range n.voters {
		if other.Service != nil && other != node && node.directory != "" {
			node.addPeer(other)
			other.addPeer(node)
		}
	}
	endpoint.Serve()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { node.Run(ctx) })
	node.stop = sync.OnceFunc(func() {
		cancel()
		_ = endpoint.Close() // The test is done with the node.
		running.Wait()
	})
	n.t.Cleanup(node.stop)
}

func (n *serviceNode) addPeer(other *serviceNode) {
	record, signed := other.config.Endpoint.Self.GetRecord()
	n.config.Endpoint.Table.ReportAlive(record, signed, 0)
}

func matchPrefix(filter []byte) (func([]byte) bool, error) {
	return func(data []byte) bool { return bytes.HasPrefix(data, filter) }, nil
}

// writeEntries writes the first edition of the subjects from firstIndex on.
func (n *serviceNode) writeEntries(t *testing.T, firstIndex, count int) (entries [][]byte) {
	for offset := range count {
		entries = append(entries, encodeServiceStatement(firstIndex+offset, ownSigner, KindEdition, 1))
	}
	if err := n.WriteStatements(t.Context(), entries); err != nil {
		t.Fatal(err)
	}
	return entries
}

// listShards reads all shards concurrently, and replaces each of cursors by the last one.
func (n *serviceNode) listShards(ctx context.Context, filter []byte, cursors *[ShardCount][]byte, visit func(statements [][]byte)) error {
	var mu sync.Mutex
	var errs [ShardCount]error
	var listings sync.WaitGroup
	for shard := range uint8(ShardCount) {
		listings.Go(func() {
			for page := (Page{}); errs[shard] == nil && !page.IsDone; cursors[shard] = page.Cursor {
				page, errs[shard] = n.ListPage(ctx, PageQuery{Shard: shard, Filter: filter, Cursor: cursors[shard]})
				mu.Lock()
				visit(page.Statements)
				mu.Unlock()
			}
		})
	}
	listings.Wait()
	return errors.Join(errs[:]...)
}

func (n *serviceNode) requireListing(t *testing.T, filter []byte, cursors *[ShardCount][]byte, expected [][]byte) {
	t.Helper()
	var actual [][]byte
	err := n.listShards(t.Context(), filter, cursors, func(statements [][]byte) { actual = append(actual, statements...) })
	slices.SortFunc(actual, bytes.Compare)
	if err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the listing has %d entries (error: %v), which are not the expected %d", len(actual), err, len(expected))
	}
}

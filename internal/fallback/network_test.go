package fallback_test

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/udp"
)

// readerLink gives a round trip of 100 ms to a node.
var readerLink = netem.NewLink(20e6, 50e6, 160*time.Millisecond, 0)

// runMixedNetwork runs test on nodes of which 40% have no carriers. From the twelfth on, every third is behind strict NAT.
func runMixedNetwork(t *testing.T, nodeCount int, test func(*testing.T, *archivetest.Archive)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &archivetest.Archive{T: t, Contents: make(map[string][]byte), Signers: make(map[lumen.ChunkKey][]*nodetest.Member)}
		a.Cluster = nodetest.NewFiveReplicaCluster(t, nodeCount, func(index int) (options nodetest.Options) {
			if index >= 11 && index%3 == 2 {
				options.NAT = netem.NATStrict
			}
			if index%5 >= 2 {
				options = nodetest.WithCarriers(options)
			}
			return options
		})
		test(t, a)
	})
}

func acceptsCarriers(member *nodetest.Member) bool {
	return member.Options.WrapConn != nil && member.Options.NAT == netem.NATNone
}

// addPoolClient returns a client that has only carriers, like a browser.
func addPoolClient(cluster *nodetest.Cluster, dialer *nodetest.CarrierDialer, maxCount int) *nodetest.Member {
	pool := carrierpool.New(carrierpool.Config{Dialer: dialer, MaxCount: maxCount})
	return cluster.AddClient(nodetest.Options{WrapConn: func(host *netem.Host) udp.Conn {
		_ = host.Close()
		return pool
	}})
}

// createFallbackMember returns a member with both paths, which has not been started. SetCutOff blocks its UDP.
func createFallbackMember(cluster *nodetest.Cluster, options nodetest.Options) (*nodetest.Member, *nodetest.CarrierDialer) {
	if options.Link.Up.Rate == 0 {
		options.Link = readerLink
	}
	link := readerLink
	link.Up.Rate = options.Link.Up.Rate
	dialer := cluster.NewCarrierDialer(link)
	options.Config.Fallback = carrierpool.New(carrierpool.Config{Dialer: dialer, Kind: carrierpool.WebSocket})
	return cluster.CreateMember(options), dialer
}

func requireFetch(t *testing.T, reader *nodetest.Member, data []byte) {
	t.Helper()
	if result := reader.Fetch(chunk.Sum(data)); result.Err != nil || !bytes.Equal(result.Data, data) {
		t.Fatalf("fetched %d bytes and %v, expected the %d saved ones", len(result.Data), result.Err, len(data))
	}
}

// waitForPath returns how long member has taken to select the path.
func waitForPath(t *testing.T, member *nodetest.Member, usesCarriers bool, timeout time.Duration) time.Duration {
	t.Helper()
	startTime := time.Now()
	for member.GetStatus().UsesCarriers != usesCarriers {
		if time.Since(startTime) > timeout {
			t.Fatalf("UsesCarriers is not %v after %v", usesCarriers, timeout)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(startTime)
}

// The checks of each test share one network, whose start is most of their cost. The last one cuts off nodes.
func TestClientWithOnlyCarriers(t *testing.T) {
	runMixedNetwork(t, 15, func(t *testing.T, a *archivetest.Archive) {
		checkNamesListingsAndTakedowns(t, a)
		checkUploadAndSmallPool(t, a)
		checkSoleReachablePeer(t, a)
		checkHoldersThatNoCarrierReaches(t, a)
		checkTimeoutInsteadOfDenial(t, a)
	})
}

func TestFallback(t *testing.T) {
	runMixedNetwork(t, 11, func(t *testing.T, a *archivetest.Archive) {
		checkClientFollowsTheFirewall(t, a)
		checkStorageNode(t, a)
		checkWorkingUDPIsKept(t, a)
	})
}

// udpFirewall passes only the packets of accepted carriers while isBlocking is set.
type udpFirewall struct {
	udp.Conn
	isBlocking atomic.Bool
}

func (f *udpFirewall) filterTrains(trains []udp.Train) []udp.Train {
	return slices.DeleteFunc(slices.Clone(trains), func(train udp.Train) bool { return f.isBlocking.Load() && !udp.IsCarrierAddress(train.Address) })
}

func (f *udpFirewall) Read() ([]udp.Train, error) {
	trains, err := f.Conn.Read()
	return f.filterTrains(trains), err
}

func (f *udpFirewall) Write(trains []udp.Train) error { return f.Conn.Write(f.filterTrains(trains)) }

// F852.
func TestNodeFallsBackWhileItServesCarriers(t *testing.T) {
	runMixedNetwork(t, 6, func(t *testing.T, a *archivetest.Archive) {
		firewall, options := new(udpFirewall), nodetest.WithCarriers(nodetest.Options{})
		acceptCarriers := options.WrapConn
		options.WrapConn = func(host *netem.Host) udp.Conn {
			firewall.Conn = acceptCarriers(host)
			return firewall
		}
		options.Config.DataDirectory = t.TempDir()
		member, _ := createFallbackMember(a.Cluster, options)
		a.Start(member)
		a.WaitUntilReady(member)
		a.Nodes = append(a.Nodes, member)
		data := saveChunkOn(t, a, member, 1<<20)

		// This reader acknowledges member's packets on a carrier for over 10 s.
		dialer := a.NewCarrierDialer(netem.NewLink(1e6, 0.5e6, 20*time.Millisecond, 0))
		reader := addPoolClient(a.Cluster, dialer, 0)
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { reader.Fetch(chunk.Sum(data)) })
		for deadline := time.Now().Add(time.Minute); reader.GetStatus().Transport.ReceivedBytes < 200_000; {
			if time.Now().After(deadline) {
				t.Fatal("the download has not started after a minute")
			}
			time.Sleep(100 * time.Millisecond)
		}
		firewall.isBlocking.Store(true)
		requests.Go(func() { member.Fetch(chunk.Key{1}) })
		waitForPath(t, member, true, 5*time.Second)
	})
}

// A proxy that allows only port 443 leaves few peers, which relay for all others.
func checkSoleReachablePeer(t *testing.T, a *archivetest.Archive) {
	dialer := a.NewCarrierDialer(readerLink)
	dialer.IsBlocked = func(address netip.AddrPort) bool { return address != a.Nodes[2].GetAddress() }
	reader := addPoolClient(a.Cluster, dialer, 0)
	defer reader.Close()
	client, startTime := archivetest.NewClient(a.Network, reader.Node, 0), time.Now()
	if entry, err := client.ResolveName(t.Context(), "test", "site"); err != nil || entry.CID != a.CID {
		t.Errorf("resolved %v and %v, expected %v", entry.CID, err, a.CID)
	}
	if duration := time.Since(startTime); duration >= 8*time.Second {
		t.Errorf("the name resolved after %v, expected no wait for the timeout of a dial", duration)
	}
	a.RequireBlocked(client)
}

func checkNamesListingsAndTakedowns(t *testing.T, a *archivetest.Archive) {
	a.Moderator, _ = lumen.IssueModerator(a.Network, a.Root, "moderator")
	a.Contents = map[string][]byte{"kept": a.MakeData(100_000), "removed": a.MakeData(100_000)}
	a.CID = a.PublishContents()
	a.TakeDown("removed")
	// Voters without carriers need relays, and so do those behind a firewall.
	dialer := a.NewCarrierDialer(readerLink)
	dialer.IsBlocked = func(address netip.AddrPort) bool { return address == a.Nodes[7].GetAddress() }
	client := archivetest.NewClient(a.Network, addPoolClient(a.Cluster, dialer, 0).Node, 0)

	if entry, err := client.ResolveName(t.Context(), "test", "site"); err != nil || entry.CID != a.CID {
		t.Errorf("resolved %v and %v, expected %v", entry.CID, err, a.CID)
	}
	var names []string
	for entry, err := range client.ListCatalog(t.Context(), lumen.CatalogFilter{}) {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, entry.Name)
	}
	if !slices.Equal(names, []string{"site"}) {
		t.Errorf("listed %q, expected site", names)
	}
	a.RequireBlocked(client, "removed")
	absent := a.CID
	absent.Key[0]++
	if _, err := client.Stat(t.Context(), absent, ""); !errors.Is(err, lumen.ErrNotFound) {
		t.Errorf("got %v for an absent CID, expected ErrNotFound", err)
	}
}

func checkHoldersThatNoCarrierReaches(t *testing.T, a *archivetest.Archive) {
	writer := a.AddClient(nodetest.Options{})
	for name, isSoleHolder := range map[string]func(*nodetest.Member) bool{
		"no carriers": func(m *nodetest.Member) bool { return m.Options.WrapConn == nil && m.Options.NAT == netem.NATNone },
		"strict NAT":  func(m *nodetest.Member) bool { return m.Options.NAT == netem.NATStrict },
		"firewall":    func(m *nodetest.Member) bool { return acceptsCarriers(m) && slices.Index(a.Nodes, m) >= 5 },
	} {
		t.Log(name)
		var data []byte
		var signers []*nodetest.Member
		for !slices.ContainsFunc(signers, isSoleHolder) {
			data = a.MakeData(100_000)
			_, signers = a.Save(writer, data)
		}
		holder := signers[slices.IndexFunc(signers, isSoleHolder)]
		// The others stay up as relays, and have no usable copy.
		for _, member := range a.Nodes {
			if member != holder {
				withholdChunk(member, chunk.Sum(data))
			}
		}
		dialer := a.NewCarrierDialer(readerLink)
		dialer.IsBlocked = func(address netip.AddrPort) bool { return address == holder.GetAddress() }
		requireFetch(t, addPoolClient(a.Cluster, dialer, 0), data)
	}
}

func checkTimeoutInsteadOfDenial(t *testing.T, a *archivetest.Archive) {
	data := a.MakeData(1000)
	_, signers := a.Save(a.AddClient(nodetest.Options{}), data)
	for _, signer := range signers {
		signer.SetCutOff(true)
	}
	reader := addPoolClient(a.Cluster, a.NewCarrierDialer(readerLink), 0)
	if err := reader.Fetch(chunk.Sum(data)).Err; !errors.Is(err, lumen.ErrTimeout) {
		t.Errorf("got %v for a saved chunk, expected ErrTimeout", err)
	}
}

func checkUploadAndSmallPool(t *testing.T, a *archivetest.Archive) {
	const maxCount = 6
	a.Contents = map[string][]byte{"a": a.MakeData(100_000), "b": a.MakeData(100_000), "c": a.MakeData(100_000)}
	writer := addPoolClient(a.Cluster, a.NewCarrierDialer(readerLink), 0)
	a.CID = a.PublishWithClient(archivetest.NewClient(a.Network, writer.Node, 0), lumen.PutOptions{Name: "site"})
	a.RequireBlocked(a.NewClient())

	reader := addPoolClient(a.Cluster, a.NewCarrierDialer(readerLink), maxCount)
	a.RequireBlocked(archivetest.NewClient(a.Network, reader.Node, 0))
	if carriers := reader.GetStatus().DialedCarriers; carriers.OpenCount > maxCount {
		t.Errorf("%d carriers are open, above the limit of %d", carriers.OpenCount, maxCount)
	}
}

func checkClientFollowsTheFirewall(t *testing.T, a *archivetest.Archive) {
	a.Contents = map[string][]byte{"a": a.MakeData(100_000)}
	a.CID = a.PublishContents()
	member, _ := createFallbackMember(a.Cluster, nodetest.Options{NAT: netem.NATCone, Link: netem.NewLink(2e6, 50e6, 160*time.Millisecond, 0)})
	defer func() { _ = member.Close() }()
	member.SetCutOff(true)
	a.Start(member)
	client := archivetest.NewClient(a.Network, member.Node, 0)
	read := make(chan struct{})
	go func() {
		defer close(read)
		a.RequireBlocked(client)
	}()
	t.Log("fell back after", waitForPath(t, member, true, 2*time.Second))
	<-read
	if problems := member.ListProblems(); len(problems) != 1 || problems[0].Code != "udp_blocked" {
		t.Errorf("problems %+v, expected udp_blocked", problems)
	}

	// An upload spans both changes.
	data, saved := a.MakeData(3<<20), make(chan error, 1)
	var result lumen.PutResult
	go func() {
		var err error
		result, err = client.Put(t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: a.Publisher})
		saved <- err
	}()
	member.SetCutOff(false)
	waitForPath(t, member, false, 7*time.Second)
	time.Sleep(time.Second)
	if status := member.GetStatus(); len(saved) > 0 || status.DialedCarriers.OpenCount > 0 || len(status.Problems) > 0 {
		t.Fatalf("%d uploads have ended, expected none, no carriers and no problems in %+v", len(saved), status)
	}
	member.SetCutOff(true)
	t.Log("fell back again after", waitForPath(t, member, true, 2*time.Second))
	if err := <-saved; err != nil {
		t.Fatal(err)
	}
	file, err := a.NewClient().Open(t.Context(), result.CID, "")
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, data) {
		t.Errorf("read %d bytes and %v, expected the %d uploaded ones", len(actual), err, len(data))
	}
}

func checkWorkingUDPIsKept(t *testing.T, a *archivetest.Archive) {
	data := a.MakeData(100_000)
	a.Save(a.AddClient(nodetest.Options{}), data)
	for _, dead := range a.Nodes[:3] {
		dead.SetCutOff(true)
	}
	for name, link := range map[string]netem.Link{
		"dead bootstrap peers": readerLink,
		"loss":                 netem.NewLink(20e6, 50e6, 160*time.Millisecond, 0.3),
		"outage":               readerLink,
	} {
		member, dialer := createFallbackMember(a.Cluster, nodetest.Options{Link: link})
		if name == "outage" {
			member.SetCutOff(true)
			dialer.Host.SetPartition(netem.Partition{Inbound: true, Outbound: true})
			time.AfterFunc(3*time.Second, func() {
				member.SetCutOff(false)
				dialer.Host.SetPartition(netem.Partition{})
			})
		}
		a.Start(member)
		go member.Fetch(chunk.Sum(data))
		for range 120 {
			if time.Sleep(100 * time.Millisecond); member.GetStatus().UsesCarriers {
				t.Fatalf("%s made the client abandon UDP", name)
			}
		}
	}
}

// saveChunkOn returns a chunk of size bytes that only member serves, which is the last of a.Nodes.
func saveChunkOn(t *testing.T, a *archivetest.Archive, member *nodetest.Member, size int) []byte {
	t.Helper()
	writer := a.AddClient(nodetest.Options{})
	var data []byte
	var signers []*nodetest.Member
	for attempt := 0; !slices.Contains(signers, member); attempt++ {
		if attempt == 100 {
			t.Fatal("the node got none of 100 chunks")
		}
		data = a.MakeData(size)
		_, signers = a.Save(writer, data)
	}
	for _, other := range a.Nodes[:len(a.Nodes)-1] {
		withholdChunk(other, chunk.Sum(data))
	}
	return data
}

func checkStorageNode(t *testing.T, a *archivetest.Archive) {
	member, _ := createFallbackMember(a.Cluster, nodetest.Options{})
	member.Options.Config.DataDirectory = t.TempDir()
	a.Start(member)
	a.Nodes = append(a.Nodes, member)
	a.WaitUntilReady(member)
	waitForRelays := func(relayCount int) {
		t.Helper()
		deadline := time.Now().Add(time.Minute)
		for status := member.GetStatus(); status.RelayCount != relayCount || status.Address.IsValid() != (relayCount == 0); status = member.GetStatus() {
			if time.Sleep(time.Second); time.Now().After(deadline) {
				t.Fatalf("%d relays and the address %v, expected %d, and an address only without relays", status.RelayCount, status.Address, relayCount)
			}
		}
	}
	waitForRelays(0)
	member.SetCutOff(true)
	waitForRelays(5)

	data := saveChunkOn(t, a, member, 50_000)
	requireFetch(t, a.AddClient(nodetest.Options{}), data)
	requireFetch(t, addPoolClient(a.Cluster, a.NewCarrierDialer(readerLink), 0), data)

	member.SetCutOff(false)
	waitForRelays(0)
}

// withholdChunk makes member serve no block of key, and stay a relay.
func withholdChunk(member *nodetest.Member, key chunk.Key) {
	member.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(key, 0, chunk.MaxSize)} })
}

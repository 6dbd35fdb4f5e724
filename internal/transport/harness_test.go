package transport

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

// The test protocol: typeGet returns a range of testData, and typePut echoes its body.
const (
	typeGet MessageType = iota
	typePut
	typeData
	typeOptional

	testBaseTypes TypeSet = 1<<typeGet | 1<<typePut | 1<<typeData
	testRTT               = 100 * time.Millisecond
	rangeSize             = 256 << 10
)

var testData = sync.OnceValue(func() []byte {
	data := make([]byte, MaxBodySize)
	_, _ = mathrand.NewChaCha8([32]byte{}).Read(data)
	return data
})

func handleTestRequest(r *Request) {
	if r.Type == typeGet {
		_ = r.Respond(Message{Type: typeData, Header: r.Header, Body: testData()[:binary.BigEndian.Uint32(r.Header)], Class: ClassRead})
		return
	}
	go func() {
		if body, err := r.ReadBody(r.Context()); err == nil {
			_ = r.Respond(Message{Type: typeData, Header: r.Header, Body: body, Class: ClassRead})
		}
	}()
}

type testNode struct {
	*Endpoint
	host *netem.Host
	peer Peer
}

func startNode(t testing.TB, conn udp.Conn, options ...func(*Config)) *testNode {
	t.Helper()
	config := Config{Conn: conn, Types: testBaseTypes | 1<<typeOptional, BaseTypes: testBaseTypes, EarlyTypes: 1 << typeGet, Handler: handleTestRequest}
	_, _ = rand.Read(config.PrivateKey[:])
	for _, option := range options {
		option(&config)
	}
	endpoint, err := NewEndpoint(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	key, _ := ecdh.X25519().NewPrivateKey(config.PrivateKey[:])
	host, _ := conn.(*netem.Host)
	return &testNode{endpoint, host, Peer{Key: [32]byte(key.PublicKey().Bytes()), Address: conn.LocalAddress()}}
}

type testNetwork struct {
	*netem.Network
	t *testing.T
}

// runEmulated runs test in virtual time.
func runEmulated(t *testing.T, seed uint64, test func(*testing.T, testNetwork)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network, err := netem.NewNetwork(netem.Config{Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = network.Close() })
		test(t, testNetwork{network, t})
	})
}

func (n testNetwork) addHost(config netem.HostConfig) *netem.Host {
	host, err := n.AddHost(config)
	if err != nil {
		n.t.Fatal(err)
	}
	return host
}

func (n testNetwork) addNode(link netem.Link, options ...func(*Config)) *testNode {
	return startNode(n.t, n.addHost(netem.HostConfig{Link: link}), options...)
}

// restartNode replaces node, without notice to its peers, by one with the same key and address.
func (n testNetwork) restartNode(node *testNode, options ...func(*Config)) *testNode {
	link := node.host.GetLink()
	_ = node.host.Close()
	_ = node.Close()
	host := n.addHost(netem.HostConfig{Address: node.peer.Address.Addr(), Link: link})
	return startNode(n.t, host, append(options, func(c *Config) { c.PrivateKey = node.config.PrivateKey })...)
}

// newLink returns a symmetric link with testRTT between two hosts that both have it.
func newLink(megabits int64, loss float64) netem.Link {
	return netem.NewLink(megabits*netem.Mbit, megabits*netem.Mbit, testRTT, loss)
}

func setLink(t *testing.T, node *testNode, change func(*netem.Link)) {
	link := node.host.GetLink()
	change(&link)
	if err := node.host.SetLink(link); err != nil {
		t.Fatal(err)
	}
}

// dropDatagrams drops the datagrams with the given indexes among those that node sends from now on.
func dropDatagrams(node *testNode, indexes ...int) {
	index := -1
	node.host.SetDropHook(func(netip.AddrPort, []byte) bool {
		index++
		for _, dropped := range indexes {
			if dropped == index {
				return true
			}
		}
		return false
	})
}

func newGet(size int) Call {
	return Call{Message: Message{Type: typeGet, Header: binary.BigEndian.AppendUint32(nil, uint32(size))}, MaxResponseBody: size}
}

func newPut(size int) Call {
	return Call{Message: Message{Type: typePut, Body: testData()[:size], Class: ClassUpload}, MaxResponseBody: size}
}

func forEachSegment(handle func(offset int, data []byte)) func([]Segment) {
	return func(segments []Segment) {
		for _, segment := range segments {
			handle(segment.Offset, segment.Data)
		}
	}
}

type callResult struct {
	Response
	err     error
	elapsed time.Duration
}

func (n *testNode) startCall(peer Peer, call Call) (*Exchange, <-chan callResult) {
	done, start := make(chan callResult, 1), time.Now()
	call.OnDone = func(response Response, err error) { done <- callResult{response, err, time.Since(start)} }
	return n.Start(peer, call), done
}

func (n *testNode) runCall(peer Peer, call Call) callResult {
	_, done := n.startCall(peer, call)
	return <-done
}

// mustCall checks that the response body is the prefix of testData that call asks for.
func (n *testNode) mustCall(t testing.TB, peer Peer, call Call) callResult {
	t.Helper()
	result := n.runCall(peer, call)
	if result.err != nil || !bytes.Equal(result.Body, testData()[:call.MaxResponseBody]) {
		t.Fatalf("call for %d bytes: got %d bytes, error %v", call.MaxResponseBody, len(result.Body), result.err)
	}
	return result
}

func checkRoundTrips(t *testing.T, result callResult, expected float64) {
	t.Helper()
	if actual := float64(result.elapsed) / float64(testRTT); actual > expected+0.25 || actual < expected-0.25 {
		t.Errorf("the call took %.2f round trips, expected %.2f", actual, expected)
	}
}

// download keeps a fixed number of range requests open until it is stopped.
type download struct {
	mutex         sync.Mutex
	receivedBytes int64
	isStopped     bool
}

func startDownload(t testing.TB, reader *testNode, holder Peer, depth int) *download {
	d := new(download)
	var startRange func()
	startRange = func() {
		call := newGet(rangeSize)
		call.OnSegments = forEachSegment(func(offset int, data []byte) {
			if !bytes.Equal(data, testData()[offset:offset+SegmentSize]) {
				t.Errorf("wrong data at offset %d", offset)
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.receivedBytes += int64(len(data))
		})
		call.OnDone = func(_ Response, err error) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if !d.isStopped && err != nil {
				t.Errorf("range request: %v", err)
			} else if !d.isStopped {
				startRange()
			}
		}
		reader.Start(holder, call)
	}
	for range depth {
		startRange()
	}
	t.Cleanup(d.stop)
	return d
}

func (d *download) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStopped = true
}

func (d *download) getReceivedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.receivedBytes
}

// measureGoodput returns the downloads' total rate over the next duration, in Mbit/s.
func measureGoodput(duration time.Duration, downloads ...*download) float64 {
	var byteCount int64
	for _, d := range downloads {
		byteCount -= d.getReceivedBytes()
	}
	time.Sleep(duration)
	for _, d := range downloads {
		byteCount += d.getReceivedBytes()
	}
	return float64(byteCount) * 8 / 1e6 / duration.Seconds()
}

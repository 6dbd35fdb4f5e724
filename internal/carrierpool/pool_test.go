package carrierpool

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

const setupTime = 300 * time.Millisecond

// Dials to these ports fail. All others succeed after setupTime.
const refusingPort, silentPort = 1000, 1001

func newTarget(port uint16) Target {
	return Target{Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port), Carriers: identity.CarriersTCP}
}

type memoryCarrier struct {
	Receiver
	sent     [][]byte
	isClosed atomic.Bool
}

func (c *memoryCarrier) Send(datagram []byte) { c.sent = append(c.sent, bytes.Clone(datagram)) }

func (c *memoryCarrier) Close() error {
	c.isClosed.Store(true)
	return nil
}

// fixture is a pool and its dialer.
type fixture struct {
	*Pool
	t *testing.T

	mutex    sync.Mutex
	carriers map[uint16]*memoryCarrier
	changes  []uint16
}

func runWithPool(t *testing.T, config Config, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, carriers: make(map[uint16]*memoryCarrier)}
		config.Dialer = f
		f.Pool = New(config)
		defer f.Close()
		f.SetObserver(func(address netip.AddrPort) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.changes = append(f.changes, address.Port())
		})
		test(t, f)
	})
}

func (f *fixture) Dial(ctx context.Context, target Target, receiver Receiver) (Carrier, error) {
	if target.Address.Port() == silentPort {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(setupTime)
	if target.Address.Port() == refusingPort {
		return nil, errors.New("refused")
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.carriers[target.Address.Port()] = &memoryCarrier{Receiver: receiver}
	return f.carriers[target.Address.Port()], nil
}

func (f *fixture) openCarrier(port uint16) *memoryCarrier {
	f.t.Helper()
	if err := f.WaitUntilOpen(f.t.Context(), newTarget(port)); err != nil {
		f.t.Fatal(err)
	}
	synctest.Wait()
	return f.carriers[port]
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestNothingIsQueuedWhileACarrierOpens(t *testing.T) {
	runWithPool(t, Config{}, func(t *testing.T, f *fixture) {
		target := newTarget(1)
		for range 2 {
			if isOpen, err := f.Open(target); isOpen || err != nil {
				t.Fatalf("Open returned %v and %v, expected an opening carrier", isOpen, err)
			}
			_ = f.Write([]udp.Train{{Address: target.Address, Data: []byte("stale")}})
		}
		advanceTime(setupTime)
		_ = f.Write([]udp.Train{{Address: target.Address, Data: []byte("abcde"), SegmentSize: 2}, {Address: newTarget(2).Address, Data: []byte("other")}})
		if sent := string(bytes.Join(f.carriers[1].sent, []byte(" "))); sent != "ab cd e" {
			t.Errorf("sent %q, expected only the datagrams after the opening", sent)
		}
		if stats := f.GetStats(); stats != (Stats{OpenCount: 1, DialCount: 1}) || !slices.Equal(f.changes, []uint16{1}) {
			t.Errorf("%+v and the changes %v, expected one dial and one change", stats, f.changes)
		}
		if open, other := f.EstimateSetupTime(target.Address), f.EstimateSetupTime(newTarget(2).Address); open != 0 || other != setupTime {
			t.Errorf("setup times of %v and %v, expected 0 and %v", open, other, setupTime)
		}
	})
}

func TestReadPreservesDatagramsUpToItsBound(t *testing.T) {
	runWithPool(t, Config{}, func(t *testing.T, f *fixture) {
		carriers := []*memoryCarrier{f.openCarrier(0), f.openCarrier(1)}
		createDatagram := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1000+index/50%2) }
		for index := range 2 * maxInboxBytes / 1000 {
			carriers[index/70%2].Deliver(createDatagram(index), time.Time{})
		}
		trains, _ := f.Read()
		index, byteCount := 0, 0
		for _, train := range trains {
			for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
				if !bytes.Equal(datagram, createDatagram(index)) || int(train.Address.Port()) != index/70%2 || len(train.Data) > udp.MaxTrainSize {
					t.Fatalf("datagram %d differs in content, source or train size", index)
				}
				index++
				byteCount += len(datagram)
			}
		}
		if byteCount > maxInboxBytes || byteCount < maxInboxBytes-1001 {
			t.Errorf("read %d bytes, expected about %d", byteCount, maxInboxBytes)
		}
		_ = f.Close()
		if _, err := f.Read(); !errors.Is(err, net.ErrClosed) || !carriers[0].isClosed.Load() {
			t.Errorf("Read returned %v after Close, expected net.ErrClosed and closed carriers", err)
		}
	})
}

func TestFailedDialsBackOff(t *testing.T) {
	runWithPool(t, Config{Kind: WebSocket}, func(t *testing.T, f *fixture) {
		if _, err := f.Open(Target{Address: newTarget(1).Address, Carriers: identity.CarriersUDP}); !errors.Is(err, ErrNoCarrier) || f.GetStats().DialCount > 0 {
			t.Fatalf("got %v for a node without TCP, expected ErrNoCarrier and no dial", err)
		}
		requireBackoff := func(port uint16, expected time.Duration) {
			t.Helper()
			// The caller's own timeout must stay distinguishable from that of the dial.
			if err := f.WaitUntilOpen(t.Context(), newTarget(port)); !errors.Is(err, ErrNoCarrier) || errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("got %v, expected only ErrNoCarrier", err)
			}
			advanceTime(expected - 1)
			_, err := f.Open(newTarget(port))
			if advanceTime(1); !errors.Is(err, ErrNoCarrier) || !f.CanReach(newTarget(port)) {
				t.Fatalf("the backoff of port %d is not %v", port, expected)
			}
		}
		requireBackoff(refusingPort, outageBackoff)
		requireBackoff(refusingPort, outageBackoff)
		f.openCarrier(1)
		requireBackoff(refusingPort, minBackoff)
		requireBackoff(refusingPort, 4*minBackoff)
		requireBackoff(silentPort, minBackoff)
	})
}

func TestOnlyAnEarlyEndOfACarrierCountsAsAFailure(t *testing.T) {
	runWithPool(t, Config{}, func(t *testing.T, f *fixture) {
		old := f.openCarrier(1)
		advanceTime(minLifetime)
		f.openCarrier(2).Fail(io.EOF)
		old.Fail(io.EOF)
		if !old.isClosed.Load() || !f.CanReach(newTarget(1)) || f.CanReach(newTarget(2)) {
			t.Fatal("expected a closed carrier, and a backoff only for the node that closed its carrier at once")
		}
		replacement := f.openCarrier(1)
		if old.Fail(io.EOF); replacement.isClosed.Load() {
			t.Error("the end of a carrier closed its replacement")
		}
	})
}

func TestFullPoolEvictsTheIdlestCarrier(t *testing.T) {
	runWithPool(t, Config{MaxCount: 2}, func(t *testing.T, f *fixture) {
		busy, idle := f.openCarrier(1), f.openCarrier(2)
		if _, err := f.Open(newTarget(3)); !errors.Is(err, ErrFull) {
			t.Fatalf("got %v while both carriers are new, expected ErrFull", err)
		}
		advanceTime(minEvictionAge)
		busy.Deliver([]byte{1}, time.Time{})
		if f.openCarrier(3); busy.isClosed.Load() || !idle.isClosed.Load() || f.GetStats().OpenCount != 2 {
			t.Errorf("%+v, expected that only the idle carrier has made room", f.GetStats())
		}
	})
}

func TestCarriersWithoutInputClose(t *testing.T) {
	runWithPool(t, Config{}, func(t *testing.T, f *fixture) {
		busy, idle, broken := f.openCarrier(1), f.openCarrier(2), f.openCarrier(3)
		advanceTime(minUnresponsiveAge)
		busy.Deliver([]byte{1}, time.Time{})
		f.ReportUnresponsive(newTarget(1).Address)
		f.ReportUnresponsive(newTarget(3).Address)
		if busy.isClosed.Load() || !broken.isClosed.Load() {
			t.Fatal("expected that only the carrier without input closes with an unresponsive peer")
		}
		if advanceTime(idleTimeout - 1); busy.isClosed.Load() || !idle.isClosed.Load() {
			t.Fatal("expected that only the idle carrier has closed")
		}
		if advanceTime(1); !busy.isClosed.Load() {
			t.Error("the last carrier outlasts idleTimeout")
		}
	})
}

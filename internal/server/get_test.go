package server_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// savedChunk is a chunk on 5 of 8 nodes with uplinks of 2 Mbit/s.
type savedChunk struct {
	*nodetest.Cluster
	data              []byte
	key               chunk.Key
	holder, nonHolder wire.Contact
	// disk is that of every node.
	disk *diskem.Disk
}

func saveChunk(t *testing.T, size int, cacheSize int64) savedChunk {
	disk, err := diskem.Open(diskem.Config{SkipHostSync: true})
	if err != nil {
		t.Fatal(err)
	}
	c := savedChunk{disk: disk, Cluster: nodetest.NewCluster(t, 8, func(int) nodetest.Options {
		return nodetest.Options{Link: netem.NewLink(2e6, 100e6, 40*time.Millisecond, 0), Config: node.Config{CacheSize: cacheSize, FS: disk}}
	})}
	c.data = c.MakeData(size)
	result, signers := c.Save(c.AddClient(nodetest.Options{Config: node.Config{Version: 1}}), c.data)
	c.key = result.Key
	for _, member := range c.Nodes {
		contact := wire.Contact{Key: member.Key.Public(), Address: member.GetAddress()}
		if slices.Contains(signers, member) {
			c.holder = contact
		} else {
			c.nonHolder = contact
		}
	}
	return c
}

// startCaller returns a client that sends only what the test tells it to.
func (c savedChunk) startCaller(t *testing.T) *rpc.Endpoint {
	member := c.CreateMember(nodetest.Options{})
	self := rpc.NewSelf(c.Network.ID, member.Key, identity.Record{Capabilities: uint64(wire.GetTypes(3))}, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, 20), 3, transport.Config{Conn: member.Host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	endpoint.Serve()
	return endpoint
}

func (c savedChunk) sendGet(t *testing.T, caller *rpc.Endpoint, target wire.Contact, get wire.Get) (data wire.Data, body []byte, err error) {
	get.Key = c.key
	response, err := caller.CallWithBody(t.Context(), target, wire.Encode(&get), &data, get.GetMaxBodySize())
	return data, response.Body, err
}

// Each caller wants more than the whole uplink. RemainingBytes 0 is what an earlier release sends.
func TestBusyHolderPrefersShortDownloadsAndServesEveryone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := saveChunk(t, 1<<20, 0)
		priorities := []uint64{1 << 20, 0, 0, 10 << 20, 20 << 20, 1 << 30, 1 << 30, 1 << 62}
		receivedBytes, deadline := make([]int, len(priorities)), time.Now().Add(30*time.Second)
		var mutex sync.Mutex
		var callers sync.WaitGroup
		runRequests := func(index int, caller *rpc.Endpoint) {
			for start := time.Now(); start.Before(deadline); start = time.Now() {
				data, body, err := c.sendGet(t, caller, c.holder, wire.Get{BlockCount: 16, RemainingBytes: priorities[index]})
				if retryAfter, isBusy := rpc.GetRetryAfter(err); isBusy {
					time.Sleep(retryAfter)
					continue
				}
				if err != nil || !bytes.HasPrefix(c.data, body) || data.UplinkRate == 0 {
					t.Errorf("caller %d got %+v with %d bytes after %v, error %v", index, data, len(body), time.Since(start), err)
					return
				}
				mutex.Lock()
				if time.Now().Before(deadline) {
					receivedBytes[index] += len(body)
				}
				mutex.Unlock()
			}
		}
		for index := range priorities {
			caller := c.startCaller(t)
			for range 3 {
				callers.Go(func() { runRequests(index, caller) })
			}
		}
		callers.Wait()
		if receivedBytes[0] < 3_500_000 || slices.Min(receivedBytes) < 10*chunk.BlockSize {
			t.Errorf("the callers got %v bytes, expected half of the uplink for the first, and a block every 3 s for each", receivedBytes)
		}
	})
}

func TestNodeKeepsOnlyASmallChunkThatItIsAskedForRepeatedly(t *testing.T) {
	for size, isKept := range map[int]bool{8 << 10: true, 256 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			c := saveChunk(t, size, chunk.MaxSize)
			get := wire.Get{BlockCount: 1, Providers: true}
			for index := range 12 {
				_, body, err := c.sendGet(t, c.startCaller(t), c.nonHolder, get)
				isServed := err == nil && bytes.Equal(body, c.data)
				if index < 4 && err == nil || index == 11 && (isServed != isKept || !isKept && err == nil) {
					t.Errorf("request %d for a chunk of %d bytes got %d bytes, error %v", index, size, len(body), err)
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}

func TestRequestForACopyIsDeclinedWithoutACache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := saveChunk(t, 256<<10, 0)
		_, _, err := c.sendGet(t, c.startCaller(t), c.nonHolder, wire.Get{Providers: true, CopyRequested: true})
		if rejection, isRejected := errors.AsType[*wire.Reject](err); !isRejected || rejection.Reason != wire.ReasonFull {
			t.Errorf("the request ended with %v, expected a rejection with ReasonFull", err)
		}
	})
}

func TestStalledDiskRejectsWithinTheCallersMaxDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, maxDelayMs = 40 * time.Millisecond, 30
		c := saveChunk(t, 256<<10, 0)
		caller := c.startCaller(t)
		if _, _, err := c.sendGet(t, caller, c.holder, wire.Get{BlockCount: 1, MaxDelayMs: maxDelayMs}); err != nil {
			t.Fatal(err)
		}
		c.disk.Stall(2 * time.Second)
		// The first request finds the stall. A further range, and a request without a body, do not wait for it.
		for index, get := range []wire.Get{{BlockCount: 1}, {BlockCount: 1}, {}} {
			expected := roundTrip + 10*time.Millisecond
			if index == 0 {
				expected += maxDelayMs * time.Millisecond
			}
			get.MaxDelayMs = maxDelayMs
			start := time.Now()
			_, _, err := c.sendGet(t, caller, c.holder, get)
			if _, isBusy := rpc.GetRetryAfter(err); !isBusy || time.Since(start) > expected {
				t.Errorf("request %d ended with %v after %v, expected a busy rejection within %v", index, err, time.Since(start), expected)
			}
		}
		time.Sleep(2 * time.Second)
		if _, _, err := c.sendGet(t, caller, c.holder, wire.Get{BlockCount: 1, MaxDelayMs: maxDelayMs}); err != nil {
			t.Errorf("after the stall: %v", err)
		}
	})
}

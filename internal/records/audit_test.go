package records_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/wire"
)

// separateTablesFromHolders makes 5 reachable nodes that hold no chunk, and puts the others behind NAT,
// so that only provider records lead to a replica.
func separateTablesFromHolders(index int, options *nodetest.Options) {
	if index < 5 {
		options.Config.Quota = noChunkQuota
	} else {
		options.NAT = netem.NATStrict
	}
}

func (n *network) waitForTableCount(timeout time.Duration, key chunk.Key, holder *nodetest.Member, expected int) {
	n.t.Helper()
	n.waitUntil(timeout, fmt.Sprintf("%d tables have the receipt", expected), func() bool { return n.countTables(key, holder) == expected })
}

// signReceipts returns receipts of holder for count keys that nobody has uploaded.
func (n *network) signReceipts(holder identity.KeyPair, count int) (groups []provider.Group) {
	for range count {
		key := chunk.Key(n.MakeData(32))
		groups = append(groups, provider.NewGroup(key, nil, holder.SignReceipt(n.Network.ID, key, 1, 1, identity.Nonce{1})))
	}
	return groups
}

// pushToAll gives groups to every table.
func (n *network) pushToAll(groups []provider.Group) {
	for _, member := range n.listTables(chunk.Key{}) {
		_, err := reconcile.Peer{Caller: n.inspector, Contact: getContact(member)}.PushGroups(n.t.Context(), groups)
		requireSuccess(n.t, err)
	}
}

func TestRunningHoldersRestoreRecordsThatEveryTableLost(t *testing.T) {
	runNetwork(t, 10, separateTablesFromHolders, func(n *network) {
		data, tables := n.MakeData(100), n.listTables(chunk.Key{})
		signers := n.saveChunk(data)
		time.Sleep(time.Minute) // The first audit is over.
		n.wipeTables(tables)
		n.stopAllExcept(signers, signers[0])
		n.waitForTableCount(2*time.Minute, chunk.Sum(data), signers[0], len(tables))
		n.assertFetchable(data)
	})
}

func TestReplicaIsFoundAgainAfterAnOldCopyOfItsNodeHasRun(t *testing.T) {
	for name, test := range map[string]struct{ isOriginalCutOff, isRepairStopped bool }{
		"beside the original":                           {false, false},
		"while the original is cut off":                 {true, false},
		"beside the original, without repair":           {false, true},
		"while the original is cut off, without repair": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(index int, options *nodetest.Options) {
				separateTablesFromHolders(index, options)
				if test.isRepairStopped {
					options.Config.Repair.Rate = 1
				}
			}
			runNetwork(t, 10, configure, func(n *network) {
				data := n.MakeData(100)
				key, signers := chunk.Sum(data), n.saveChunk(data)
				original := signers[0]
				time.Sleep(time.Minute)
				original.SetCutOff(test.isOriginalCutOff)
				oldCopy := n.CreateMember(original.Options)
				oldCopy.Key = original.Key
				oldCopy.Options.Config.DataDirectory = n.t.TempDir()
				n.Start(oldCopy)
				time.Sleep(30 * time.Second)
				// With repair, the old copy gets the chunk right after its withdrawal, and signs for it again.
				if test.isOriginalCutOff && test.isRepairStopped {
					n.waitForTableCount(3*time.Minute, key, original, 0)
				}
				n.stopNodes(oldCopy)
				n.stopAllExcept(signers, original)
				original.SetCutOff(false)
				n.waitForTableCount(3*time.Minute, key, original, 5)
				time.Sleep(10 * time.Second) // The relays return to the original.
				n.assertFetchable(data)
			})
		})
	}
}

func TestNewReceiptIsFindableAfterADrainAWipeAndAClockRegression(t *testing.T) {
	runNetwork(t, 11, separateTablesFromHolders, func(n *network) {
		data := n.MakeData(100)
		key, signers := chunk.Sum(data), n.saveChunk(data)
		wiped := signers[0]
		n.drainNodes(signers[:1])
		n.waitForTableCount(time.Second, key, wiped, 0)
		wiped.Options.Config.DataDirectory = n.t.TempDir()
		wiped.Options.Config.Now = func() time.Time { return time.Now().Add(-24 * time.Hour) }
		n.restartNodes(wiped)
		n.stopNodes(signers[1])
		time.Sleep(20 * time.Second)
		if signers = n.saveChunk(data); !slices.Contains(signers, wiped) {
			n.t.Fatal("the wiped node is not among the 5 remaining signers")
		}
		n.stopAllExcept(signers, wiped)
		if count := n.countTables(key, wiped); count != 5 {
			n.t.Fatalf("%d tables have the acknowledged receipt, expected 5", count)
		}
		n.assertFetchable(data)
	})
}

func TestAuditSignsOnlyForVerifiedChunks(t *testing.T) {
	configure := func(index int, options *nodetest.Options) {
		separateTablesFromHolders(index, options)
		options.Config.Repair.Rate = 1 // A repair would replace the file before its receipt is withdrawn.
	}
	runNetwork(t, 10, configure, func(n *network) {
		data := n.MakeData(100_000)
		key, holder := chunk.Sum(data), n.saveChunk(data)[0]
		path := n.findChunkPath(holder, key)
		intact, err := os.ReadFile(path)
		requireSuccess(n.t, err)
		n.stopNodes(holder)
		requireSuccess(n.t, os.Remove(path))
		n.restartNodes(holder)
		n.waitForTableCount(time.Minute, key, holder, 0)
		n.stopAllExcept(n.Nodes[5:], holder) // Nothing can rewrite the file.
		for _, step := range []struct {
			content  []byte
			expected int
		}{{nil, 0}, {make([]byte, len(intact)), 0}, {intact, 5}} {
			n.stopNodes(holder)
			requireSuccess(n.t, os.WriteFile(path, step.content, 0o600))
			n.restartNodes(holder)
			time.Sleep(40 * time.Second)
			if count := n.countTables(key, holder); count != step.expected {
				n.t.Fatalf("%d tables have a receipt for a file of %d bytes, expected %d", count, len(step.content), step.expected)
			}
		}
	})
}

func TestDrainWithdrawsEveryReceiptOverASlowUplink(t *testing.T) {
	configure := func(index int, options *nodetest.Options) {
		if separateTablesFromHolders(index, options); index == 5 {
			options.Link = netem.NewLink(128e3, 10e6, 100*time.Millisecond, 0)
		}
	}
	runNetwork(t, 6, configure, func(n *network) {
		holder := n.Nodes[5]
		time.Sleep(time.Minute)
		n.pushToAll(n.signReceipts(holder.Key, 1500))
		startTime := time.Now()
		n.drainNodes(n.Nodes[5:])
		if count := n.getMaxRecordCount(); count != 0 || time.Since(startTime) < time.Minute {
			n.t.Errorf("%d receipts remain after %v, expected none after more than a minute", count, time.Since(startTime))
		}
	})
}

func TestFalseClaimsOfStaleReceiptsCauseLittleTraffic(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		target := n.Nodes[0]
		for range 100 {
			request := &wire.Repair{Keys: provider.ListKeys(n.signReceipts(target.Key, 10))}
			_ = n.inspector.Call(n.t.Context(), getContact(target), request, &wire.Accept{}) // A rejection is fine too.
		}
		sentBefore := target.Host.GetStats().SentBytes
		time.Sleep(time.Minute)
		if sent := target.Host.GetStats().SentBytes - sentBefore; sent > 300_000 {
			n.t.Errorf("the node sent %d bytes in a minute, expected at most 300000", sent)
		}
	})
}

func TestOneSpotCheckRestoresTheRecordsOfEveryRegion(t *testing.T) {
	const tableCount, chunkCount = 60, 12
	configure := func(index int, options *nodetest.Options) {
		if index < tableCount {
			options.Config.Quota = noChunkQuota
		} else {
			options.NAT = netem.NATStrict
		}
	}
	runNetwork(t, tableCount+5, configure, func(n *network) {
		var keys []chunk.Key
		var signers []*nodetest.Member
		for range chunkCount {
			data := n.MakeData(100)
			keys, signers = append(keys, chunk.Sum(data)), n.saveChunk(data)
		}
		time.Sleep(time.Minute) // The first audit is over.
		n.wipeTables(n.listTables(chunk.Key{}))
		time.Sleep(time.Minute)
		for _, key := range keys {
			for _, signer := range signers {
				if n.countTables(key, signer) == 0 {
					n.t.Fatalf("no table has a signer's receipt of %s", key)
				}
			}
		}
	})
}

// spotCheckCounter is a log output.
type spotCheckCounter struct{ count atomic.Int64 }

func (c *spotCheckCounter) Write(line []byte) (int, error) {
	c.count.Add(int64(bytes.Count(line, []byte("spot_check"))))
	return len(line), nil
}

func TestSpotChecksOfANodeWithoutPeersAreBounded(t *testing.T) {
	const duration, minInterval, maxRegionCount = 5 * time.Minute, 15 * time.Second, 16
	runNetwork(t, 5, nil, func(n *network) {
		writer, holder := n.AddClient(nodetest.Options{}), n.Nodes[0]
		for range 100 {
			n.Save(writer, n.MakeData(100))
		}
		n.stopNodes(n.Nodes...)
		var counter spotCheckCounter
		holder.Options.Config.Logger = slog.New(slog.NewTextHandler(&counter, &slog.HandlerOptions{Level: slog.LevelDebug}))
		n.Start(holder)
		time.Sleep(duration)
		if count, limit := counter.count.Load(), int64(duration/minInterval)*maxRegionCount; count == 0 || count > limit {
			n.t.Errorf("%d regions were checked, expected 1 to %d", count, limit)
		}
	})
}

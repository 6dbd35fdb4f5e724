package moderation_test

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// signPadding returns statementCount takedowns of rangeCount chunks each, which no archive has.
func signPadding(a *archivetest.Archive, moderator *lumen.Publisher, statementCount, rangeCount int) (statements []takedown.Signed) {
	for range statementCount {
		ranges, first := make(takedown.Ranges, rangeCount), a.MakeData(len(takedown.Hash{}))
		for index := range ranges {
			binary.BigEndian.PutUint32(first[4:], uint32(index))
			ranges[index] = takedown.Range{Chunk: takedown.Hash(first), End: 1}
		}
		statements = append(statements, takedown.Statement{Ranges: ranges}.Sign(a.Network.ID, moderator))
	}
	return statements
}

// lookupSetSize is just above what a client copies.
const lookupSetSize = 3 << 20

// publishLargeSet publishes somewhat more than size bytes of takedowns.
func publishLargeSet(a *archivetest.Archive, size int) {
	const statementCount = 300 // They are compared by ranges of IDs.
	statements := signPadding(a, must(lumen.IssueModerator(a.Network, a.Root, "padding")), statementCount, size/statementCount/24)
	for part := range slices.Chunk(statements, statementCount/2) {
		must(a.Nodes[0].PublishTakedowns(a.T.Context(), takedown.Hash{}, part))
	}
	time.Sleep(time.Minute)
}

func TestReadersOfALargeSetFetchOnlyWhatTheyNeed(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		measureNewReader := func(blockedNames ...string) (duration time.Duration, byteCount int64) {
			reader, startTime := a.AddClient(nodetest.Options{}), time.Now()
			a.RequireBlocked(archivetest.NewClient(a.Network, reader.Node, 0), blockedNames...)
			return time.Since(startTime), reader.GetStatus().Transport.ReceivedBytes
		}
		undo := a.TakeDown("a")
		smallDuration, smallByteCount := measureNewReader("a")
		running := a.NewClient()
		a.RequireBlocked(running, "a")
		publishLargeSet(a, lookupSetSize)
		const roundTrip = 80 * time.Millisecond
		duration, byteCount := measureNewReader("a")
		t.Logf("a new reader takes %v and %d bytes with one takedown, and %v and %d with a large set", smallDuration, smallByteCount, duration, byteCount)
		if duration > smallDuration+roundTrip || byteCount > smallByteCount+4000 {
			t.Errorf("a new reader took %v and %d bytes, expected about the %v and %d of one takedown", duration, byteCount, smallDuration, smallByteCount)
		}
		a.RequireBlocked(running, "a")

		a.TakeDown("b")
		undo()
		a.RequireBlocked(a.NewClient(), "b")
		time.Sleep(time.Minute)
		a.RequireBlocked(running, "b")

		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, a.Moderator.Public()))
		must(0, a.NewClient().PublishRevocations(t.Context(), &revoking))
		time.Sleep(time.Minute)
		a.RequireBlocked(running)
	})
}

func TestLookupOutlastsAStalePeerAndFailsWithoutAny(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		publishLargeSet(a, lookupSetSize)
		undo := a.TakeDown("a")
		// The nearest peer misses the undo and the next takedown.
		stale, readers := a.Nodes[0], []*nodetest.Member{a.CreateMember(nodetest.Options{}), a.CreateMember(nodetest.Options{})}
		must(0, stale.Host.SetLink(netem.NewLink(100e6, 100e6, time.Millisecond, 0)))
		addresses := []netip.Addr{readers[0].Host.GetPublicAddress(), readers[1].Host.GetPublicAddress()}
		stale.Host.SetPartition(netem.Partition{Inbound: true, Outbound: true, Contains: func(peer netip.Addr) bool { return !slices.Contains(addresses, peer) }})
		undo()
		a.TakeDown("b")
		for _, reader := range readers {
			a.Start(reader)
			a.RequireBlocked(archivetest.NewClient(a.Network, reader.Node, 0), "b")
		}
		readers[0].SetCutOff(true)
		if blocked, err := readers[0].GetBlocked(t.Context(), chunk.Key{1}); !errors.Is(err, lumen.ErrTimeout) {
			t.Errorf("blocklist %v with error %v without a peer, expected ErrTimeout", blocked, err)
		}
	})
}

func TestNewNodeCopiesALargeSetUnlessItsQuotaIsSmall(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		publishLargeSet(a, takedown.MaxWholeSize)
		joiner, small := a.AddNode(nodetest.Options{}), a.AddNode(nodetest.Options{Config: node.Config{Quota: 64 << 20}})
		time.Sleep(time.Minute)
		if byteCount := joiner.GetStatus().Transport.ReceivedBytes; byteCount > takedown.MaxWholeSize*3/2 {
			t.Errorf("a new node received %d bytes, expected about %d", byteCount, takedown.MaxWholeSize)
		}
		countBytes := func() (byteCount int64) {
			for _, member := range a.Nodes {
				byteCount += member.GetStatus().Transport.ReceivedBytes
			}
			return byteCount
		}
		startByteCount := countBytes()
		a.TakeDown("a")
		time.Sleep(time.Minute)
		if byteCount := countBytes() - startByteCount; byteCount > 1<<20 {
			t.Errorf("the nodes received %d bytes for one takedown and in the next minute", byteCount)
		}
		a.Start(joiner)
		if actual, expected := joiner.GetTakedownDigest(), a.Nodes[0].GetTakedownDigest(); actual != expected {
			t.Errorf("a new node has the digest %x after its restart, expected %x", actual, expected)
		}
		for _, member := range []*nodetest.Member{joiner, small} {
			a.RequireBlocked(archivetest.NewClient(a.Network, member.Node, 0), "a")
		}
	})
}

// The copy lasts about 20 s, so peers ping the new node while it has a part of the set.
func TestPeersDoNotPushTheSetThatANewNodeIsPulling(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		publishLargeSet(a, takedown.MaxWholeSize)
		joiner := a.AddNode(nodetest.Options{Link: netem.NewLink(4e6, 4e6, 20*time.Millisecond, 0)})
		time.Sleep(time.Minute)
		if actual, expected := joiner.GetTakedownDigest(), a.Nodes[0].GetTakedownDigest(); actual != expected {
			t.Errorf("a new node has the digest %x, expected %x", actual, expected)
		}
		if byteCount := joiner.GetStatus().Transport.ReceivedBytes; byteCount > takedown.MaxWholeSize*3/2 {
			t.Errorf("a new node received %d bytes, expected about %d", byteCount, takedown.MaxWholeSize)
		}
	})
}

func TestTakedownInALargeSetKeepsTheParityOfOtherFiles(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		publishLargeSet(a, lookupSetSize)
		a.TakeDown("a")
		a.TakeDown("b")
		a.DeleteReplicas("c")
		a.RequireBlocked(a.NewClient(), "a", "b")
		must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Repair: true}))
		a.RequireIntactReplicas("c", lumen.ReplicaCount)
	})
}

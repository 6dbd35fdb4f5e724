package catalog_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestEntriesOutliveAllTheirNodes(t *testing.T) {
	config := node.Config{Repair: repair.Config{AbsenceTimeout: time.Minute, UrgentDelay: 30 * time.Second}, VoterExpiry: time.Minute}
	runArchive(t, 12, config, func(_ *testing.T, a archive) {
		entries := a.publishMany(6)
		for departing := range slices.Chunk(slices.Clone(a.Nodes), 3) {
			var joined []*nodetest.Member
			for range departing {
				joined = append(joined, a.AddNode(nodetest.Options{Config: config}))
			}
			a.WaitUntilReady(joined...)
			a.setBootstrapPeers(joined)
			for _, member := range departing {
				must(0, member.Close())
			}
			time.Sleep(5 * time.Minute)
		}
		a.requireListing(wire.CatalogFilter{}, entries...)
		a.requireCurrent(entries[1])
	})
}

func (a archive) setBootstrapPeers(members []*nodetest.Member) {
	network := *a.Network
	network.Bootstrap = nil
	for _, member := range members {
		network.Bootstrap = append(network.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
	}
	a.Network = &network
}

// F502, F39, F203. The 20 always-on nodes are the voters of every shard, and all are lost with their replicas.
func TestEntriesSurviveTheLossOfAllVoters(t *testing.T) {
	runArchive(t, 20, node.Config{AlwaysOn: true}, func(t *testing.T, a archive) {
		voters := slices.Clone(a.Nodes)
		for range 12 {
			a.AddNode(nodetest.Options{})
		}
		survivors := a.Nodes[len(voters):]
		a.WaitUntilReady(survivors...)
		time.Sleep(2 * time.Minute)
		client, stolen := a.addClient(), a.Publisher
		kept, thefts := a.publish(client, "letters", 100), a.publish(client, "letters", 101)
		a.replacePublisher()
		entries := a.publishMany(40)
		for index := 1; index < 20; index += 2 {
			entries = append(entries, a.publish(client, entries[index].Name, 200+index))
		}
		a.revoke(stolen.Public())
		for _, member := range voters {
			must(0, member.Close())
		}
		a.setBootstrapPeers(survivors[:5])
		isLost := func(entry catalog.Entry) bool {
			key := chunk.Sum(client.BuildWrite(a.Publisher, entry).Chunk)
			return !slices.ContainsFunc(survivors, func(member *nodetest.Member) bool {
				return len(must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", key.String()+"-*")))) > 0
			})
		}
		lost := slices.DeleteFunc(slices.Clone(entries), func(entry catalog.Entry) bool { return !isLost(entry) })
		if len(lost) == 0 || len(lost) == len(entries) {
			t.Fatalf("%d of %d chunks are lost, expected some", len(lost), len(entries))
		}
		time.Sleep(time.Minute)
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, AssumeStopped: true}))

		client = a.addClient()
		var progress catalog.Progress
		listed := a.listIncomplete(wire.CatalogFilter{}, &progress)
		isStolen := func(entry catalog.Entry) bool { return entry.IsRevoked }
		stolenCount := len(listed) - len(slices.DeleteFunc(slices.Clone(listed), isStolen))
		a.requireEqualEntries(slices.DeleteFunc(listed, isStolen), slices.DeleteFunc(slices.Clone(entries), func(entry catalog.Entry) bool { return slices.Contains(lost, entry) }))
		if expected := len(lost) + 2 - stolenCount; progress.LostCount != expected {
			t.Errorf("the listing reports %d lost chunks, expected %d", progress.LostCount, expected)
		}
		for index := 1; index < 40; index += 2 {
			name := entries[index].Name
			editions := slices.DeleteFunc(slices.Clone(entries), func(entry catalog.Entry) bool { return entry.Name != name })
			actual, err := client.Resolve(t.Context(), "test", name)
			if !slices.ContainsFunc(editions, func(entry catalog.Entry) bool { return slices.Contains(lost, entry) }) {
				a.requireEqualEntries([]catalog.Entry{must(actual, err)}, editions[len(editions)-1:])
			} else if errors.Is(err, download.ErrTimeout) {
				a.requireCurrent(a.publish(client, name, 300))
			} else {
				t.Errorf("%q has a lost edition, and resolved to %+v, %v", name, actual, err)
			}
		}
		a.requireResolutionError(thefts.Name, download.ErrTimeout)
		if stolenCount == 2 {
			a.revoke(stolen.Public(), catalog.NewCutoff(stolen.Public(), "letters", 1))
			kept.IsRevoked = true
			a.requireCurrent(kept)
		}
	})
}

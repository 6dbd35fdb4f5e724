package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/store"
)

func issuePublisher(t *testing.T, cluster *nodetest.Cluster, name string) *identity.Publisher {
	t.Helper()
	publisher, err := identity.IssuePublisher(cluster.Network, cluster.Root, name)
	requireNoError(t, err)
	return publisher
}

// revokeAndAnnounce revokes publisher in networkCopy, and announces that from a new client.
func revokeAndAnnounce(t *testing.T, cluster *nodetest.Cluster, networkCopy *identity.Network, publisher *identity.Publisher) {
	t.Helper()
	requireNoError(t, networkCopy.Revoke(cluster.Root, publisher.Public()))
	requireNoError(t, cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), networkCopy.Revocations))
}

func countStoredChunks(members ...*nodetest.Member) (count int) {
	for _, member := range members {
		count += member.GetStatus().ChunkCount
	}
	return count
}

func TestRevocationsFromTwoCopiesOfTheNetworkFileMerge(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, func(index int) (options nodetest.Options) {
			options.Config.Version = 1 + index%3
			return options
		})
		first, second := *cluster.Network, *cluster.Network
		var publishers []*identity.Publisher
		for _, networkCopy := range []*identity.Network{&first, &second, &second} {
			publishers = append(publishers, issuePublisher(t, cluster, "revoked"))
			revokeAndAnnounce(t, cluster, networkCopy, publishers[len(publishers)-1])
		}
		for _, member := range cluster.Nodes {
			requireNoError(t, member.Close())
		}
		for _, member := range cluster.Nodes {
			cluster.Start(member)
		}
		for range 3 {
			cluster.AddNode(nodetest.Options{})
		}
		time.Sleep(time.Minute)
		writer := cluster.AddClient(nodetest.Options{})
		for index, publisher := range publishers {
			_, err := writer.SaveChunk(t.Context(), cluster.MakeData(1000), publisher)
			if count := countStoredChunks(cluster.Nodes...); err == nil || count > 0 {
				t.Errorf("revoked publisher %d stored %d replicas: %v", index, count, err)
			}
		}
		cluster.Save(writer, cluster.MakeData(1000))
	})
}

func TestChunkOfARevokedPublisherIsDrainedAndSavedAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, nil)
		writer, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(100_000)
		_, signers := cluster.Save(writer, data)
		revokeAndAnnounce(t, cluster, new(*cluster.Network), cluster.Publisher)
		requireNoError(t, signers[0].Drain(t.Context(), 0))
		cluster.Publisher = issuePublisher(t, cluster, "successor")
		cluster.Save(writer, data)
	})
}

func TestChunkOfARevokedPublisherIsRepairedOntoNATNodesWithMostVotersDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100_000))
		revokeAndAnnounce(t, cluster, new(*cluster.Network), cluster.Publisher)
		var targets []*nodetest.Member
		for range 3 {
			targets = append(targets, cluster.AddNode(nodetest.Options{NAT: netem.NATStrict}))
		}
		time.Sleep(time.Minute)
		for _, signer := range signers[2:] {
			requireNoError(t, signer.Close())
		}
		time.Sleep(2 * time.Minute)
		_, err := signers[0].RepairChunk(t.Context(), saved.Key)
		if count := countStoredChunks(targets...); count != len(targets) {
			t.Errorf("%d new replicas, expected %d: %v", count, len(targets), err)
		}
	})
}

// The revoked key's owner puts a new chunk into a node's store, which then announces and serves it.
func TestNewChunkOfARevokedPublisherIsRefusedDespiteALiveHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 7, nil)
		revokeAndAnnounce(t, cluster, new(*cluster.Network), cluster.Publisher)
		holder, data := cluster.AddNode(nodetest.Options{}), cluster.MakeData(1000)
		key := chunk.Sum(data)
		requireNoError(t, holder.Close())
		chunks, err := store.Open(store.Config{Directory: holder.Options.Config.DataDirectory, Quota: 1 << 20})
		requireNoError(t, err)
		reservation, err := chunks.Reserve(len(data))
		requireNoError(t, err)
		requireNoError(t, errors.Join(reservation.Commit(key, data, cluster.Publisher.Authorize(cluster.Network.ID, key)), chunks.Close()))
		cluster.Start(holder)
		time.Sleep(5 * time.Minute)
		_, err = holder.SaveChunk(t.Context(), data, cluster.Publisher)
		if count := countStoredChunks(cluster.Nodes...); err == nil || count != 1 {
			t.Errorf("%d replicas, expected only the injected one: %v", count, err)
		}
	})
}

func TestRelaysPushRevocationsToAttachedNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		var attached []*nodetest.Member
		for index := range 6 {
			options := nodetest.Options{NAT: netem.NATStrict}
			options.Config.Version = index % 3 // 0 selects the current version.
			attached = append(attached, cluster.AddNode(options))
		}
		cluster.WaitUntilReady(attached...)
		// The pending push to this node must not delay the confirmation or the next list.
		attached[0].SetCutOff(true)
		networkCopy := *cluster.Network
		for expectedCount := 1; expectedCount <= 2; expectedCount++ {
			revokeAndAnnounce(t, cluster, &networkCopy, issuePublisher(t, cluster, "revoked"))
			for index, member := range attached[1:] {
				if count := member.GetStatus().RevokedPublisherCount; count != expectedCount {
					t.Errorf("attached node %d enforces %d revocations, expected %d", index+1, count, expectedCount)
				}
			}
		}
	})
}

func TestManyRevocationsSpreadAndOnlyTheNewListIsSent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const keyCount = 20_000
		cluster := nodetest.NewCluster(t, 5, nil)
		revoking, keys := *cluster.Network, make([]identity.PublicKey, keyCount-1)
		for index := range keys {
			keys[index] = identity.PublicKey(cluster.MakeData(len(keys[index])))
		}
		requireNoError(t, revoking.Revoke(cluster.Root, keys...))
		revokeAndAnnounce(t, cluster, &revoking, cluster.Publisher)
		joiner := cluster.AddNode(nodetest.Options{})
		time.Sleep(time.Minute)
		cluster.Start(joiner)
		if count := joiner.GetStatus().RevokedPublisherCount; count != keyCount {
			t.Errorf("a new node has %d revocations after its restart, expected %d", count, keyCount)
		}
		if _, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(1000), cluster.Publisher); err == nil {
			t.Error("the last revoked key has saved a chunk")
		}

		requireNoError(t, revoking.Revoke(cluster.Root, identity.PublicKey{1}))
		announcer := cluster.AddClient(nodetest.Options{})
		requireNoError(t, announcer.PublishRevocations(t.Context(), revoking.Revocations))
		if stats := announcer.GetStatus().Transport; stats.SentBytes+stats.ReceivedBytes > int64(len(revoking.Revocations))/2 {
			t.Errorf("one more key took %d bytes sent and %d received, expected far less than the chain's %d", stats.SentBytes, stats.ReceivedBytes, len(revoking.Revocations))
		}
	})
}

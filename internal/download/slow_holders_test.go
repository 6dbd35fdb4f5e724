package download_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

const readCount, maxExtraTime = 7, 700 * time.Millisecond

var degradedUplinks = map[string]netem.Direction{
	"128 kbit": {Rate: 128e3, Queue: time.Second}, "policed": {Rate: 256e3, PolicerBurst: 100e3}, "lossy": {Rate: 30e6, Loss: 0.5},
}

func TestSlowOrLossyHoldersAreNoWorseThanStoppedOnes(t *testing.T) {
	for name, uplink := range degradedUplinks {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, data, degraded := saveWithOneHealthyHolder(t, 18, 0)
				setUplinks(t, degraded, uplink)
				compareWithStoppedHolders(t, cluster, data, degraded)
			})
		})
	}
}

// The degraded holders alone need 12 s or more. A reader that has to find out that they have stopped needs 2.2 s.
func TestRelayedHolderServesBesideSlowOrLossyOnes(t *testing.T) {
	// A tenth of the reads at 128 kbit/s exceed maxDuration, so the median needs more samples than readCount.
	const maxDuration, sampleCount = 5 * time.Second, 15
	uplinks := maps.Clone(degradedUplinks)
	uplinks["512 kbit"] = netem.Direction{Rate: 512e3}
	for name, uplink := range uplinks {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, data, degraded := saveWithOneHealthyHolder(t, 14, 4)
				setUplinks(t, degraded, uplink)
				durations := timeReads(t, cluster, data, sampleCount)
				t.Log(durations)
				if durations[sampleCount/2] > maxDuration {
					t.Errorf("expected a median of at most %v", maxDuration)
				}
			})
		})
	}
}

func TestRateLimitedHoldersDoNotRationTheRelayOfAFastOne(t *testing.T) {
	for _, uploadRate := range []int64{16e3, 100e3} {
		t.Run(fmt.Sprint(uploadRate), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, data, degraded := saveWithOneHealthyHolder(t, 14, 4)
				setUploadRates(t, cluster, degraded, uploadRate)
				compareWithStoppedHolders(t, cluster, data, degraded)
			})
		})
	}
}

// Every reachable node is a relay of the fast holder, and all but one of them are rate-limited holders.
func TestRouteSearchPrefersARelayThatIsNotASlowHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, data, degraded := saveWithOneHealthyHolder(t, nat.RelayCount, 1)
		for _, relay := range cluster.Nodes[:nat.RelayCount] {
			if slices.Contains(degraded, relay) {
				continue
			}
			// The fast relay answers a search last.
			if err := relay.Host.SetLink(netem.NewLink(100e6, 100e6, 60*time.Millisecond, 0)); err != nil {
				t.Fatal(err)
			}
		}
		setUploadRates(t, cluster, degraded, 100e3)
		if err := checkRelayedReadTime(t, cluster, data); err != nil {
			t.Error(err)
		}
	})
}

func setUplinks(t *testing.T, holders []*nodetest.Member, uplink netem.Direction) {
	for _, holder := range holders {
		if err := holder.Host.SetLink(netem.Link{Up: uplink, Down: netem.Direction{Rate: 100e6}, Delay: 10 * time.Millisecond}); err != nil {
			t.Fatal(err)
		}
	}
}

// setUploadRates restarts holders with uploadRate.
func setUploadRates(t *testing.T, cluster *nodetest.Cluster, holders []*nodetest.Member, uploadRate int64) {
	for _, holder := range holders {
		holder.Options.Config.UploadRate = uploadRate
		holder.Options.Config.Founder = false
		if err := holder.Close(); err != nil {
			t.Fatal(err)
		}
		cluster.Start(holder)
	}
	time.Sleep(30 * time.Second)
}

// timeReads returns the sorted durations of count reads of data, each by a new reader.
func timeReads(t *testing.T, cluster *nodetest.Cluster, data []byte, count int) (durations []time.Duration) {
	for range count {
		time.Sleep(3 * time.Second)
		reader := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Link: newLink(20e6, 100e6)})
		durations = append(durations, fetchFile(t, reader, [][]byte{data}))
	}
	return slices.Sorted(slices.Values(durations))
}

// compareWithStoppedHolders times new readers of data before and after it cuts the degraded holders off.
func compareWithStoppedHolders(t *testing.T, cluster *nodetest.Cluster, data []byte, degraded []*nodetest.Member) {
	slow := timeReads(t, cluster, data, readCount)
	for _, holder := range degraded {
		holder.SetCutOff(true)
	}
	stopped := timeReads(t, cluster, data, readCount)
	t.Logf("slow %v, stopped %v", slow, stopped)
	if slow[readCount/2] > stopped[readCount/2]+maxExtraTime {
		t.Errorf("expected medians that differ by at most %v", maxExtraTime)
	}
}

// checkRelayedReadTime compares the median read with the known time of a relayed holder that serves data alone.
func checkRelayedReadTime(t *testing.T, cluster *nodetest.Cluster, data []byte) error {
	const maxDuration = 1300*time.Millisecond + maxExtraTime
	if durations := timeReads(t, cluster, data, readCount); durations[readCount/2] > maxDuration {
		return fmt.Errorf("the reads took %v, expected a median of at most %v", durations, maxDuration)
	}
	return nil
}

// saveWithOneHealthyHolder returns a chunk of 3 MB and all but one of its holders, which are reachable. If natCount is positive,
// the last holder is behind strict NAT.
func saveWithOneHealthyHolder(t *testing.T, reachableCount, natCount int) (_ *nodetest.Cluster, data []byte, others []*nodetest.Member) {
	cluster := nodetest.NewCluster(t, reachableCount+natCount, func(index int) nodetest.Options {
		if index >= reachableCount {
			return nodetest.Options{NAT: netem.NATStrict}
		}
		return nodetest.Options{}
	})
	time.Sleep(20 * time.Second)
	writer := cluster.AddClient(nodetest.Options{})
	for {
		data = cluster.MakeData(3e6)
		_, signers := cluster.Save(writer, data)
		others = slices.DeleteFunc(slices.Clone(signers), func(m *nodetest.Member) bool { return m.Options.NAT == netem.NATStrict })
		if natCount == 0 {
			return cluster, data, signers[1:]
		}
		if len(others) == len(signers)-1 {
			return cluster, data, others
		}
	}
}

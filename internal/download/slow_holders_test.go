package download_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestSlowOrLossyHoldersAreNoWorseThanStoppedOnes(t *testing.T) {
	for name, uplink := range map[string]netem.Direction{
		"128 kbit": {Rate: 128e3, Queue: time.Second}, "policed": {Rate: 256e3, PolicerBurst: 100e3}, "lossy": {Rate: 30e6, Loss: 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, data, degraded := saveWithOneHealthyHolder(t, false)
				for _, holder := range degraded {
					if err := holder.Host.SetLink(netem.Link{Up: uplink, Down: netem.Direction{Rate: 100e6}, Delay: 10 * time.Millisecond}); err != nil {
						t.Fatal(err)
					}
				}
				compareWithStoppedHolders(t, cluster, data, degraded)
			})
		})
	}
}

func TestRateLimitedHoldersDoNotRationTheRelayOfAFastOne(t *testing.T) {
	for _, uploadRate := range []int64{16e3, 100e3} {
		t.Run(fmt.Sprint(uploadRate), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, data, degraded := saveWithOneHealthyHolder(t, true)
				for _, holder := range degraded {
					holder.Options.Config.UploadRate = uploadRate
					holder.Options.Config.Founder = false
					if err := holder.Close(); err != nil {
						t.Fatal(err)
					}
					cluster.Start(holder)
				}
				time.Sleep(30 * time.Second)
				compareWithStoppedHolders(t, cluster, data, degraded)
			})
		})
	}
}

// compareWithStoppedHolders times new readers of data before and after it cuts the degraded holders off.
func compareWithStoppedHolders(t *testing.T, cluster *nodetest.Cluster, data []byte, degraded []*nodetest.Member) {
	const readCount, maxExtraTime = 7, 700 * time.Millisecond
	timeReads := func() (durations []time.Duration) {
		for range readCount {
			time.Sleep(3 * time.Second)
			reader := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Link: newLink(20e6, 100e6)})
			durations = append(durations, fetchFile(t, reader, [][]byte{data}))
		}
		return slices.Sorted(slices.Values(durations))
	}
	slow := timeReads()
	for _, holder := range degraded {
		holder.SetCutOff(true)
	}
	stopped := timeReads()
	t.Logf("slow %v, stopped %v", slow, stopped)
	if slow[readCount/2] > stopped[readCount/2]+maxExtraTime {
		t.Errorf("expected medians that differ by at most %v", maxExtraTime)
	}
}

// saveWithOneHealthyHolder returns a chunk of 3 MB and all but one of its holders, which are reachable. With isRelayed,
// the last holder is behind strict NAT.
func saveWithOneHealthyHolder(t *testing.T, isRelayed bool) (_ *nodetest.Cluster, data []byte, others []*nodetest.Member) {
	const reachableCount, natCount = 14, 4
	cluster := nodetest.NewCluster(t, reachableCount+natCount, func(index int) nodetest.Options {
		if isRelayed && index >= reachableCount {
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
		if !isRelayed {
			return cluster, data, signers[1:]
		}
		if len(others) == len(signers)-1 {
			return cluster, data, others
		}
	}
}

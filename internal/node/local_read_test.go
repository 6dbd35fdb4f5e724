package node_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestFetchDoesNotWaitForHungLocalDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTime, timeout = 5 * time.Minute, 3 * time.Second
		disk, err := diskem.Open(diskem.Config{SkipHostSync: true})
		if err != nil {
			t.Fatal(err)
		}
		cluster := nodetest.NewCluster(t, 5, func(index int) nodetest.Options {
			if index == 0 {
				return nodetest.Options{Config: node.Config{FS: disk}}
			}
			return nodetest.Options{}
		})
		local, data := cluster.Nodes[0], cluster.MakeData(100_000)
		saved, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		if err := disk.SetConditions(diskem.Conditions{MinStall: stallTime, MaxStall: stallTime, StallGap: time.Millisecond}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		start, request := time.Now(), download.Request{Key: saved.Key, Size: len(data), Timeout: timeout}
		if result := <-local.StartFetch(t.Context(), request); !bytes.Equal(result.Data, data) || time.Since(start) > timeout {
			t.Errorf("with other holders: %d bytes and error %v after %v", len(result.Data), result.Err, time.Since(start))
		}
		local.SetCutOff(true)
		if result := <-local.StartFetch(t.Context(), request); !errors.Is(result.Err, download.ErrTimeout) || time.Since(start) > 3*timeout {
			t.Errorf("without other holders: error %v after %v, expected ErrTimeout", result.Err, time.Since(start))
		}
		if err := disk.SetConditions(diskem.Conditions{}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(stallTime)
	})
}

func TestFetchOfUnknownSizeCanStopAtTheLastBlock(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		reader := cluster.AddClient(nodetest.Options{})
		for size, expectedLength := range map[int]int{0: 0, 32_768: 32_768, 32_769: 1, 1 << 20: 16_384} {
			data := cluster.MakeData(size)
			saved, _ := cluster.Save(reader, data)
			for _, member := range []*nodetest.Member{reader, cluster.Nodes[0]} {
				result := <-member.StartFetch(t.Context(), download.Request{Key: saved.Key, Size: download.UnknownSize, MaxWholeSize: 32_768})
				if result.Err != nil || result.Trace.ChunkSize != size || !bytes.Equal(result.Data, data[size-expectedLength:]) {
					t.Errorf("chunk of %d bytes: got %d, ChunkSize %d and error %v", size, len(result.Data), result.Trace.ChunkSize, result.Err)
				}
			}
		}
	})
}

func TestSlowLocalDiskOfTheLastHolderCausesNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, err := diskem.Open(diskem.Config{SkipHostSync: true})
		requireNoError(t, err)
		cluster := nodetest.NewCluster(t, 5, func(index int) (options nodetest.Options) {
			if index == 0 {
				options.Config.FS = disk
			}
			return options
		})
		local, data := cluster.Nodes[0], cluster.MakeData(2<<20)
		saved, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		stopMembers(t, cluster.Nodes[1:]...)
		requireNoError(t, disk.SetConditions(diskem.Conditions{Rate: 2e6}))
		var fetches []<-chan download.Result
		for range 32 {
			fetches = append(fetches, local.StartFetch(t.Context(), download.Request{Key: saved.Key, Size: len(data), Timeout: 5 * time.Second}))
		}
		for index, results := range fetches {
			if result := <-results; !bytes.Equal(result.Data, data) {
				t.Fatalf("fetch %d: %v", index, result.Err)
			}
		}
	})
}

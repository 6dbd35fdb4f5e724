//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/bench/internal/rig"
)

// holderReaderCount readers each read a distinct part of the content from one holder.
const holderReaderCount = 4

// runSingleNode replaces the devnet of v by its first node, as the process under test, and calls measure.
func (b *benchmark) runSingleNode(c benchmarkCase, v *rig.Variant, measure func(processID int) ([]rig.Figure, error)) ([]rig.Figure, error) {
	d, node := v.Devnet, v.Devnet.Nodes[0]
	d.Stop()
	network, err := lumen.LoadNetwork(d.GetNetworkPath())
	if err != nil {
		return nil, err
	}
	network.Bootstrap = network.Bootstrap[:1]
	if err := network.Save(d.GetNetworkPath()); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(filepath.Join(d.Directory, "home")); err != nil {
		return nil, err
	}
	process := d.Command(b.getTestedHost(c), "node", "--data-dir", node.DataDirectory, "--listen", node.Address,
		"--state-dir", filepath.Join(d.Directory, "state"), "--no-port-mapping", "--founder", "--log-level", "error")
	if err := process.Start(); err != nil {
		return nil, err
	}
	defer rig.StopProcess(process)
	err = rig.WaitUntil(time.Minute, func() error {
		connection, err := lumen.ConnectNode(context.Background(), node.DataDirectory)
		if err == nil {
			_, err = connection.GetStatus(context.Background())
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("start the node in %s: %w", node.DataDirectory, err)
	}
	return measure(process.Process.Pid)
}

// measureHolder first reads a part of the content without timing, so that the holder has measured its uplink.
func (b *benchmark) measureHolder(c benchmarkCase, v *rig.Variant) ([]rig.Figure, error) {
	return b.runSingleNode(c, v, func(processID int) ([]rig.Figure, error) {
		const warmUpSize = 200e6
		size, readerCores := len(b.Content.Data), append(rig.Cores{b.testedCores[testedCoreCount-1]}, b.peerCores...)
		if _, err := b.readParts(v, readerCores, size-min(size, warmUpSize)); err != nil {
			return nil, err
		}
		startTime, cpuStart := time.Now(), rig.GetCPUTime(processID)
		readerTime, err := b.readParts(v, readerCores, 0)
		figures := rig.DescribeTransfer(size, time.Since(startTime), rig.GetCPUTime(processID)-cpuStart)
		return append(figures, rig.DescribeCost("s/GB of peers", size, readerTime)), err
	})
}

// readParts divides the content from offset among concurrent readers, and returns their CPU time.
func (b *benchmark) readParts(v *rig.Variant, cores rig.Cores, offset int) (time.Duration, error) {
	var readers errgroup.Group
	var totalTime atomic.Int64
	size := len(b.Content.Data) - offset
	for index := range holderReaderCount {
		start, end := offset+index*size/holderReaderCount, offset+(index+1)*size/holderReaderCount
		readers.Go(func() error {
			command := v.Devnet.Command(b.getNearHost(cores), "cat", v.CID, "--no-local-node", "--offset", strconv.Itoa(start), "--length", strconv.Itoa(end-start))
			cpuTime, err := runVerified(command, b.Content.Data[start:end])
			totalTime.Add(int64(cpuTime))
			return err
		})
	}
	err := readers.Wait()
	return time.Duration(totalTime.Load()), err
}

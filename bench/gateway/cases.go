//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

// loadCase is one workload. Its figures describe the first group of clients, and totals cover all.
type loadCase struct {
	name   string
	groups []clientGroup
	warmUp time.Duration
	// link, if set, lies between the gateway and the nodes.
	link *rig.Link
	// countsRequests reports requests a second instead of Gbit/s.
	countsRequests bool
}

var (
	longLink    = &rig.Link{RoundTrip: 50 * time.Millisecond, BitsPerSecond: 10e9}
	gigabitLink = &rig.Link{RoundTrip: 50 * time.Millisecond, BitsPerSecond: 1e9}
	narrowLink  = &rig.Link{RoundTrip: 50 * time.Millisecond, BitsPerSecond: 100e6}
	oneScan     = clientGroup{Count: 1, Pattern: scanPattern}
)

func newMixedClients(count int, p pattern) []clientGroup {
	return []clientGroup{{Count: count, Pattern: p, MinRate: 128e3, MaxRate: 1e9}}
}

var cases = []loadCase{
	{name: "one", groups: []clientGroup{oneScan}, warmUp: time.Second},
	{name: "fast-200", groups: []clientGroup{{Count: 200, Pattern: uncachedPattern}}, warmUp: 2 * time.Second},
	{name: "fast-2000", groups: []clientGroup{{Count: 2000, Pattern: uncachedPattern}}, warmUp: 4 * time.Second},
	{name: "mixed-2000", groups: newMixedClients(2000, uncachedPattern), warmUp: 4 * time.Second},
	{name: "mixed-2000-shared", groups: newMixedClients(2000, streamPattern), warmUp: 4 * time.Second},
	{name: "mixed-2000-50ms", groups: newMixedClients(2000, uncachedPattern), warmUp: 4 * time.Second, link: longLink},
	{name: "mixed-2000-100mbit", groups: newMixedClients(2000, streamPattern), warmUp: 8 * time.Second, link: narrowLink},
	// The load generator may have 20,000 descriptors.
	{name: "overload-19000", groups: newMixedClients(19000, streamPattern), warmUp: 6 * time.Second},
	{name: "slow-2000", groups: []clientGroup{{Count: 2000, Pattern: streamPattern, MinRate: 128e3, MaxRate: 128e3}}, warmUp: 20 * time.Second},
	{name: "one-50ms", groups: []clientGroup{oneScan}, warmUp: 2 * time.Second, link: longLink},
	{name: "one-50ms-gigabit", groups: []clientGroup{oneScan}, warmUp: 2 * time.Second, link: gigabitLink},
	{name: "one-beside-slow-50ms", groups: []clientGroup{oneScan, {Count: 100, Pattern: streamPattern, MinRate: 1e6, MaxRate: 20e6}}, warmUp: 4 * time.Second, link: longLink},
	{name: "ranges", groups: []clientGroup{{Count: 64, Pattern: rangePattern}}, warmUp: time.Second, countsRequests: true},
	{name: "cached-small", groups: []clientGroup{{Count: 64, Pattern: smallPattern}}, warmUp: time.Second, countsRequests: true},
	{name: "cached-large", groups: []clientGroup{{Count: 10, Pattern: streamPattern, FileCount: 5}}, warmUp: time.Second},
}

// usage is what a server has consumed.
type usage struct {
	cpuTime time.Duration
	// udpBytes are those that the namespace has received, less TCP's payload. It includes all headers and ACKs.
	udpBytes float64
}

func (b *benchmark) runCase(current loadCase, v *rig.Variant) ([]rig.Figure, error) {
	if err := b.prepareVariant(v); err != nil {
		return nil, err
	}
	namespace := b.Namespaces.Near
	if current.link != nil {
		namespace = b.Namespaces.Far
		defer b.Namespaces.StartDelayLine(*current.link, b.nodeCores[0])()
	}
	s, err := b.startServer(v, rig.Host{Cores: b.testedCores, Namespace: namespace}, b.GatewayFlags)
	if err != nil {
		return nil, err
	}
	defer rig.StopProcess(s.process)
	plan := loadPlan{
		Address: s.address, ContentPath: b.Content.Path, LargeSize: largeFileSize,
		Groups: current.groups, WarmUp: current.warmUp, MeasuredTime: b.Duration,
	}
	for index := range b.Files {
		plan.LargeURLs = append(plan.LargeURLs, s.treeURL+formatLargeName(index))
	}
	for index := range smallFileCount {
		plan.SmallURLs = append(plan.SmallURLs, s.treeURL+formatSmallName(index))
	}
	reports, used, err := runLoad(rig.Host{Cores: b.clientCores, Namespace: namespace}, plan, s)
	if err != nil {
		return nil, err
	}
	return append(b.describeLoad(current, reports, used), rig.Figure{Unit: "MiB", Value: s.getPeakMebibytes()}), nil
}

func runLoad(host rig.Host, plan loadPlan, s *server) (reports []clientReport, used usage, _ error) {
	executable, executableErr := os.Executable()
	encodedPlan, encodeErr := json.Marshal(plan)
	process := host.Command(executable, "load")
	process.Stdin = bytes.NewReader(encodedPlan)
	pipe, err := process.StdoutPipe()
	if err := cmp.Or(executableErr, encodeErr, err); err != nil {
		return nil, used, err
	}
	if err := process.Start(); err != nil {
		return nil, used, err
	}
	output := bufio.NewReader(pipe)
	var samples [2]usage
	for index := range samples {
		_, _ = output.ReadString('\n') // Decode reports an early end.
		samples[index].cpuTime = rig.GetCPUTime(s.processIDs...)
		for _, device := range []string{"lo:", host.Namespace + ":"} {
			samples[index].udpBytes += readCounter(s.process.Process.Pid, "net/dev", device)
		}
	}
	err = errors.Join(json.NewDecoder(output).Decode(&reports), process.Wait())
	used = usage{cpuTime: samples[1].cpuTime - samples[0].cpuTime, udpBytes: samples[1].udpBytes - samples[0].udpBytes}
	for _, report := range reports {
		used.udpBytes -= float64(report.ByteCount)
	}
	return reports, used, err
}

func (b *benchmark) describeLoad(current loadCase, reports []clientReport, used usage) []rig.Figure {
	var first clientReport
	var totalBytes, starvedCount int
	for _, report := range reports {
		totalBytes += report.ByteCount
		first.FailedCount += report.FailedCount
		first.RefusedCount += report.RefusedCount
		if report.ByteCount == 0 {
			starvedCount++
		}
		if report.Group == 0 {
			first.ByteCount += report.ByteCount
			first.ServedCount += report.ServedCount
			first.ResponseSeconds = append(first.ResponseSeconds, report.ResponseSeconds...)
		}
	}
	seconds := b.Duration.Seconds()
	figures := []rig.Figure{{Unit: "Gbit/s", Value: float64(first.ByteCount) * 8e-9 / seconds}, rig.DescribeCost("s/GB", totalBytes, used.cpuTime)}
	if current.countsRequests {
		figures = []rig.Figure{{Unit: "requests/s", Value: float64(first.ServedCount) / seconds}, {Unit: "µs", Value: used.cpuTime.Seconds() * 1e6 / float64(first.ServedCount)}}
	}
	var slowResponse float32
	if slices.Sort(first.ResponseSeconds); len(first.ResponseSeconds) > 0 {
		slowResponse = first.ResponseSeconds[(len(first.ResponseSeconds)*99-1)/100]
	}
	return append(figures,
		rig.Figure{Unit: "cores", Value: used.cpuTime.Seconds() / seconds},
		rig.Figure{Unit: "fetched", Value: used.udpBytes / float64(totalBytes)},
		rig.Figure{Unit: "ms", Value: float64(slowResponse) * 1e3},
		rig.Figure{Unit: "starved", Value: float64(starvedCount)},
		rig.Figure{Unit: "refused", Value: float64(first.RefusedCount)},
		rig.Figure{Unit: "failed", Value: float64(first.FailedCount)})
}

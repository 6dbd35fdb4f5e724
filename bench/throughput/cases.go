//go:build linux

package main

import (
	"errors"
	"time"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

// benchmarkCase is a measurement of one process on coreCount cores.
type benchmarkCase struct {
	name      string
	measure   func(*benchmark, benchmarkCase, *rig.Variant) ([]rig.Figure, error)
	coreCount int
	path      path
	// protocols are the streams that run beside Lumen. Their sender is the process under test if isSender.
	protocols []string
	isSender  bool
}

// path is the network between the process under test and its peers. The zero value is loopback.
type path struct {
	// link, if it has a rate, is a delay line.
	link          rig.Link
	lacksOffloads bool
}

var (
	longPath      = path{link: rig.Link{RoundTrip: 50 * time.Millisecond, BitsPerSecond: 10e9}}
	lossyPath     = path{link: rig.Link{RoundTrip: 50 * time.Millisecond, BitsPerSecond: 10e9, Loss: 0.03}}
	gigabitPath   = path{link: rig.Link{RoundTrip: 50 * time.Millisecond, BitsPerSecond: 1e9}}
	segmentedPath = path{lacksOffloads: true}

	allProtocols = []string{protocolRoofline, protocolTLS, protocolQUIC}
	// The roofline has no loss recovery.
	reliableProtocols = []string{protocolTLS, protocolQUIC}
)

// cases ends with those that need a single node, because they stop the others.
var cases = []benchmarkCase{
	{name: "put", measure: (*benchmark).measurePut, coreCount: 4},
	{name: "get-1", measure: (*benchmark).measureGet, coreCount: 1},
	{name: "get-4", measure: (*benchmark).measureGet, coreCount: 4, protocols: []string{protocolFile}},
	{name: "cat-1", measure: (*benchmark).measureCat, coreCount: 1, protocols: allProtocols},
	{name: "cat-4", measure: (*benchmark).measureCat, coreCount: 4, protocols: reliableProtocols},
	{name: "get-4-segmented", measure: (*benchmark).measureGet, coreCount: 4, path: segmentedPath, protocols: allProtocols},
	{name: "get-4-50ms", measure: (*benchmark).measureGet, coreCount: 4, path: longPath, protocols: reliableProtocols},
	{name: "get-4-50ms-loss", measure: (*benchmark).measureGet, coreCount: 4, path: lossyPath, protocols: reliableProtocols},
	{name: "cat-4-50ms", measure: (*benchmark).measureCat, coreCount: 4, path: longPath},
	{name: "cat-4-50ms-loss", measure: (*benchmark).measureCat, coreCount: 4, path: lossyPath},
	{name: "get-4-50ms-gigabit", measure: (*benchmark).measureGet, coreCount: 4, path: gigabitPath},
	{name: "cat-4-50ms-gigabit", measure: (*benchmark).measureCat, coreCount: 4, path: gigabitPath},
	{name: "holder-1", measure: (*benchmark).measureHolder, coreCount: 1, protocols: allProtocols, isSender: true},
	{name: "holder-3", measure: (*benchmark).measureHolder, coreCount: 3},
	{name: "holder-3-segmented", measure: (*benchmark).measureHolder, coreCount: 3, path: segmentedPath},
	{name: "handshakes-1", measure: (*benchmark).measureHandshakes, coreCount: 1},
	{name: "handshakes-3", measure: (*benchmark).measureHandshakes, coreCount: 3},
}

func (p path) hasDelayLine() bool { return p.link.BitsPerSecond > 0 }

func (b *benchmark) runOnPath(p path, measure func() ([]rig.Figure, error)) (figures []rig.Figure, err error) {
	if p.hasDelayLine() {
		defer b.Namespaces.StartDelayLine(p.link, b.delayLineCore)()
	}
	if err = b.Namespaces.SetOffload(!p.lacksOffloads); err == nil {
		figures, err = measure()
	}
	return figures, errors.Join(err, b.Namespaces.SetOffload(true))
}

// getTestedHost returns where the process under test runs.
func (b *benchmark) getTestedHost(c benchmarkCase) rig.Host {
	host := b.getNearHost(b.testedCores[:c.coreCount])
	if c.path.hasDelayLine() {
		host.Namespace = b.Namespaces.Far
	}
	return host
}

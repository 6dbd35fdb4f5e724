//go:build linux

// Command throughput measures what one machine can move with Lumen, beside the roofline, TCP with TLS and quic-go.
package main

import (
	"strconv"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	// testedCoreCount cores are for the process under test, and the others for its peers.
	testedCoreCount = 4
	minCoreCount    = 8
)

type runCommand struct {
	rig.Options
	Size  int  `default:"2000000000" help:"Bytes in the file."`
	Peers bool `default:"true" negatable:"" help:"Also run the roofline, TCP with TLS, and quic-go."`
}

func main() {
	var commands struct {
		Run        runCommand        `cmd:"" default:"withargs" help:"Run the benchmarks on the allowed cores, as root."`
		Stream     streamCommand     `cmd:"" hidden:""`
		Handshakes handshakesCommand `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}

// benchmark is the state of a run.
type benchmark struct {
	*rig.Session
	// peerCores run the peers of the process under test, and this process.
	testedCores, peerCores rig.Cores
	delayLineCore          int
}

func (c *runCommand) Run() error {
	return c.RunSession(minCoreCount, c.Size, func(session *rig.Session) error {
		cores := session.Cores
		b := &benchmark{Session: session, testedCores: cores[:testedCoreCount], peerCores: cores[testedCoreCount:], delayLineCore: cores[len(cores)-1]}
		if err := b.peerCores.PinProcess(); err != nil {
			return err
		}
		for _, current := range cases {
			for run := 0; run < c.Runs && c.Cases.MatchString(current.name); run++ {
				if err := b.runCase(current, c.Peers); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// runCase measures each variant once, and then the protocols of the case if includesPeers is set.
func (b *benchmark) runCase(current benchmarkCase, includesPeers bool) error {
	record := func(variantName string, measure func() ([]rig.Figure, error)) error {
		return b.RecordRun(current.name, variantName, func() ([]rig.Figure, error) { return b.runOnPath(current.path, measure) })
	}
	for _, v := range b.Variants {
		if err := v.Prepare(b.getNearHost(b.peerCores), b.getNearHost(b.testedCores), b.Content.Path, strconv.Itoa(len(b.Content.Data))); err != nil {
			return err
		}
		if err := record(v.Name, func() ([]rig.Figure, error) { return current.measure(b, current, v) }); err != nil {
			return err
		}
	}
	for index := 0; includesPeers && index < len(current.protocols); index++ {
		protocol := current.protocols[index]
		if err := record(protocol, func() ([]rig.Figure, error) { return b.measureStream(current, protocol) }); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) getNearHost(cores rig.Cores) rig.Host {
	return rig.Host{Cores: cores, Namespace: b.Namespaces.Near}
}

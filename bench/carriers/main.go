//go:build linux

// Command carriers measures a new reader over UDP and over TCP, behind a lossy link to a network of real nodes.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

// settleTime lets the nodes test their listeners, and exchange their records.
const settleTime = 15 * time.Second

type options struct {
	Binary    string         `arg:"" type:"existingfile" help:"The lumen binary."`
	Released  string         `type:"existingfile" help:"A binary without carriers, for 40% of the nodes."`
	Nodes     int            `default:"120" help:"Number of nodes, at most 250."`
	Size      int            `default:"100000000" help:"Bytes in the file."`
	Rate      float64        `default:"50" help:"The reader's link in Mbit/s."`
	RoundTrip time.Duration  `default:"100ms" help:"Its round trip, and the length of its queue."`
	Loss      float64        `default:"0.03" help:"Its loss in each direction."`
	Cases     *regexp.Regexp `default:"." help:"Run the cases whose names match: udp, tcp-bbr, tcp-cubic."`
	Runs      int            `default:"3" help:"Runs of each case."`
	Serve     bool           `help:"Measure nothing: print shell variables for another reader, such as a browser, and wait for SIGTERM."`
}

// readerCase is a path of the reader.
type readerCase struct {
	name string
	// congestionControl is empty if the nodes choose, which gives BBR where the kernel allows it.
	congestionControl string
	blocksUDP         bool
}

var readerCases = []readerCase{{name: "udp"}, {name: "tcp-bbr", blocksUDP: true}, {name: "tcp-cubic", congestionControl: "cubic", blocksUDP: true}}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.runBenchmark())
}

func (o *options) runBenchmark() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	n := &network{directory: fmt.Sprintf("/dev/shm/lumen-carriers-%d", os.Getpid())}
	defer os.RemoveAll(n.directory)
	if err := exec.Command("install", "-d", "-o", unprivilegedID, n.directory).Run(); err != nil {
		return fmt.Errorf("create %s: %w", n.directory, err)
	}
	if n.cores, err = rig.GetAllowedCores(); err != nil {
		return err
	}
	if n.namespaces, err = rig.NewRoutedNamespaces(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.namespaces.Close()) }()
	defer n.stop()
	content, err := rig.OpenContent(filepath.Join(n.directory, "content"), o.Size)
	if err := errors.Join(err, n.start(o.Binary, o.Released, o.Nodes), readerCases[0].prepareLink(n.namespaces)); err != nil {
		return err
	}
	time.Sleep(settleTime)
	cid, err := n.runLumen(o.Binary, "writer", "put", content.Path)
	if err != nil {
		return err
	}
	link := rig.Link{RoundTrip: o.RoundTrip, QueueDelay: o.RoundTrip, Loss: o.Loss, BitsPerSecond: o.Rate * 1e6}
	defer n.namespaces.StartDelayLine(link, n.cores[len(n.cores)-1])()
	if o.Serve {
		fmt.Printf("NODE_NAMESPACE=%s\nREADER_NAMESPACE=%s\nLUMEN_NETWORK=%s\nCONTENT=%s\nCID=%s\n", n.namespaces.Near, n.namespaces.Far, n.getNetworkPath(), content.Path, cid)
		<-ctx.Done()
		return nil
	}
	var results rig.Results
	defer func() { err = errors.Join(err, results.Print(os.Stdout)) }()
	for range o.Runs {
		for _, c := range readerCases {
			if ctx.Err() != nil || !o.Cases.MatchString(c.name) {
				continue
			}
			figures, err := c.measureReader(n, o.Binary, cid, content)
			if err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			results.Add(c.name, "", figures...)
		}
	}
	return nil
}

func (c readerCase) prepareLink(namespaces *rig.Namespaces) error {
	rules := "iif lo accept; ct state new drop"
	if c.blocksUDP {
		rules += "; meta l4proto udp drop"
	}
	return errors.Join(applyRules(namespaces.Far, rules), namespaces.LockCongestionControl(c.congestionControl))
}

// countBytes returns what has been sent into the reader's link at either end, and between the nodes.
func countBytes(namespaces *rig.Namespaces) (linkBytes, nodeBytes int64, err error) {
	downBytes, downErr := rig.CountSentBytes(namespaces.Near, namespaces.Near)
	upBytes, upErr := rig.CountSentBytes(namespaces.Far, namespaces.Far)
	nodeBytes, nodeErr := rig.CountSentBytes(namespaces.Near, "lo")
	return downBytes + upBytes, nodeBytes, errors.Join(downErr, upErr, nodeErr)
}

// measureReader times a `get` that remembers nothing, from the start of its process, which includes the fallback.
func (c readerCase) measureReader(n *network, binary, cid string, content *rig.Content) ([]rig.Figure, error) {
	outputPath := filepath.Join(n.directory, "output")
	defer os.Remove(outputPath)
	defer os.RemoveAll(filepath.Join(n.directory, "reader"))
	linkBefore, nodesBefore, err := countBytes(n.namespaces)
	if err := errors.Join(err, c.prepareLink(n.namespaces)); err != nil {
		return nil, err
	}
	command, startTime := n.buildCommand(n.namespaces.Far, binary, "reader", "get", cid, "--output", outputPath), time.Now()
	if err := command.Run(); err != nil {
		return nil, err
	}
	duration, size := time.Since(startTime), float64(len(content.Data))
	linkAfter, nodesAfter, err := countBytes(n.namespaces)
	return []rig.Figure{
		{Unit: "Mbit/s", Value: size * 8e-6 / duration.Seconds()},
		{Unit: "link bytes per byte", Value: float64(linkAfter-linkBefore) / size},
		{Unit: "with all traffic between nodes", Value: float64(linkAfter-linkBefore+nodesAfter-nodesBefore) / size},
		{Unit: "CPU s", Value: rig.GetExitedCPUTime(command).Seconds()},
	}, errors.Join(err, content.VerifyFile(outputPath))
}

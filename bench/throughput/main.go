//go:build linux

// Command throughput measures what one machine can move with Lumen, beside the roofline, TCP with TLS and quic-go.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	// testedCoreCount cores are for the process under test, and the others for its peers.
	testedCoreCount = 4
	minCoreCount    = 8
	// nodeCount is the minimum that saves a chunk, so every node holds every chunk.
	nodeCount = 5
)

type runCommand struct {
	Binaries      []string       `arg:"" name:"binary" help:"lumen binaries, each as PATH or NAME=PATH."`
	Cases         *regexp.Regexp `default:"." help:"Run the cases whose names match."`
	Runs          int            `default:"3" help:"Runs of each case and binary."`
	Size          int            `default:"2000000000" help:"Bytes in the file."`
	Peers         bool           `default:"true" negatable:"" help:"Also run the roofline, TCP with TLS, and quic-go."`
	WorkDirectory string         `type:"path" placeholder:"DIR" help:"Keep the uploaded data here for later runs with the same binary names (default: a temporary directory in /dev/shm). It needs 7 times the size, and 1.2 times more for each binary."`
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
	directory  string
	content    *rig.Content
	namespaces *rig.Namespaces
	// peerCores run the peers of the process under test, and this process.
	testedCores, peerCores rig.Cores
	delayLineCore          int
}

// variant is one lumen binary and its network.
type variant struct {
	name   string
	devnet *rig.Devnet
	cid    string
}

func (c *runCommand) Run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cores, err := rig.GetAllowedCores()
	if err != nil || len(cores) < minCoreCount {
		return errors.Join(err, fmt.Errorf("%d cores are allowed, expected at least %d", len(cores), minCoreCount))
	}
	b := &benchmark{directory: c.WorkDirectory, testedCores: cores[:testedCoreCount], peerCores: cores[testedCoreCount:], delayLineCore: cores[len(cores)-1]}
	if b.directory == "" {
		b.directory = fmt.Sprintf("/dev/shm/lumen-throughput-%d", os.Getpid())
		defer os.RemoveAll(b.directory)
	}
	if err := errors.Join(b.peerCores.PinProcess(), os.MkdirAll(b.directory, 0o755)); err != nil {
		return err
	}
	if b.content, err = rig.OpenContent(filepath.Join(b.directory, "content"), c.Size); err != nil {
		return err
	}
	if b.namespaces, err = rig.NewNamespaces(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.namespaces.Close()) }()
	var variants []*variant
	for _, argument := range c.Binaries {
		v, err := b.newVariant(argument)
		if err != nil {
			return err
		}
		defer v.devnet.Stop()
		variants = append(variants, v)
	}
	var results rig.Results
	err = c.runCases(ctx, b, variants, &results)
	return errors.Join(err, results.Print(os.Stdout))
}

func (b *benchmark) newVariant(argument string) (*variant, error) {
	name, path, _ := strings.Cut(argument, "=")
	path, err := filepath.Abs(cmp.Or(path, name))
	directory := filepath.Join(b.directory, "devnet-"+strings.ReplaceAll(name, "/", "-"))
	return &variant{name: name, devnet: &rig.Devnet{Binary: path, Directory: directory}}, err
}

// runCases alternates the variants within each case.
func (c *runCommand) runCases(ctx context.Context, b *benchmark, variants []*variant, results *rig.Results) error {
	for _, current := range cases {
		if !c.Cases.MatchString(current.name) {
			continue
		}
		record := func(variantName string, measure func() ([]rig.Figure, error)) error {
			figures, err := b.runOnPath(current.path, measure)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return fmt.Errorf("case %s of %s: %w", current.name, variantName, err)
			}
			results.Add(current.name, variantName, figures...)
			return nil
		}
		for range c.Runs {
			for _, v := range variants {
				if err := b.prepareVariant(v); err != nil {
					return err
				}
				if err := record(v.name, func() ([]rig.Figure, error) { return current.measure(b, current, v) }); err != nil {
					return err
				}
			}
			for index := 0; c.Peers && index < len(current.protocols); index++ {
				protocol := current.protocols[index]
				if err := record(protocol, func() ([]rig.Figure, error) { return b.measureStream(current, protocol) }); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// prepareVariant starts the network of v and uploads the content, unless it has done so before.
func (b *benchmark) prepareVariant(v *variant) (err error) {
	if v.cid != "" {
		return nil
	}
	if err := v.devnet.Start(b.getNearHost(b.peerCores), nodeCount); err != nil {
		return err
	}
	v.cid, err = v.devnet.PutOnce(b.getNearHost(b.testedCores), b.content.Path, fmt.Sprint(len(b.content.Data)))
	return err
}

func (b *benchmark) getNearHost(cores rig.Cores) rig.Host {
	return rig.Host{Cores: cores, Namespace: b.namespaces.Near}
}

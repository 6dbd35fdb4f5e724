//go:build linux

// Command gateway measures `lumen gateway` under many clients, beside nginx.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	testedCoreCount = 4
	minCoreCount    = 10
	// nodeCount is the minimum that saves a chunk, so every node holds every chunk.
	nodeCount = 5

	largeFileSize                 = 20_000_000
	smallFileSize, smallFileCount = 4096, 2000
)

type runCommand struct {
	Binaries      []string       `arg:"" name:"binary" help:"lumen binaries, each as PATH or NAME=PATH."`
	Cases         *regexp.Regexp `default:"." help:"Run the cases whose names match."`
	Runs          int            `default:"3" help:"Runs of each case and binary."`
	Files         int            `default:"200" help:"Files of 20 MB."`
	Duration      time.Duration  `default:"5s" help:"Measured time of a run."`
	Nginx         bool           `default:"true" negatable:"" help:"Also run nginx, which serves the files from the page cache."`
	GatewayFlags  []string       `placeholder:"FLAG" help:"Flags for every gateway, such as --gateway-flags=--memory=64MiB."`
	WorkDirectory string         `type:"path" placeholder:"DIR" help:"Keep the uploaded data here for later runs with the same binary names (default: a temporary directory in /dev/shm). It needs 9 times the size of the files, and 1.3 times more for each binary."`
}

func main() {
	var commands struct {
		Run  runCommand  `cmd:"" default:"withargs" help:"Run the benchmarks on the allowed cores, as root."`
		Load loadCommand `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}

// benchmark is the state of a run.
type benchmark struct {
	*runCommand
	directory                           string
	content                             *rig.Content
	namespaces                          *rig.Namespaces
	testedCores, nodeCores, clientCores rig.Cores
}

func (c *runCommand) Run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cores, err := rig.GetAllowedCores()
	if err != nil || len(cores) < minCoreCount {
		return errors.Join(err, fmt.Errorf("%d cores are allowed, expected at least %d", len(cores), minCoreCount))
	}
	firstClientCore := len(cores) - (len(cores)-testedCoreCount)/3
	b := &benchmark{
		runCommand: c, directory: c.WorkDirectory,
		testedCores: cores[:testedCoreCount], nodeCores: cores[testedCoreCount:firstClientCore], clientCores: cores[firstClientCore:],
	}
	if b.directory == "" {
		b.directory = fmt.Sprintf("/dev/shm/lumen-gateway-%d", os.Getpid())
		defer os.RemoveAll(b.directory)
	}
	if err := errors.Join(b.clientCores.PinProcess(), b.createTree()); err != nil {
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
	if c.Nginx {
		variants = append(variants, &variant{name: "nginx"})
	}
	var results rig.Results
	err = b.runCases(ctx, variants, &results)
	return errors.Join(err, results.Print(os.Stdout))
}

// runCases alternates the variants within each case.
func (b *benchmark) runCases(ctx context.Context, variants []*variant, results *rig.Results) error {
	for _, current := range cases {
		for run := 0; run < b.Runs && b.Cases.MatchString(current.name); run++ {
			for _, v := range variants {
				if v.devnet == nil && current.link != nil {
					continue // nginx has no holders to be distant from.
				}
				if err := b.prepareVariant(v); err != nil {
					return err
				}
				figures, err := b.runCase(current, v)
				if err = errors.Join(err, ctx.Err()); err != nil {
					return fmt.Errorf("case %s of %s: %w", current.name, v.name, err)
				}
				results.Add(current.name, v.name, figures...)
			}
		}
	}
	return nil
}

func (b *benchmark) getTreePath() string {
	return filepath.Join(b.directory, fmt.Sprintf("tree-%d", b.Files))
}

func formatLargeName(index int) string { return fmt.Sprintf("/%04d.mp4", index) }
func formatSmallName(index int) string { return fmt.Sprintf("/small/%04d.png", index) }

func getSmallFile(content []byte, index int) []byte {
	return content[index*smallFileSize:][:smallFileSize]
}

// createTree writes the files, which are slices of the content, unless the last of them exists.
func (b *benchmark) createTree() (err error) {
	if err := os.MkdirAll(filepath.Dir(b.getTreePath()+formatSmallName(0)), 0o755); err != nil {
		return err
	}
	if b.content, err = rig.OpenContent(filepath.Join(b.directory, "content"), b.Files*largeFileSize); err != nil {
		return err
	}
	if _, err := os.Stat(b.getTreePath() + formatSmallName(smallFileCount-1)); err == nil {
		return nil
	}
	for index := 0; index < b.Files && err == nil; index++ {
		err = os.WriteFile(b.getTreePath()+formatLargeName(index), b.content.Data[index*largeFileSize:][:largeFileSize], 0o644)
	}
	for index := 0; index < smallFileCount && err == nil; index++ {
		err = os.WriteFile(b.getTreePath()+formatSmallName(index), getSmallFile(b.content.Data, index), 0o644)
	}
	return err
}

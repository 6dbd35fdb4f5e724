//go:build linux

// Command gateway measures `lumen gateway` under many clients, beside nginx.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	testedCoreCount = 4
	minCoreCount    = 10

	largeFileSize                 = 20_000_000
	smallFileSize, smallFileCount = 4096, 2000
)

type runCommand struct {
	rig.Options
	Files        int           `default:"200" help:"Files of 20 MB."`
	Duration     time.Duration `default:"5s" help:"Measured time of a run."`
	Nginx        bool          `default:"true" negatable:"" help:"Also run nginx, which serves the files from the page cache."`
	GatewayFlags []string      `placeholder:"FLAG" help:"Flags for every gateway, such as --gateway-flags=--memory=64MiB."`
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
	*rig.Session
	testedCores, nodeCores, clientCores rig.Cores
}

func (c *runCommand) Run() error {
	return c.RunSession(minCoreCount, c.Files*largeFileSize, func(session *rig.Session) error {
		cores := session.Cores
		firstClientCore := len(cores) - (len(cores)-testedCoreCount)/3
		b := &benchmark{
			runCommand: c, Session: session,
			testedCores: cores[:testedCoreCount], nodeCores: cores[testedCoreCount:firstClientCore], clientCores: cores[firstClientCore:],
		}
		if err := errors.Join(b.clientCores.PinProcess(), b.createTree()); err != nil {
			return err
		}
		if c.Nginx {
			b.Variants = append(b.Variants, &rig.Variant{Name: "nginx"}) // It has no devnet.
		}
		return b.runCases()
	})
}

// runCases alternates the variants within each case.
func (b *benchmark) runCases() error {
	for _, current := range cases {
		for run := 0; run < b.Runs && b.Cases.MatchString(current.name); run++ {
			for _, v := range b.Variants {
				if v.Devnet == nil && current.link != nil {
					continue // nginx has no holders to be distant from.
				}
				if err := b.RecordRun(current.name, v.Name, func() ([]rig.Figure, error) { return b.runCase(current, v) }); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (b *benchmark) getTreePath() string {
	return filepath.Join(b.Directory, fmt.Sprintf("tree-%d", b.Files))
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
	if _, err := os.Stat(b.getTreePath() + formatSmallName(smallFileCount-1)); err == nil {
		return nil
	}
	for index := 0; index < b.Files && err == nil; index++ {
		err = os.WriteFile(b.getTreePath()+formatLargeName(index), b.Content.Data[index*largeFileSize:][:largeFileSize], 0o644)
	}
	for index := 0; index < smallFileCount && err == nil; index++ {
		err = os.WriteFile(b.getTreePath()+formatSmallName(index), getSmallFile(b.Content.Data, index), 0o644)
	}
	return err
}

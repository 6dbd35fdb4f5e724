package main

import (
	"fmt"
	"os"

	"github.com/lumen-archive/lumen/internal/lab/scenario"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// expansionFlags turn a scenario into one trace.
type expansionFlags struct {
	Seed *uint64  `placeholder:"N" help:"Seed of the topology, the files and the arrivals (default 1)."`
	Set  []string `placeholder:"KEY=VALUE" sep:"none" help:"Override a field of the scenario, as in nodes.count=200. Repeatable."`
}

func (f expansionFlags) expandScenario(path string) (*trace.Trace, error) {
	loaded, err := scenario.Load(path, f.Set)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUsage, err)
	}
	seed := uint64(1)
	if f.Seed != nil {
		seed = *f.Seed
	}
	expanded, err := loaded.Expand(seed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUsage, err)
	}
	return expanded, nil
}

type traceCommand struct {
	Scenario  string         `arg:"" help:"Scenario file."`
	Expansion expansionFlags `embed:""`
}

func (c traceCommand) Run() error {
	expanded, err := c.Expansion.expandScenario(c.Scenario)
	if err != nil {
		return err
	}
	return expanded.Write(os.Stdout)
}

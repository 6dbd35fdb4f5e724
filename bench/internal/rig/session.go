//go:build linux

package rig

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
)

// NodeCount is the minimum that saves a chunk, so every node holds every chunk.
const NodeCount = 5

// Options are the arguments that the benchmarks have in common, for kong.
type Options struct {
	Binaries      []string       `arg:"" name:"binary" help:"lumen binaries, each as PATH or NAME=PATH."`
	Cases         *regexp.Regexp `default:"." help:"Run the cases whose names match."`
	Runs          int            `default:"3" help:"Runs of each case and binary."`
	WorkDirectory string         `type:"path" placeholder:"DIR" help:"Keep the uploaded data here for later runs with the same binary names (default: a temporary directory in /dev/shm). It needs up to 9 times the size of the content, and 1.3 times more for each binary."`
}

// Variant is one lumen binary and its network.
type Variant struct {
	Name   string
	Devnet *Devnet
	// CID is set by Prepare.
	CID string
}

// Prepare starts the network and uploads path, unless it has done so before. label identifies the content of path.
func (v *Variant) Prepare(nodeHost, writerHost Host, path, label string) (err error) {
	if v.CID != "" {
		return nil
	}
	if err := v.Devnet.Start(nodeHost, NodeCount); err != nil {
		return err
	}
	v.CID, err = v.Devnet.PutOnce(writerHost, path, label)
	return err
}

// Session is what a benchmark runs on.
type Session struct {
	// Cores are all that the process may use.
	Cores      Cores
	Directory  string
	Content    *Content
	Namespaces *Namespaces
	Variants   []*Variant

	// ctx ends at SIGINT or SIGTERM.
	ctx     context.Context
	results Results
}

// RunSession calls run with a session that has contentSize bytes of content, prints its results and removes what it has set up.
func (o Options) RunSession(minCoreCount, contentSize int, run func(*Session) error) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	s := &Session{ctx: ctx, Directory: o.WorkDirectory}
	if s.Cores, err = GetAllowedCores(); err != nil || len(s.Cores) < minCoreCount {
		return errors.Join(err, fmt.Errorf("%d cores are allowed, expected at least %d", len(s.Cores), minCoreCount))
	}
	if s.Directory == "" {
		s.Directory = fmt.Sprintf("/dev/shm/lumen-bench-%d", os.Getpid())
		defer os.RemoveAll(s.Directory)
	}
	if err := os.MkdirAll(s.Directory, 0o755); err != nil {
		return err
	}
	if s.Content, err = OpenContent(filepath.Join(s.Directory, "content"), contentSize); err != nil {
		return err
	}
	if s.Namespaces, err = NewNamespaces(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Namespaces.Close()) }()
	for _, argument := range o.Binaries {
		name, path, _ := strings.Cut(argument, "=")
		if path, err = filepath.Abs(cmp.Or(path, name)); err != nil {
			return err
		}
		devnet := &Devnet{Binary: path, Directory: filepath.Join(s.Directory, "devnet-"+strings.ReplaceAll(name, "/", "-"))}
		defer devnet.Stop()
		s.Variants = append(s.Variants, &Variant{Name: name, Devnet: devnet})
	}
	err = run(s)
	return errors.Join(err, s.results.Print(os.Stdout))
}

// RecordRun adds the figures of measure to the results, unless it fails or the session has been interrupted.
func (s *Session) RecordRun(caseName, variantName string, measure func() ([]Figure, error)) error {
	figures, err := measure()
	if err = errors.Join(err, s.ctx.Err()); err != nil {
		return fmt.Errorf("case %s of %s: %w", caseName, variantName, err)
	}
	s.results.Add(caseName, variantName, figures...)
	return nil
}

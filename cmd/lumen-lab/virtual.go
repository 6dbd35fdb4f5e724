package main

import (
	"flag"
	"os"
	"testing"
	"testing/synctest"
)

// exitAfterVirtualRun calls run on a virtual clock, and exits with its status. Only a test can start
// such a clock, so the process becomes a test binary with one test.
func exitAfterVirtualRun(run func() error) {
	testing.Init()
	_ = flag.CommandLine.Parse(nil) // There are no arguments to refuse.
	matchAll := func(string, string) (bool, error) { return true, nil }
	testing.Main(matchAll, []testing.InternalTest{{Name: "Virtual", F: func(t *testing.T) {
		synctest.Test(t, func(*testing.T) { os.Exit(reportError(run())) })
	}}}, nil, nil)
}

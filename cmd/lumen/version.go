package main

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/lumen-archive/lumen"
)

// version is set by release builds with -ldflags "-X main.version=VERSION".
var version string

type versionCommand struct{}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(version, info.Main.Version)
	}
	return cmp.Or(version, "unknown")
}

func (versionCommand) Run(c *console) error {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	return c.printResult(
		map[string]any{"version": getVersion(), "protocol_version": lumen.LatestProtocolVersion, "go": runtime.Version(), "platform": platform},
		"lumen %s, protocol version %d, %s %s\n", getVersion(), lumen.LatestProtocolVersion, runtime.Version(), platform)
}

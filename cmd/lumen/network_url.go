package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/networkfile"
)

// errNetworkURLIsReadOnly refuses a command that edits the network file.
var errNetworkURLIsReadOnly = newUsageError("--network is a URL, but this command changes the network file: name a local file")

func (f *networkFlag) getNetworkFlag() *networkFlag { return f }

// fetchNetworkURL fetches the network of a command whose --network is a URL. A node keeps the copy in --state-dir,
// and any other command in --peer-dir.
func fetchNetworkURL(ctx context.Context, c *console, command *kong.Context) (err error) {
	owner, hasFlag := command.Selected().Target.Addr().Interface().(interface{ getNetworkFlag() *networkFlag })
	if !hasFlag || !networkfile.IsURL(owner.getNetworkFlag().NetworkPath) {
		return nil
	}
	options := lumen.FetchNetworkOptions{
		CopyDirectory: getDefaultPaths()["default_peer_dir"],
		OnWarning:     func(err error) { c.printNote("Warning: %v", err) },
	}
	if isService(command) {
		options.OnWarning = func(err error) { c.newLogger("warn").Warn(err.Error()) }
	}
	for _, flag := range command.Flags() {
		if flag.Name == "state-dir" || flag.Name == "peer-dir" {
			options.CopyDirectory = flag.Target.String()
		}
	}
	f := owner.getNetworkFlag()
	f.fetched, err = lumen.FetchNetwork(ctx, f.NetworkPath, options)
	return err
}

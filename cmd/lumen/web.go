package main

import (
	"context"
	"errors"
	"io/fs"

	"github.com/lumen-archive/lumen"
)

type webCommand struct {
	Output string `short:"o" required:"" type:"path" placeholder:"DIR" help:"Directory for the static files. An earlier client in it is replaced."`
	networkFlag
	dataDirectoryFlag
}

func (cmd *webCommand) Run(ctx context.Context, c *console) error {
	network, err := cmd.loadNetwork()
	if errors.Is(err, fs.ErrNotExist) && cmd.NetworkPath == getDefaultPaths()["default_network"] {
		if connection, connectErr := lumen.ConnectNode(ctx, cmd.DataDirectory); connectErr == nil {
			network, err = connection.Network(), nil
		}
	}
	if err != nil {
		return err
	}
	files, err := lumen.WriteWebClient(ctx, network, cmd.Output)
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"directory": cmd.Output, "files": files},
		"Wrote the browser client to %s. Serve it over HTTPS, or on localhost.\n", quoteName(cmd.Output))
}

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
)

const nodeKeyFileName = node.KeyFileName

type idCommand struct {
	dataDirectoryFlag
	stateFlags
	Advertise string `placeholder:"HOST:PORT" help:"The node's public address. Prints KEY@HOST:PORT, for lumen network add-peer."`
}

func (cmd *idCommand) Run(c *console, settings *settings) error {
	if settings.isPackaged {
		// A key that this user created would be unreadable for the service.
		if _, err := identity.LoadKeyPair(filepath.Join(cmd.DataDirectory, nodeKeyFileName)); err != nil {
			return fmt.Errorf("%w (for the service's key, run `sudo -u lumen lumen id --config %s`; for another node's, pass --data-dir)", err, settings.path)
		}
	}
	if err := cmd.checkDataDirectory(cmd.DataDirectory); err != nil {
		return err
	}
	key, err := loadOrCreateNodeKey(cmd.DataDirectory)
	if err != nil {
		return err
	}
	output := map[string]string{"id": key.ID().String(), "public_key": key.String()}
	if cmd.Advertise == "" {
		return c.printResult(output, "ID          %s\nPublic key  %s\n", key.ID(), key)
	}
	peer, err := lumen.ParseBootstrapPeer(key.String() + "@" + cmd.Advertise)
	if err != nil {
		return newUsageError("--advertise: %w", err)
	}
	output["bootstrap_peer"] = peer.String()
	return c.printResult(output, "%s\n", peer)
}

func loadOrCreateNodeKey(dataDirectory string) (identity.PublicKey, error) {
	path := filepath.Join(dataDirectory, nodeKeyFileName)
	key, err := identity.LoadKeyPair(path)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = node.CreateKey(dataDirectory)
	}
	if err != nil {
		return identity.PublicKey{}, err
	}
	return key.Public(), nil
}

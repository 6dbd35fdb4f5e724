package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// The files of `network create`.
const (
	networkFileName   = "network.toml"
	rootKeyFileName   = "root.key"
	publisherFileName = "publisher.key"
	// The first `network add-peer` deletes the founding key.
	foundingKeyFileName = "founding.key"
)

type networkCommand struct {
	Create     createNetworkCommand `cmd:"" help:"Write network.toml, root.key, publisher.key and founding.key."`
	AddPeer    addPeerCommand       `cmd:"" help:"Add bootstrap peers to the network file. In a new network, the first one becomes the founder."`
	RemovePeer removePeerCommand    `cmd:"" help:"Remove bootstrap peers from the network file."`
	Repair     repairNetworkCommand `cmd:"" help:"Restore uploads and not-found after an upgrade, or after too many voters are lost."`
	Health     networkHealthCommand `cmd:"" help:"Estimate the nodes, space and replicas of the whole network from a sample."`
	Show       showNetworkCommand   `cmd:"" help:"Validate the network file and print its contents."`
}

type createNetworkCommand struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory for the files."`
	Open      bool   `help:"Let anyone upload, without a publisher key. This cannot be changed later."`
}

func (cmd *createNetworkCommand) Run(c *console) error {
	network, err := createNetwork(cmd.Directory, cmd.Open)
	if err != nil {
		return err
	}
	publisher, err := lumen.LoadPublisher(filepath.Join(cmd.Directory, publisherFileName))
	if err != nil {
		return err
	}
	output, text, err := describeNetwork(network)
	if err != nil {
		return err
	}
	output.PublisherKey = publisher.Public().String()
	c.printNote("Wrote %s, %s, %s and %s to %s. Move %[2]s offline, with the publisher's public key below, by which it can be revoked.\n"+
		"Next, run `lumen id --advertise HOST:PORT` on each of the first nodes, and pass the results to `lumen network add-peer`.",
		networkFileName, rootKeyFileName, publisherFileName, foundingKeyFileName, cmd.Directory)
	return c.printResult(output, "%sPublisher  %s\n", text, output.PublisherKey)
}

// createNetwork writes the network file last, so that its presence means that the keys exist.
func createNetwork(directory string, isOpen bool) (*lumen.Network, error) {
	for _, name := range []string{networkFileName, rootKeyFileName, publisherFileName, foundingKeyFileName} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return nil, fmt.Errorf("%s: %w, and a network's files are never replaced", filepath.Join(directory, name), fs.ErrExist)
		}
	}
	network, root := lumen.CreateNetwork(isOpen)
	publisher, err := lumen.IssuePublisher(network, root, "default")
	foundingKey, foundingErr := identity.IssueFoundingKey(network, root)
	if err = errors.Join(err, foundingErr, os.MkdirAll(directory, 0o755)); err != nil {
		return nil, err
	}
	err = errors.Join(root.Save(filepath.Join(directory, rootKeyFileName)), publisher.Save(filepath.Join(directory, publisherFileName)),
		foundingKey.Save(filepath.Join(directory, foundingKeyFileName)))
	if err != nil {
		return nil, err
	}
	return network, network.Save(filepath.Join(directory, networkFileName))
}

type addPeerCommand struct {
	Peers []string `arg:"" name:"peer" help:"KEY@HOST:PORT, as lumen id prints it."`
	networkFlag
}

func (cmd *addPeerCommand) Run(c *console) error {
	var usedKeyPath string
	network, err := cmd.editNetwork(func(network *lumen.Network) (err error) {
		isFirstPeer := len(network.Bootstrap) == 0
		for _, text := range cmd.Peers {
			peer, err := lumen.ParseBootstrapPeer(text)
			if err != nil {
				return newUsageError("%w", err)
			}
			if !slices.Contains(network.Bootstrap, peer) {
				network.Bootstrap = append(network.Bootstrap, peer)
			}
		}
		if isFirstPeer {
			usedKeyPath, err = nameFounder(network, filepath.Join(filepath.Dir(cmd.NetworkPath), foundingKeyFileName))
		}
		return err
	})
	if err != nil {
		return err
	}
	if usedKeyPath != "" {
		if err := disk.RemoveIfExists(disk.OS, usedKeyPath); err != nil {
			return err
		}
		c.printNote("%s is the founder: start it with --founder and this network file.", network.Bootstrap[0])
	}
	return printNetwork(c, network)
}

// nameFounder signs the first bootstrap peer with the founding key at keyPath, and returns that path. It
// returns "" if the network has a founder, or if there is no such key.
func nameFounder(network *lumen.Network, keyPath string) (usedKeyPath string, err error) {
	key, err := identity.LoadFoundingKey(keyPath)
	if _, isNamed := network.GetFounder(); isNamed || errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return keyPath, network.NameFounder(key, network.Bootstrap[0].Key)
}

type removePeerCommand struct {
	Peers []string `arg:"" name:"peer" help:"KEY, HOST:PORT or KEY@HOST:PORT."`
	networkFlag
}

func (cmd *removePeerCommand) Run(c *console) error {
	network, err := cmd.editNetwork(func(network *lumen.Network) error {
		for _, text := range cmd.Peers {
			remaining := slices.DeleteFunc(network.Bootstrap, func(peer lumen.BootstrapPeer) bool {
				return slices.Contains([]string{peer.String(), peer.Key.String(), peer.Address}, strings.ToLower(text))
			})
			if len(remaining) == len(network.Bootstrap) {
				return newUsageError("%q is not a bootstrap peer", text)
			}
			network.Bootstrap = remaining
		}
		return nil
	})
	if err != nil {
		return err
	}
	return printNetwork(c, network)
}

// editNetwork loads, changes and saves the network file under its lock.
func (f networkFlag) editNetwork(edit func(*lumen.Network) error) (*lumen.Network, error) {
	if f.fetched != nil {
		return nil, errNetworkURLIsReadOnly
	}
	network, err := f.loadNetwork() // A wrong path gets its usual error, not the lock's.
	if err != nil {
		return nil, err
	}
	err = identity.EditNetworkFile(f.NetworkPath, func() (*lumen.Network, error) {
		if network, err = f.loadNetwork(); err != nil {
			return nil, err
		}
		return network, edit(network)
	})
	return network, err
}

type showNetworkCommand struct{ networkFlag }

func (cmd *showNetworkCommand) Run(c *console) error {
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	return printNetwork(c, network)
}

type networkOutput struct {
	ID        string   `json:"id"`
	RootKey   string   `json:"root_key"`
	Open      bool     `json:"open"`
	Bootstrap []string `json:"bootstrap"`
	Revoked   []string `json:"revoked"`
	Cutoffs   []string `json:"cutoffs,omitempty"`
	// PublisherKey is the public key of the first publisher, which only `network create` knows.
	PublisherKey string `json:"publisher_public_key,omitempty"`
	// ParityError is set only by `publisher announce`.
	ParityError string `json:"parity_error,omitempty"`
}

func printNetwork(c *console, network *lumen.Network) error {
	output, text, err := describeNetwork(network)
	if err != nil {
		return err
	}
	return c.printResult(output, "%s", text)
}

func describeNetwork(network *lumen.Network) (networkOutput, string, error) {
	revocations, err := network.ParseRevocations(network.Revocations)
	if err != nil {
		return networkOutput{}, "", err
	}
	output := networkOutput{
		ID: hex.EncodeToString(network.ID[:]), RootKey: network.RootKey.String(), Open: network.Open,
		Bootstrap: []string{}, Revoked: []string{},
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Network    %s\nRoot key   %s\nOpen       %t\n", output.ID, output.RootKey, output.Open)
	for _, peer := range network.Bootstrap {
		output.Bootstrap = append(output.Bootstrap, peer.String())
		fmt.Fprintf(&text, "Bootstrap  %s\n", peer)
	}
	for _, key := range revocations.Keys {
		if identity.IsCutoff(key) {
			output.Cutoffs = append(output.Cutoffs, key.String())
			fmt.Fprintf(&text, "Cutoff     %s\n", key)
			continue
		}
		output.Revoked = append(output.Revoked, key.String())
		fmt.Fprintf(&text, "Revoked    %s\n", key)
	}
	return output, text.String(), nil
}

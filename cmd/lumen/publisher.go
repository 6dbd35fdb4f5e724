package main

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
)

type publisherCommand struct {
	Issue    issueCommand    `cmd:"" help:"Create a publisher key, certified by the root key. Works offline."`
	Revoke   revokeCommand   `cmd:"" help:"Add publishers to the network file's signed revocation list. Works offline."`
	Announce announceCommand `cmd:"" help:"Send the network file's revocation list to the running nodes."`
}

type rootFlags struct {
	networkFlag
	RootKey string `required:"" type:"path" placeholder:"FILE" help:"The network's root key."`
}

func (f rootFlags) load() (*lumen.Network, lumen.RootKey, error) {
	network, err := f.loadNetwork()
	if err != nil {
		return nil, lumen.RootKey{}, err
	}
	root, err := lumen.LoadRootKey(f.RootKey)
	return network, root, err
}

type issueCommand struct {
	Name      string `arg:"" help:"The publisher's name."`
	Output    string `short:"o" required:"" type:"path" placeholder:"FILE" help:"Key file to create."`
	Moderator bool   `help:"The key may also take content down, and undo takedowns."`
	// Quota is no setting, because a node's has the same name.
	Quota *byteSize `nosetting:"" placeholder:"SIZE" help:"Refuse the key's uploads once it has stored this much, parity included."`
	rootFlags
}

func (cmd *issueCommand) Run(c *console) error {
	// A certificate cannot be changed, and this key could never publish a name.
	if err := catalog.CheckName(cmd.Name, "name"); err != nil {
		return err
	}
	network, root, err := cmd.load()
	if err != nil {
		return err
	}
	grant := lumen.Grant{Name: cmd.Name, IsModerator: cmd.Moderator}
	if cmd.Quota != nil {
		if grant.Quota = int64(*cmd.Quota); grant.Quota == 0 {
			return newUsageError("--quota is 0, which would allow no upload; omit it for a key without a limit")
		}
	}
	publisher, err := lumen.IssueKey(network, root, grant)
	if err != nil {
		return err
	}
	if err := publisher.Save(cmd.Output); err != nil {
		return err
	}
	recordIssuedName(c, publisher, cmd.RootKey, cmd.Output)
	c.printNote("Wrote %s. Keep this public key, by which the publisher is revoked:", cmd.Output)
	result := map[string]any{"name": cmd.Name, "public_key": publisher.Public().String(), "output": cmd.Output}
	if grant.Quota > 0 {
		result["quota"] = grant.Quota
	}
	return c.printResult(result, "%s\n", publisher.Public())
}

type revokeCommand struct {
	Publishers []string `arg:"" name:"publisher" help:"A publisher's public key or key file, or a cutoff that lumen printed."`
	LastValid  []string `sep:"\n" placeholder:"NAME=EDITION" help:"Void the key's later editions of NAME, or with 0 all of them. Repeatable."`
	VoidAll    bool     `help:"Void all catalog entries of the key."`
	rootFlags
}

func (cmd *revokeCommand) Run(c *console) error {
	_, root, err := cmd.load()
	if err != nil {
		return err
	}
	var keys []identity.PublicKey
	for _, argument := range cmd.Publishers {
		key, keyErr := identity.ParseRevocationElement(argument)
		if identity.IsCutoff(key) {
			keys = append(keys, key)
			continue
		}
		if keyErr != nil {
			publisher, err := lumen.LoadPublisher(argument)
			if err != nil {
				return newUsageError("%q is neither a public key (%w) nor a key file (%w)", argument, keyErr, err)
			}
			key = publisher.Public()
		}
		cutoffs, err := cmd.buildCutoffs(key)
		if err != nil {
			return err
		}
		keys = append(append(keys, key), cutoffs...)
	}
	network, err := cmd.editNetwork(func(network *lumen.Network) error { return network.Revoke(root, keys...) })
	if err != nil {
		return err
	}
	c.printNote("Updated %s. Nodes learn of it when you run `lumen publisher announce` with this file.", cmd.NetworkPath)
	return printNetwork(c, network)
}

func (cmd *revokeCommand) buildCutoffs(key identity.PublicKey) (cutoffs []identity.PublicKey, err error) {
	if cmd.VoidAll && len(cmd.LastValid) > 0 {
		return nil, newUsageError("--void-all leaves no valid entry, so it cannot be combined with --last-valid")
	}
	if cmd.VoidAll {
		cutoffs = append(cutoffs, lumen.NewCutoff(key, "", 0))
	}
	for _, text := range cmd.LastValid {
		index := strings.LastIndex(text, "=")
		edition, err := strconv.ParseUint(strings.TrimSpace(text[index+1:]), 10, 64)
		if index < 0 || err != nil {
			return nil, newUsageError("--last-valid %q is not NAME=EDITION, such as letters=2", text)
		}
		_, name := path.Split(text[:index]) // The key implies PUBLISHER.
		if err := catalog.CheckName("publisher", name); err != nil {
			return nil, fmt.Errorf("--last-valid: %w", err)
		}
		cutoffs = append(cutoffs, lumen.NewCutoff(key, name, edition))
	}
	return cutoffs, nil
}

type announceCommand struct {
	PublisherKey string `type:"path" default:"${default_publisher_key}" placeholder:"FILE" help:"Publisher key for the parity of files whose moderator is revoked (default: ${default})."`
	clientFlags
}

func (cmd *announceCommand) Run(ctx context.Context, c *console) error {
	client, network, err := cmd.connect(ctx, c, 0, 0)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.PublishRevocations(ctx, network); err != nil {
		return fmt.Errorf("announce revocations: %w", err)
	}
	output, text, err := describeNetwork(network)
	if err != nil {
		return err
	}
	// The key is loaded last, so that an invalid one prevents no revocation.
	publisher, err := publisherKeyFlag{PublisherKey: cmd.PublisherKey}.loadPublisher()
	if parityErr := client.ReplaceParityAfterRevocation(ctx, publisher); parityErr != nil {
		output.ParityError = cmp.Or(err, parityErr).Error()
		c.printNote("The revocations are in force. If a revoked key was a moderator's, files can lack parity: %s. "+
			"Then run `lumen catalog check --repair` with a publisher key.", output.ParityError)
	}
	return c.printResult(output, "%sThe revocations of this file are in force.\n", text)
}

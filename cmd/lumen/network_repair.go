package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"github.com/lumen-archive/lumen"
)

type repairNetworkCommand struct {
	networkFlag
	PublisherKey string `type:"path" default:"${default_publisher_key}" placeholder:"FILE" help:"Publisher key (default: ${default})."`
	All          bool   `help:"Add missing marks to the healthy shards too, as is needed after an upload with a release that has no voters."`
	Shards       []int  `placeholder:"N,..." help:"Repair only these shards, of 0 to 15, so that several machines can divide the work."`
	Yes          bool   `help:"Confirm that the voters that do not answer are stopped, and not merely cut off. Without it, only a terminal asks."`
}

func (cmd *repairNetworkCommand) Run(ctx context.Context, c *console) error {
	for _, shard := range cmd.Shards {
		if shard < 0 || shard >= lumen.ShardCount {
			return newUsageError("--shards has %d, expected numbers from 0 to %d", shard, lumen.ShardCount-1)
		}
	}
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	publisher, err := lumen.LoadPublisher(cmd.PublisherKey)
	if err != nil {
		return fmt.Errorf("%w (a repair needs a publisher's key; name it with --publisher-key)", err)
	}
	client, err := lumen.NewClient(network, lumen.ClientOptions{})
	if err != nil {
		return err
	}
	defer client.Close()

	hasStarted := false
	confirm := func(plan lumen.NetworkRepairReport) error {
		err := cmd.confirmPlan(ctx, c, plan)
		hasStarted = err == nil
		return err
	}
	assumesStopped := cmd.Yes || cmd.isInteractive()
	report, err := client.RepairNetwork(ctx, lumen.NetworkRepairOptions{
		Publisher: publisher, All: cmd.All, Shards: cmd.Shards, AssumeStopped: assumesStopped, Confirm: confirm,
	})
	if errors.Is(err, lumen.ErrVotersMayBeRunning) {
		err = fmt.Errorf("%w. Reconnect them, use a host with both IPv4 and IPv6, or make sure that they are stopped and repeat the repair with --yes", err)
	}
	switch {
	case err != nil && hasStarted:
		return fmt.Errorf("%w (the repair is unfinished, and uploads may be refused until it is run again)", err)
	case err != nil:
		return err
	case len(report.Shards)+len(report.IncompleteShards) == 0:
		return c.printResult(report, "All %d shards are healthy. Nothing was changed.\n", cmd.countShards())
	case len(report.IncompleteShards) > 0:
		c.printNote("%d shards are not repaired, and absent keys still time out in them, because marks may exist only on voters that did not answer. "+
			"Start or reconnect those, or make sure that they are stopped and repeat the repair with --yes.", len(report.IncompleteShards))
	}
	return c.printResult(report, "Repaired %d of %d shards, with the marks of %d chunks.\n", len(report.Shards), cmd.countShards(), report.MarkCount)
}

// countShards returns the number of shards that the command examines.
func (cmd *repairNetworkCommand) countShards() int {
	return cmp.Or(len(slices.Compact(slices.Sorted(slices.Values(cmd.Shards)))), lumen.ShardCount)
}

func (cmd *repairNetworkCommand) isInteractive() bool {
	return !cmd.Yes && term.IsTerminal(int(os.Stdin.Fd()))
}

func (cmd *repairNetworkCommand) confirmPlan(ctx context.Context, c *console, plan lumen.NetworkRepairReport) error {
	c.printNote("%d of %d shards need a repair. %d directly reachable nodes answered, and %d of them can vote.",
		len(plan.Shards), cmd.countShards(), plan.NodeCount, plan.UpgradedNodeCount)
	var warning string
	switch {
	case len(plan.UnresponsiveVoters) > 0:
		warning = fmt.Sprintf("These %d voters did not answer, and will be replaced:\n  %s", len(plan.UnresponsiveVoters), strings.Join(plan.UnresponsiveVoters, "\n  "))
	case len(plan.IncompleteShards) > 0:
		warning = "Voters of an earlier list may be missing, and have marks that no other node has."
	case !plan.MayBePartitioned:
		return nil
	}
	if plan.MayBePartitioned {
		warning = strings.TrimSpace("The voters lack marks, so these are rebuilt from the nodes that answered. Compare their number with the size of the network: " +
			"chunks on other nodes get no marks. " + warning)
	}
	if !cmd.isInteractive() {
		c.printNote("%s", warning)
		return nil
	}
	if !c.askConfirmation(ctx, warning+"\nIf they are running but cut off, saved chunks may be denied. Are they stopped?") {
		return errors.New("the repair was not confirmed, and nothing was changed")
	}
	return nil
}

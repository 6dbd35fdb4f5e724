package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/lumen-archive/lumen"
)

type repairNetworkCommand struct {
	networkFlag
	PublisherKey string `type:"path" default:"${default_publisher_key}" placeholder:"FILE" help:"Publisher key (default: ${default})."`
	All          bool   `help:"Repair the healthy shards too, as is needed after an upload with a release that has no voters."`
	Yes          bool   `help:"Do not ask, in a terminal, whether the voters that do not answer are stopped."`
}

func (cmd *repairNetworkCommand) Run(ctx context.Context, c *console) error {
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
	report, err := client.RepairNetwork(ctx, lumen.NetworkRepairOptions{Publisher: publisher, All: cmd.All, Confirm: confirm})
	switch {
	case err != nil && hasStarted:
		return fmt.Errorf("%w (the repair is unfinished, and uploads may be refused until it is run again)", err)
	case err != nil:
		return err
	case len(report.Shards) == 0:
		return c.printResult(report, "All %d shards are healthy. Nothing was changed.\n", lumen.ShardCount)
	}
	return c.printResult(report, "Repaired %d of %d shards, with the marks of %d chunks.\n", len(report.Shards), lumen.ShardCount, report.MarkCount)
}

func (cmd *repairNetworkCommand) confirmPlan(ctx context.Context, c *console, plan lumen.NetworkRepairReport) error {
	c.printNote("%d of %d shards need a repair. %d directly reachable nodes answered, and %d of them can vote.",
		len(plan.Shards), lumen.ShardCount, plan.NodeCount, plan.UpgradedNodeCount)
	if len(plan.UnresponsiveVoters) == 0 {
		return nil
	}
	warning := fmt.Sprintf("These %d voters did not answer, and will be replaced. If they are running but cut off, they may deny saved chunks.\n  %s",
		len(plan.UnresponsiveVoters), strings.Join(plan.UnresponsiveVoters, "\n  "))
	if cmd.Yes || !term.IsTerminal(int(os.Stdin.Fd())) {
		c.printNote("%s", warning)
		return nil
	}
	if !c.askConfirmation(ctx, warning+"\nAre they stopped?") {
		return errors.New("the repair was not confirmed, and nothing was changed")
	}
	return nil
}

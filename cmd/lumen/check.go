package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/lumen-archive/lumen"
)

type checkCommand struct {
	CID    lumen.CID `arg:"" name:"cid" help:"The CID that put printed."`
	Repair bool      `help:"Have the holders copy each chunk that has fewer than 5 live replicas, or has them on too few hosts."`
	fetchFlags
}

type healthOutput struct {
	Key          string         `json:"key"`
	LiveReplicas int            `json:"live_replicas"`
	Holders      []lumen.Holder `json:"holders"`
	Concentrated bool           `json:"concentrated"`
	Repaired     bool           `json:"repaired"`
	Error        string         `json:"error,omitempty"`
}

func (cmd *checkCommand) Run(ctx context.Context, c *console) error {
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	printChunk := func(health lumen.ChunkHealth) error {
		if !health.IsShort() && !health.IsConcentrated && !health.IsRepaired {
			return nil
		}
		return c.printResult(nil, "%s\n", describeHealth(health))
	}
	if c.isJSON {
		list, err := c.startList(map[string]any{"cid": cmd.CID}, "chunks")
		if err != nil {
			return err
		}
		printChunk = func(health lumen.ChunkHealth) error { return list.add(newHealthOutput(health)) }
	}
	var printErr error
	result, err := client.Check(ctx, cmd.CID, lumen.CheckOptions{Repair: cmd.Repair, OnChunk: func(health lumen.ChunkHealth) {
		printErr = cmp.Or(printErr, printChunk(health))
	}})
	if err := cmp.Or(err, printErr); err != nil {
		return err
	}
	if result.ShortCount+result.ConcentratedCount == 0 {
		return c.printResult(result, "All %d chunks have at least %d live replicas.\n", result.ChunkCount, result.MinLiveReplicas)
	}
	c.errorFields = result
	return fmt.Errorf("%w: %s", errUnderReplicated, cmd.describeFaults(result))
}

func (cmd *checkCommand) describeFaults(result lumen.CheckResult) string {
	var faults []string
	if result.ShortCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of %d chunks have fewer than %d live replicas, and %d have none",
			result.ShortCount, result.ChunkCount, lumen.ReplicaCount, result.UnavailableCount))
	}
	if result.ConcentratedCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of %d chunks have their replicas on too few hosts or subnets", result.ConcentratedCount, result.ChunkCount))
	}
	if !cmd.Repair && result.ShortCount+result.ConcentratedCount > result.UnavailableCount {
		faults = append(faults, "--repair makes further copies")
	}
	return strings.Join(faults, "; ")
}

func newHealthOutput(health lumen.ChunkHealth) healthOutput {
	output := healthOutput{
		Key: health.Key.String(), LiveReplicas: health.LiveReplicas, Holders: append([]lumen.Holder{}, health.Holders...),
		Concentrated: health.IsConcentrated, Repaired: health.IsRepaired,
	}
	if health.Err != nil {
		output.Error = health.Err.Error()
	}
	return output
}

func describeHealth(health lumen.ChunkHealth) string {
	parts := []string{fmt.Sprintf("%s: %d live replicas", health.Key, health.LiveReplicas)}
	if health.IsRepaired {
		return parts[0] + " after repair"
	}
	if health.IsConcentrated {
		parts[0] += " on too few hosts or subnets"
	}
	for _, holder := range health.Holders {
		if holder.Status != "verified" {
			parts = append(parts, fmt.Sprintf("%.16s is %s", holder.NodeID, holder.Status))
		}
	}
	if health.Err != nil {
		parts = append(parts, health.Err.Error())
	}
	return strings.Join(parts, "; ")
}

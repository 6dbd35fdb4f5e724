package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
)

// ontoFlag is the value of --onto.
type ontoFlag string

// Decode implements kong.MapperValue. An empty value, as from an unset shell variable, is an error.
func (o *ontoFlag) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "PUBLISHER/NAME")
	*o = ontoFlag(text)
	if err == nil && text == "" {
		return errors.New("expected PUBLISHER/NAME[/DIRECTORY], got an empty value")
	}
	return err
}

// removeFlag collects the values of --remove, which may contain any separator, and need not be UTF-8.
type removeFlag []string

// Decode implements kong.MapperValue.
func (r *removeFlag) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "PATH")
	*r = append(*r, text)
	return err
}

func (cmd *putCommand) checkArguments() error {
	switch {
	case cmd.Onto == "" && len(cmd.Remove) > 0:
		return newUsageError("--remove needs --onto PUBLISHER/NAME")
	case cmd.Path == "" && (cmd.Onto == "" || len(cmd.Remove)+len(cmd.Meta) == 0):
		return newUsageError("expected <path>: a file, a directory, or - for standard input")
	}
	return nil
}

func (cmd *putCommand) previewUpdate(ctx context.Context, c *console, options lumen.PutOptions) (lumen.PutResult, error) {
	client, _, err := cmd.connect(ctx, c, 0, minPeersForLocalUpload)
	if err != nil {
		return lumen.PutResult{}, err
	}
	defer client.Close()
	return cmd.putInput(ctx, client, options)
}

func describeChanges(update *lumen.UpdateSummary) string {
	return fmt.Sprintf("added: %d, replaced: %d, removed: %d", update.AddedCount, update.ReplacedCount, update.RemovedCount)
}

func reportUpdate(c *console, result lumen.PutResult) {
	update := result.Update
	if update.IsBaseRevoked {
		c.printNote("A revoked key signed edition %d. Its files are now in yours, and a later cutoff will not void them.", update.BaseEdition)
	}
	if result.Edition == update.BaseEdition {
		c.printNote("Edition %d of %s/%s has these changes already.", result.Edition, result.Publisher, result.Name)
		return
	}
	c.printNote("Published edition %d of %s/%s. Entries %s.", result.Edition, result.Publisher, result.Name, describeChanges(update))
}

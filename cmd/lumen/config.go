package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"
)

type configCommand struct {
	Command []string `arg:"" optional:"" default:"node" help:"The command whose settings to print."`
}

type effectiveSetting struct {
	Key    string `json:"key"`
	Value  string `json:"value"`
	Source string `json:"source"`
}

func (cmd *configCommand) Run(c *console, parsed *kong.Context, settings *settings) error {
	command := parsed.Model.Node
	for _, name := range cmd.Command {
		if command = findSubcommand(command, name); command == nil {
			return newUsageError("unknown command %q", strings.Join(cmd.Command, " "))
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	effective := []effectiveSetting{}
	for _, flag := range command.Flags {
		if flag.Hidden {
			continue
		}
		value, source := settings.find(flag)
		if flag.IsBool() {
			value = cmp.Or(value, "false")
		}
		setting := effectiveSetting{Key: strings.ReplaceAll(flag.Name, "-", "_"), Value: value, Source: source}
		line := fmt.Sprintf("%s = %q", setting.Key, value)
		if source == "" {
			setting.Source, line = "default", "# "+line
		}
		effective = append(effective, setting)
		fmt.Fprintf(table, "%s\t# %s\n", line, setting.Source)
	}
	table.Flush()
	return c.printResult(map[string]any{"config": settings.path, "settings": effective},
		"# Configuration file: %s\n[%s]\n%s", settings.path, strings.Join(cmd.Command, "."), text.String())
}

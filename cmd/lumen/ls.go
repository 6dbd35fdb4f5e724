package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io/fs"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/manifest"
)

type listCommand struct {
	Content   contentPath `arg:"" name:"cid" help:"CID or PUBLISHER/NAME, with an optional /PATH."`
	Recursive bool        `short:"R" help:"List subdirectories too."`
	fetchFlags
}

type entryOutput struct {
	Path   string     `json:"path"`
	Type   string     `json:"type"`
	Size   int64      `json:"size"`
	Target string     `json:"target,omitempty"`
	CID    *lumen.CID `json:"cid,omitempty"`
	// JSON strings cannot hold bytes that are not UTF-8.
	PathBase64   string `json:"path_base64,omitempty"`
	TargetBase64 string `json:"target_base64,omitempty"`
}

// String returns the entry's line of a listing.
func (e entryOutput) String() string {
	name := quoteName(e.Path)
	if e.Target != "" {
		name += " -> " + quoteName(e.Target)
	}
	return fmt.Sprintf("%-10s %13d  %s", e.Type, e.Size, name)
}

func (cmd *listCommand) Run(ctx context.Context, c *console) error {
	client, err := cmd.openContent(ctx, c, &cmd.Content)
	if err != nil {
		return err
	}
	defer client.Close()
	cid, path := cmd.Content.cid, cmd.Content.path
	top, err := client.Stat(ctx, cid, path)
	if err != nil {
		return err
	}
	entries := client.List(ctx, cid, path)
	if !top.Mode.IsDir() {
		entries = func(yield func(lumen.Entry, error) bool) { yield(top, nil) }
	} else if cmd.Recursive {
		entries = client.Walk(ctx, cid, path)
	}

	text := bufio.NewWriter(c.stdout)
	defer text.Flush()
	printEntry := func(entry entryOutput) error {
		entry.Path = cmp.Or(entry.Path, cid.String())
		_, err := fmt.Fprintln(text, entry)
		return err
	}
	if c.isJSON {
		list, err := c.startList(map[string]any{"cid": cid}, "entries")
		if err != nil {
			return err
		}
		printEntry = func(entry entryOutput) error { return list.add(entry) }
	}
	for entry, err := range entries {
		if err == nil {
			err = printEntry(newEntryOutput(entry))
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(text.Flush(), c.printResult(struct{}{}, ""))
}

func newEntryOutput(entry lumen.Entry) entryOutput {
	output := entryOutput{Path: entry.Path, Type: "file", Size: entry.Size, Target: entry.Target, CID: entry.CID}
	switch {
	case entry.Mode.IsDir():
		output.Type = "directory"
	case entry.Mode&fs.ModeSymlink != 0:
		output.Type = "symlink"
	case entry.Mode&0o100 != 0:
		output.Type = "executable"
	}
	output.PathBase64, output.TargetBase64 = manifest.EncodeNonUTF8Name(entry.Path), manifest.EncodeNonUTF8Name(entry.Target)
	return output
}

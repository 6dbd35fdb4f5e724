package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/catalog"
)

// catalogCommands are a part of commandLine.
type catalogCommands struct {
	Catalog  catalogCommand  `cmd:"" group:"Catalog" help:"List, search, add to and check the catalog of uploads."`
	Resolve  resolveCommand  `cmd:"" group:"Catalog" help:"Print the CID of a name's latest edition."`
	Takedown takedownCommand `cmd:"" group:"Catalog" help:"Stop the network from serving a file or directory, or undo that."`
}

type catalogCommand struct {
	List  catalogListCommand  `cmd:"" default:"withargs" aliases:"search,ls" help:"List or search the entries. This is the default."`
	Add   catalogAddCommand   `cmd:"" help:"Record a CID that is already saved, or give it a name."`
	Usage catalogUsageCommand `cmd:"" help:"Sum the entries and their sizes by publisher."`
	Check catalogCheckCommand `cmd:"" help:"Check every entry, and name the files at risk. An interrupted check resumes."`
}

// catalogFilterFlags leave out --name, which configures the commands that publish.
type catalogFilterFlags struct {
	Words []string `arg:"" optional:"" name:"word" help:"Only entries that have each word in their PUBLISHER/NAME, or as their CID."`
	From  string   `placeholder:"PUBLISHER[/NAME]" help:"Only the entries of this publisher, or the editions of this name."`
}

func (f catalogFilterFlags) getFilter() lumen.CatalogFilter {
	publisher, name, _ := strings.Cut(strings.TrimSuffix(f.From, "/"), "/")
	return lumen.CatalogFilter{Publisher: publisher, Name: name, Search: strings.Join(f.Words, " ")}
}

type catalogListCommand struct {
	catalogFilterFlags
	fetchFlags
}

func (cmd *catalogListCommand) Run(ctx context.Context, c *console) error {
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	entries := client.ListCatalog(ctx, cmd.getFilter())
	printEntries := printEntryTable
	if c.isJSON {
		printEntries = printEntryList
	}
	missing, err := reportMissingEntries(c, printEntries(c, entries))
	if err != nil {
		return err
	}
	return c.printResult(missing, "")
}

// missingEntries has the JSON fields of a lumen.CatalogIncompleteError.
type missingEntries struct {
	Count                  int         `json:"unavailable_count,omitempty"`
	CIDs                   []lumen.CID `json:"unavailable,omitempty"`
	UnresponsiveVoterCount int         `json:"unresponsive_voter_count,omitempty"`
}

// reportMissingEntries returns listErr, unless that only says that some entries are unavailable.
func reportMissingEntries(c *console, listErr error) (missing missingEntries, err error) {
	const maxPrintedCount = 10
	incomplete, isIncomplete := errors.AsType[*lumen.CatalogIncompleteError](listErr)
	if !isIncomplete || !incomplete.NamesMissingChunks() {
		return missing, listErr
	}
	missing.Count = incomplete.Count
	missing.UnresponsiveVoterCount = incomplete.UnresponsiveVoterCount
	for _, key := range incomplete.Keys {
		missing.CIDs = append(missing.CIDs, lumen.CID{Key: key})
	}
	if !c.isJSON { // --quiet does not hide this.
		fmt.Fprintf(c.stderr, "Entries may be missing. Chunks of an entry's size that no holder delivered: %d. `lumen check CID` shows the holders of each:\n", missing.Count)
		for _, cid := range missing.CIDs[:min(len(missing.CIDs), maxPrintedCount)] {
			fmt.Fprintf(c.stderr, "  %s\n", cid)
		}
		if missing.UnresponsiveVoterCount > 0 {
			fmt.Fprintf(c.stderr, "%d voters of one shard did not answer, so further entries may be missing.\n", missing.UnresponsiveVoterCount)
		}
	}
	return missing, nil
}

// printEntryList leaves the JSON object open.
func printEntryList(c *console, entries iter.Seq2[lumen.CatalogEntry, error]) error {
	list, err := c.startList(struct{}{}, "entries")
	if err != nil {
		return err
	}
	for entry, err := range entries {
		if err == nil {
			err = list.add(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func printEntryTable(c *console, entries iter.Seq2[lumen.CatalogEntry, error]) error {
	const rowFormat = "%-59s %10s %7s  %s"
	output := bufio.NewWriter(c.stdout)
	entryCount := 0
	for entry, err := range entries {
		if err == nil && entryCount == 0 {
			c.printNote(rowFormat, "CID", "SIZE", "EDITION", "PUBLISHER/NAME")
		}
		edition := "-"
		if entry.Edition > 0 {
			edition = strconv.FormatUint(entry.Edition, 10)
		}
		if err == nil {
			_, err = fmt.Fprintf(output, rowFormat+"\n", entry.CID, formatSize(entry.Size), edition, describeEntryName(entry))
		}
		if err != nil {
			return cmp.Or(output.Flush(), err)
		}
		entryCount++
	}
	if entryCount == 0 {
		c.printNote("No entries.")
	}
	return output.Flush()
}

func describeEntryName(entry lumen.CatalogEntry) string {
	text := cmp.Or(entry.Publisher, "(anonymous)")
	if entry.Name != "" {
		text += "/" + entry.Name
	}
	if entry.IsVoid {
		text += " (revoked key, void)"
	} else if entry.IsRevoked {
		text += " (revoked key)"
	}
	return text
}

func describeEntry(entry lumen.CatalogEntry) string {
	if entry.Name == "" {
		return fmt.Sprintf("%s, by %s", entry.CID, describeEntryName(entry))
	}
	return fmt.Sprintf("%s, edition %d of %s", entry.CID, entry.Edition, describeEntryName(entry))
}

// entryName is the value of --name.
type entryName string

// Decode implements kong.MapperValue. An empty value, as from an unset shell variable, is an error.
func (n *entryName) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "NAME")
	*n = entryName(text)
	return cmp.Or(err, catalog.CheckName("publisher", strings.TrimSpace(text)))
}

type catalogAddCommand struct {
	Content contentPath `arg:"" name:"cid" help:"CID, or PUBLISHER/NAME."`
	Name    entryName   `placeholder:"NAME" help:"Make it the latest edition of this name."`
	publisherKeyFlag
	fetchFlags
}

func (cmd *catalogAddCommand) Run(ctx context.Context, c *console) error {
	if cmd.Content.path != "" {
		return newUsageError("the catalog records whole CIDs, but the argument has the path %q", cmd.Content.path)
	}
	publisher, err := cmd.loadPublisher()
	if err != nil {
		return err
	}
	client, _, err := cmd.connect(ctx, c, max(cmd.Timeout, 0), minPeersForLocalUpload)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := cmd.Content.resolveName(ctx, client); err != nil {
		return err
	}
	entry, err := client.AddToCatalog(ctx, cmd.Content.cid, string(cmd.Name), publisher)
	if err != nil {
		return err
	}
	return c.printResult(entry, "Recorded %s\n", describeEntry(entry))
}

type resolveCommand struct {
	Content contentPath `arg:"" name:"name" help:"PUBLISHER/NAME."`
	fetchFlags
}

func (cmd *resolveCommand) Run(ctx context.Context, c *console) error {
	if cmd.Content.name == "" || cmd.Content.path != "" {
		return newUsageError("expected PUBLISHER/NAME, without a path (`lumen catalog` lists the names)")
	}
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	entry, err := client.ResolveName(ctx, cmd.Content.publisher, cmd.Content.name)
	if err != nil {
		return err
	}
	return c.printResult(entry, "%s\n", entry.CID)
}

// resolveName sets the CID of an argument that has a name.
func (p *contentPath) resolveName(ctx context.Context, client *lumen.Client) error {
	if p.name == "" {
		return nil
	}
	entry, err := client.ResolveName(ctx, p.publisher, p.name)
	p.cid = entry.CID
	return err
}

// openContent is openClient, and also resolves the name of content.
func (f fetchFlags) openContent(ctx context.Context, c *console, content *contentPath) (*lumen.Client, error) {
	client, err := f.openClient(ctx, c)
	if err != nil {
		return nil, err
	}
	if err := content.resolveName(ctx, client); err != nil {
		_ = client.Close() // err is the cause to report.
		return nil, err
	}
	return client, nil
}

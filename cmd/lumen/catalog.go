package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/disk"
)

// catalogCommands are a part of commandLine.
type catalogCommands struct {
	Search   searchCommand   `cmd:"" group:"Catalog" help:"Find works by their metadata or name, and files by their path."`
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
	Since      lumen.CatalogCursor `xor:"cursor" placeholder:"CURSOR" help:"Only the entries that were added since the listing whose JSON had this cursor."`
	CursorFile string              `xor:"cursor" type:"path" placeholder:"FILE" help:"Like --since with the cursor in this file, which is then created or updated."`
	fetchFlags
}

// unavailableEntries accompanies the error of a listing in JSON.
type unavailableEntries struct {
	LostCount int         `json:"unavailable_count,omitempty"`
	LostCIDs  []lumen.CID `json:"unavailable,omitempty"`
}

func (cmd *catalogListCommand) Run(ctx context.Context, c *console) error {
	progress := lumen.CatalogProgress{Cursor: cmd.Since}
	if cmd.CursorFile != "" {
		text, err := os.ReadFile(cmd.CursorFile)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--cursor-file: %w", err)
		}
		progress.Cursor = lumen.CatalogCursor(text)
	}
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	printEntries := printEntryTable
	if c.isJSON {
		printEntries = printEntryList
	}
	if err := printEntries(c, client.ListCatalogSince(ctx, cmd.getFilter(), &progress)); err != nil {
		reportUnavailableEntries(c, progress)
		return err
	}
	if cmd.Since != "" {
		c.printNote("Next cursor: %s", progress.Cursor)
	}
	// The cursor is saved last, so that a failed output skips no entry.
	if err := c.printResult(map[string]any{"cursor": progress.Cursor}, ""); err != nil || cmd.CursorFile == "" {
		return err
	}
	return disk.WriteFileAtomic(disk.OS, cmd.CursorFile, []byte(progress.Cursor+"\n"))
}

// reportUnavailableEntries names the chunks in the JSON error or on standard error, even with --quiet.
func reportUnavailableEntries(c *console, progress lumen.CatalogProgress) {
	const maxPrintedCount = 10
	summary := unavailableEntries{LostCount: progress.LostCount}
	for _, key := range progress.LostChunks {
		summary.LostCIDs = append(summary.LostCIDs, lumen.CID{Key: key})
	}
	if summary.LostCount > 0 && !c.isJSON {
		fmt.Fprintf(c.stderr, "Chunks that may be entries, and have no replica: %d\n", summary.LostCount)
		for _, cid := range summary.LostCIDs[:min(len(summary.LostCIDs), maxPrintedCount)] {
			fmt.Fprintf(c.stderr, "  %s\n", cid)
		}
	}
	c.errorFields = summary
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

// metadataFlag collects the values of --meta.
type metadataFlag map[string]string

// Decode implements kong.MapperValue.
func (m *metadataFlag) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "KEY=VALUE")
	if err != nil {
		return err
	}
	key, value, hasValue := strings.Cut(text, "=")
	if !hasValue {
		return fmt.Errorf("%.80q is not KEY=VALUE, such as title=Emma", text)
	}
	if _, isRepeated := (*m)[key]; isRepeated {
		return fmt.Errorf("key %.80q is given twice, and can have only one value", key)
	}
	if *m == nil {
		*m = make(metadataFlag)
	}
	(*m)[key] = value
	_, err = catalog.NewMetadata(*m)
	return err
}

type catalogAddCommand struct {
	Content contentPath  `arg:"" name:"cid" help:"CID, or PUBLISHER/NAME."`
	Name    entryName    `placeholder:"NAME" help:"Make it the latest edition of this name."`
	Meta    metadataFlag `placeholder:"KEY=VALUE" help:"Describe it, with a key such as title, creator, date or license. Repeatable."`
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
	entry, err := client.AddToCatalogWithMetadata(ctx, cmd.Content.cid, string(cmd.Name), publisher, cmd.Meta)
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

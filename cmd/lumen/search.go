package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/search"
)

// indexNoteInterval is the number of indexed files between two notes.
const indexNoteInterval = 250_000

type indexFlags struct {
	IndexDirectory string   `name:"index-dir" type:"path" default:"${default_index_dir}" placeholder:"DIR" help:"Where the search index is kept (default: ${default})."`
	IndexShare     byteSize `default:"4GiB" placeholder:"SIZE" help:"The most bytes of one publisher's paths and words that are indexed (default: ${default})."`
}

func (f indexFlags) openIndex(client *lumen.Client, logger *slog.Logger, onProgress func(fileCount int)) (*lumen.SearchIndex, error) {
	return client.OpenSearchIndex(f.IndexDirectory, lumen.SearchIndexOptions{MaxPublisherSize: max(int64(f.IndexShare), 1), OnProgress: onProgress, Logger: logger})
}

type searchCommand struct {
	Words []string `arg:"" name:"word" help:"Words that each result has, in any letter case and with or without accents."`
	Limit int      `default:"50" placeholder:"COUNT" help:"The most results to print, up to 1000 (default: ${default})."`
	After string   `placeholder:"CURSOR" help:"Print the page after the one that ended with this cursor."`
	indexFlags
	fetchFlags
}

func (cmd *searchCommand) Run(ctx context.Context, c *console) error {
	query := lumen.SearchQuery{Text: strings.Join(cmd.Words, " "), Limit: cmd.Limit, After: cmd.After}
	if cmd.Limit < 1 || cmd.Limit > search.MaxLimit {
		return newUsageError("--limit is %d, expected 1 to %d", cmd.Limit, search.MaxLimit)
	}
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	var indexedCount atomic.Int64
	index, err := cmd.openIndex(client, c.newLogger(cmd.LogLevel), func(fileCount int) {
		if total := indexedCount.Add(int64(fileCount)); total%indexNoteInterval < int64(fileCount) {
			c.printNote("Indexed %s files so far. Later searches add only what is new.", humanize.Comma(total))
		}
	})
	if err != nil {
		return fmt.Errorf("%w (name another directory with --index-dir)", err)
	}
	defer index.Close()
	page, err := index.Search(ctx, query)
	switch {
	case errors.Is(err, lumen.ErrInvalidQuery):
		return newUsageError("%w", err)
	case err != nil && !errors.Is(err, lumen.ErrSearchIncomplete):
		return err
	case !c.isJSON:
		return cmp.Or(printSearchPage(c, page), err)
	case err != nil:
		c.errorFields = page
		return err
	}
	return c.printJSON(page)
}

// printSearchPage starts each line with an argument for get.
func printSearchPage(c *console, page lumen.SearchPage) error {
	output := bufio.NewWriter(c.stdout)
	for _, result := range page.Results {
		reference := result.CID.String()
		if result.Name != "" {
			reference = result.Publisher + "/" + result.Name
		}
		if result.Path != "" {
			reference += "/" + result.Path
		}
		fmt.Fprintf(output, "%s\t%s", quoteName(reference), formatSize(result.Size))
		if title := search.GetMetadataValue(result.Metadata.ToMap(), "title"); title != "" {
			fmt.Fprintf(output, "\t%s", escapeControls(strings.Join(strings.Fields(title), " ")))
		}
		fmt.Fprintln(output)
	}
	if err := output.Flush(); err != nil {
		return err
	}
	if page.Next != "" {
		c.printNote("For more results, add --after %s", page.Next)
	} else if len(page.Results) == 0 && page.Gaps == (search.Gaps{}) {
		c.printNote("No results.")
	}
	return nil
}

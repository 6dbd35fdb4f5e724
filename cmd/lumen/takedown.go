package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/term"

	"github.com/lumen-archive/lumen"
)

type takedownCommand struct {
	Content        contentPath   `arg:"" name:"cid" help:"CID or PUBLISHER/NAME, with an optional /PATH."`
	PublisherKey   string        `type:"path" default:"${default_publisher_key}" placeholder:"FILE" help:"A moderator's key (default: ${default})."`
	Yes            bool          `short:"y" help:"Do not ask for confirmation after the preview."`
	Undo           bool          `help:"Cancel the takedowns of this CID and path."`
	AllowCopies    bool          `help:"Do not block small files by their content, as for a directory with a common license text. They can then be uploaded again."`
	PreviewTimeout time.Duration `default:"30s" help:"How long to search the catalog for entries that share the bytes."`
	fetchFlags
}

type takedownOutput struct {
	*lumen.TakedownPlan
	*lumen.TakedownImpact
	// PreviewError says why not the whole catalog was compared.
	PreviewError string `json:"preview_error,omitempty"`
}

func (cmd *takedownCommand) Run(ctx context.Context, c *console) error {
	moderator, err := lumen.LoadPublisher(cmd.PublisherKey)
	if err != nil {
		return fmt.Errorf("%w (name a moderator's key with --publisher-key)", err)
	}
	client, err := cmd.openContent(ctx, c, &cmd.Content)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.CheckModerator(moderator); err != nil {
		return err
	}
	plan, err := cmd.buildPlan(ctx, client)
	if err != nil {
		return err
	}
	subject := quoteName(path.Join(plan.CID.String(), plan.Path))
	if cmd.Undo {
		err := client.UndoTakedown(ctx, plan, moderator)
		if plan.ParityError != "" {
			c.errorFields = plan
			c.printNote("The restored files can lack parity: %s. Run `lumen catalog check --repair` with a publisher key.", plan.ParityError)
		}
		if err != nil {
			return err
		}
		return c.printResult(plan, "Undid the takedown of %s.\n", subject)
	}
	if cmd.AllowCopies {
		plan.AllowCopies()
	}
	output := cmd.buildPreview(ctx, client, plan)
	c.errorFields = output
	if !c.isJSON {
		fmt.Fprint(c.stdout, escapeControls(output.formatPreview(subject)))
	}
	if err := cmd.confirmTakedown(ctx, c); err != nil {
		return err
	}
	if err := client.TakeDown(ctx, plan, moderator); err != nil {
		return err
	}
	if plan.ParityError != "" {
		c.printNote("Other files can have less parity now: %s. Run `lumen check --repair` on each such CID with a publisher key.", plan.ParityError)
	}
	return c.printResult(output, "Took down %s. --undo reverses that.\n", subject)
}

// buildPlan takes a name for its latest edition or, in an undo, for the latest that is taken down.
func (cmd *takedownCommand) buildPlan(ctx context.Context, client *lumen.Client) (*lumen.TakedownPlan, error) {
	content := cmd.Content
	latest, latestErr := client.PlanTakedown(ctx, content.cid, content.path)
	if !cmd.Undo || content.name == "" || latestErr == nil && latest.IsInForce {
		return latest, latestErr
	}
	var editions []lumen.CID
	for entry, err := range client.ListCatalog(ctx, lumen.CatalogFilter{Publisher: content.publisher, Name: content.name}) {
		if err != nil {
			return nil, err
		}
		editions = append(editions, entry.CID)
	}
	for _, cid := range slices.Backward(editions) {
		// An edition may lack the path. A plan that is in force needs no manifest, and so has no such error.
		if plan, err := client.PlanTakedown(ctx, cid, content.path); err == nil && plan.IsInForce || lumen.IsRetryable(err) {
			return plan, err
		}
	}
	return latest, latestErr
}

func (cmd *takedownCommand) buildPreview(ctx context.Context, client *lumen.Client, plan *lumen.TakedownPlan) takedownOutput {
	ctx, cancel := context.WithTimeoutCause(ctx, cmd.PreviewTimeout, fmt.Errorf("--preview-timeout of %v has passed", cmd.PreviewTimeout))
	defer cancel()
	impact, err := client.FindAffectedEntries(ctx, plan)
	output := takedownOutput{TakedownPlan: plan, TakedownImpact: &impact}
	if err != nil {
		output.PreviewError = err.Error()
	}
	return output
}

func (o takedownOutput) formatPreview(subject string) string {
	var text strings.Builder
	amount := fmt.Sprintf("%s in %s", formatSize(o.Size), english.Plural(o.RangeCount, "chunk range", ""))
	if o.IsInForce {
		fmt.Fprintf(&text, "%s is taken down already: %s.\n", subject, amount)
	} else {
		fmt.Fprintf(&text, "A takedown of %s covers %s: %s.\n%s", subject, english.Plural(o.FileCount, "file", ""), amount, formatFileSample(o.FileSample, "  "))
	}
	if o.HashedCount > 0 {
		fmt.Fprintf(&text, "Small files whose content nobody can upload again, in any tree (--allow-copies omits this): %d\n", o.HashedCount)
	}
	if o.UnhashedCount > 0 {
		fmt.Fprintf(&text, "Small files that are not hashed, so that this takedown does not stop a new upload of them: %d\n", o.UnhashedCount)
	}
	fmt.Fprintf(&text, "Its statement takes up to %s of the %s that remain for the network's takedowns. An undo does not free that.\n",
		formatSize(int64(o.StatementSize)), formatSize(int64(o.FreeSize)))
	if o.Uploader != "" {
		fmt.Fprintf(&text, "Uploaded by %s, key %s\n", o.Uploader, o.UploaderKey)
	}
	fmt.Fprintf(&text, "Catalog entries of this CID: %d\n", len(o.Published))
	for _, entry := range o.Published {
		fmt.Fprintf(&text, "  %s\n", strings.TrimSuffix(describeEntry(entry)+", key "+entry.PublicKey, ", key "))
	}
	if o.SharingFiles.FileCount > 0 {
		fmt.Fprintf(&text, "Other files of this CID share these bytes, and become unreadable too:\n%s", formatFileSample(o.SharingFiles, "  "))
	}
	if o.LikelyCopies.FileCount > 0 {
		fmt.Fprintf(&text, "Files of the same name and size stay readable in this CID:\n%s", formatFileSample(o.LikelyCopies, "  "))
	}
	fmt.Fprintf(&text, "Other entries with files that share these bytes, and become unreadable too: %d of %d\n", o.SharingCount, o.ComparedCount)
	for _, entry := range o.Sharing {
		if entry.FileCount > 0 {
			fmt.Fprintf(&text, "  %s\n%s", describeEntry(entry.CatalogEntry), formatFileSample(entry.FileSample, "    "))
		}
	}
	for _, entry := range o.Sharing {
		if entry.LikelyCopies.FileCount > 0 {
			fmt.Fprintf(&text, "Files of the same name and size stay readable in %s:\n%s", describeEntry(entry.CatalogEntry), formatFileSample(entry.LikelyCopies, "  "))
		}
	}
	if o.UnreadableCount > 0 {
		fmt.Fprintf(&text, "Entries that could not be compared: %d\n", o.UnreadableCount)
	}
	if o.PreviewError != "" {
		fmt.Fprintf(&text, "Not the whole catalog was compared: %s.\n", o.PreviewError)
	}
	return text.String()
}

func formatFileSample(sample lumen.FileSample, indent string) string {
	var text strings.Builder
	for _, filePath := range sample.Paths {
		fmt.Fprintf(&text, "%s%s\n", indent, quoteName(filePath))
	}
	if omittedCount := sample.FileCount - len(sample.Paths); omittedCount > 0 && len(sample.Paths) > 0 {
		fmt.Fprintf(&text, "%sand %d more\n", indent, omittedCount)
	}
	return text.String()
}

func (cmd *takedownCommand) confirmTakedown(ctx context.Context, c *console) error {
	if cmd.Yes {
		return nil
	}
	if c.isJSON || !term.IsTerminal(int(os.Stdin.Fd())) {
		return newUsageError("nothing was taken down: repeat the command with --yes to confirm")
	}
	if !c.askConfirmation(ctx, "Take it down?") {
		return errors.New("the takedown was not confirmed, and nothing was changed")
	}
	return nil
}

// askConfirmation reports whether the answer on standard input is yes.
func (c *console) askConfirmation(ctx context.Context, question string) bool {
	fmt.Fprintf(c.stderr, "%s [y/N] ", escapeControls(question))
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // An error is no confirmation.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case <-ctx.Done():
		return false
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	}
}

type denylistFlag struct {
	DenylistPath string `name:"denylist" type:"path" placeholder:"FILE" help:"Do not serve the content in this file, which has a CID or PUBLISHER/NAME, with an optional /PATH, on each line. Changes apply within seconds."`
}

// applyDenylist passes the list, if one is named, to apply. The caller calls closeList.
func (f denylistFlag) applyDenylist(client *lumen.Client, logger *slog.Logger, apply func(*lumen.Denylist)) (closeList func(), err error) {
	if f.DenylistPath == "" {
		return func() {}, nil
	}
	denylist, err := client.OpenDenylist(f.DenylistPath, logger)
	if err != nil {
		return nil, err
	}
	apply(denylist)
	return denylist.Close, nil
}

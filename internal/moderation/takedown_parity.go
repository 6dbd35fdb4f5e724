package moderation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/upload"
)

// parityLeadTime bounds how long the replacement of parity delays a takedown, unless a member is lost already.
// The old parity can reconstruct that only until the takedown is published.
const parityLeadTime = 10 * time.Second

// comparisonExtraTime is how much longer than the preview the comparison after a takedown may take.
const comparisonExtraTime = 30 * time.Second

// scopeSet has the manifests whose parity groups have bytes of a takedown. It is safe for concurrent use.
type scopeSet struct{ scopes sync.Map }

func (s *scopeSet) addScope(part files.FileRange) {
	if part.Scope.IsManifest {
		s.scopes.Store(part.Scope, nil)
	}
}

// listScopes returns first before the others, if s has it. A name's latest edition then does not wait for its earlier ones.
func (s *scopeSet) listScopes(first manifest.CID) (scopes []manifest.CID) {
	for scope := range s.scopes.Range {
		scopes = append(scopes, scope.(manifest.CID))
	}
	if index := slices.Index(scopes, first); index > 0 {
		scopes[0], scopes[index] = scopes[index], scopes[0]
	}
	return scopes
}

// startParityReplacement gives new parity to the files that share a parity group with the bytes of plan.
// It returns when that is done, or after parityLeadTime if the rest does not need those bytes.
// The result has the bytes that the new groups omit.
func (c *Client) startParityReplacement(ctx context.Context, plan *TakedownPlan, moderator *identity.Publisher) (waitForResult func() (files.Blocklist, error)) {
	blocked, err := c.getTakedowns(ctx)
	if err != nil {
		return func() (files.Blocklist, error) { return nil, err }
	}
	blocked = append(slices.Clip(blocked), plan.ranges)
	running, markDone := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer markDone()
		err = c.replaceParity(ctx, plan, blocked, moderator)
	}()
	select {
	case <-done:
	case <-time.After(parityLeadTime):
		if audit.DependsOnBlockedParity(running, c.Resolver, plan.affected.listScopes(plan.CID), blocked) {
			<-done
		}
	}
	return func() (files.Blocklist, error) {
		<-done
		return blocked, err
	}
}

// finishParityReplacement repeats the replacement if it has missed a takedown or an undo. It must follow the
// publication of plan's statement, so that of several concurrent commands, the last to refresh has every statement.
func (c *Client) finishParityReplacement(ctx context.Context, plan *TakedownPlan, moderator *identity.Publisher, waitForResult func() (files.Blocklist, error)) error {
	omitted, replacementErr := waitForResult()
	blocked, err := c.refreshBlocked(ctx)
	if err != nil || omitted.IsConfirmedBy(blocked) {
		return errors.Join(replacementErr, err)
	}
	return c.replaceParity(ctx, plan, blocked, moderator)
}

// getTakedowns returns the network's blocklist, without a denylist of c.Resolver.
func (c *Client) getTakedowns(ctx context.Context) (files.Blocklist, error) {
	return c.Memory.NewResolver(c.Backend, c.Timeout).GetBlocked(ctx)
}

// refreshBlocked is getTakedowns with the statements that peers have now, which a remoteBlocklist can lack too.
func (c *Client) refreshBlocked(ctx context.Context) (files.Blocklist, error) {
	if err := c.Backend.RefreshTakedowns(ctx); err != nil {
		return nil, fmt.Errorf("check the parity for new takedowns: %w", err)
	}
	return c.getTakedowns(ctx)
}

// replaceParityOfNewEntries covers the entries that were published after the preview. It must follow the
// publication of the statement. An upload with a later entry calls replaceParityForNewTakedowns.
func (c *Client) replaceParityOfNewEntries(ctx context.Context, plan *TakedownPlan, moderator *identity.Publisher) error {
	if plan.comparedCIDs == nil || plan.isComparisonIncomplete { // The latter asks for a repair of every entry already.
		return nil
	}
	_, err := c.startParityReplacement(ctx, c.findAffectedScopes(ctx, *plan, plan.comparedCIDs), moderator)()
	return err
}

// findAffectedScopes returns a copy of plan with the affected scopes of the entries that are not in skippedCIDs.
func (c *Client) findAffectedScopes(ctx context.Context, plan TakedownPlan, skippedCIDs map[manifest.CID]bool) *TakedownPlan {
	ctx, cancel := context.WithTimeout(ctx, plan.previewDuration+comparisonExtraTime)
	defer cancel()
	plan.affected = new(scopeSet)
	var impact TakedownImpact
	_, err := c.compareCatalog(ctx, &plan, skippedCIDs, &impact)
	plan.isComparisonIncomplete = err != nil || impact.UnreadableCount > 0
	return &plan
}

// replaceParityAfterUndo covers the bytes of plan, which the groups of any takedown in the meantime have omitted.
func (c *Client) replaceParityAfterUndo(ctx context.Context, plan TakedownPlan, moderator *identity.Publisher) error {
	blocked, err := c.refreshBlocked(ctx)
	if err != nil || len(blocked) == 0 { // Without takedowns, the original groups are usable.
		return err
	}
	restored := c.findAffectedScopes(ctx, plan, nil)
	restored.affected.addScope(files.FileRange{Scope: plan.CID})
	return c.replaceParity(ctx, restored, blocked, moderator)
}

// ReplaceParityAfterRevocation implements lumen.Client.ReplaceParityAfterRevocation.
func (c *Client) ReplaceParityAfterRevocation(ctx context.Context, publisher *identity.Publisher) error {
	blocked, err := c.refreshBlocked(ctx)
	if err != nil || len(blocked) == 0 {
		return err
	}
	if err := upload.CheckPublisher(c.Network, publisher); err != nil {
		return fmt.Errorf("takedowns remain, and new parity needs a valid publisher key: %w", err)
	}
	// Nodes drop the void statements, so their bytes are unknown.
	remaining := TakedownPlan{sharedBytes: blocked}
	return c.replaceParity(ctx, c.findAffectedScopes(ctx, remaining, nil), blocked, publisher)
}

func (c *Client) replaceParity(ctx context.Context, plan *TakedownPlan, blocked files.Blocklist, moderator *identity.Publisher) error {
	options := ingest.PutOptions{Publisher: moderator, Network: c.Network.ID, Memory: c.Memory}
	err := audit.ReplaceSharedParity(ctx, c.Resolver, plan.affected.listScopes(plan.CID), blocked, c.Backend, options)
	err = errors.Join(err, blocked.Err())
	if plan.isComparisonIncomplete {
		err = errors.Join(err, errors.New("the entries that the preview did not compare can share these bytes, and need `lumen catalog check --repair`"))
	}
	return err
}

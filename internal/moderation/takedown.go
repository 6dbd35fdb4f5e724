package moderation

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	// These bound the lists of a preview. Its counts are complete.
	maxPreviewPaths, maxPreviewEntries = 20, 1000
	// previewConcurrency is the number of entries whose manifests are read at once.
	previewConcurrency = 64
	// maxComparedCIDs bounds the memory of a plan. Further CIDs are compared again after the takedown.
	maxComparedCIDs = 1 << 20
)

// FileSample has the number of some files, and the paths of the first 20.
type FileSample struct {
	FileCount int      `json:"file_count"`
	Paths     []string `json:"paths,omitempty"`
	// PathsBase64 has those of Paths that are not UTF-8.
	PathsBase64 []string `json:"paths_base64,omitempty"`
}

func (s *FileSample) addFile(filePath string) {
	s.FileCount++
	if filePath != "" && len(s.Paths) < maxPreviewPaths {
		s.Paths = append(s.Paths, filePath)
		if encoded := manifest.EncodeNonUTF8Name(filePath); encoded != "" {
			s.PathsBase64 = append(s.PathsBase64, encoded)
		}
	}
}

// TakedownPlan is what a takedown of CID/Path covers.
type TakedownPlan struct {
	CID  manifest.CID `json:"cid"`
	Path string       `json:"path,omitempty"`
	// PathBase64 is set if Path is not UTF-8.
	PathBase64 string `json:"path_base64,omitempty"`
	FileSample
	// Size is the number of distinct bytes, in RangeCount chunks or parts of chunks.
	Size       int64 `json:"size"`
	RangeCount int   `json:"range_count"`
	// HashedCount packed files are also covered by the hash of their content, so that they cannot be uploaded again.
	// UnhashedCount are not. Both are 0 if IsInForce was true at the time of the plan.
	HashedCount   int `json:"hashed_count"`
	UnhashedCount int `json:"unhashed_count"`
	// IsInForce means that the same CID and Path are taken down already.
	IsInForce bool `json:"in_force"`
	// StatementSize is the most that the takedown uses of FreeSize, the bytes that remain for the network's takedowns.
	StatementSize int `json:"statement_size"`
	FreeSize      int `json:"free_size"`
	// ParityError is set by [Client.TakeDown] if other files lost parity that it could not replace, or may
	// have, because [Client.FindAffectedEntries] did not compare every entry. [Client.UndoTakedown] sets it
	// likewise for the files that it restores.
	ParityError string `json:"parity_error,omitempty"`

	subject takedown.Hash
	// ranges is the union of baseRanges and the content hashes.
	ranges, baseRanges takedown.Ranges
	// packedFiles has the files to hash.
	packedFiles []files.FileRange
	// resolvedPath is Path without symbolic links, and emptyFilesPath the same if it covers an empty file.
	resolvedPath, emptyFilesPath string
	// sharedBytes has further bytes for which the comparison of the catalog looks.
	sharedBytes files.Blocklist
	active      []takedown.Hash
	signatures  map[fileSignature]bool
	affected    *scopeSet
	// isComparisonIncomplete means that affected can lack entries of the catalog.
	isComparisonIncomplete bool
	// comparedCIDs has the CIDs that the preview listed, in previewDuration. It is nil without a preview.
	comparedCIDs    map[manifest.CID]bool
	previewDuration time.Duration
}

// fileSignature is equal for files that are likely the same. Manifests have no hash of a packed file.
type fileSignature struct {
	name string
	size int64
}

func getSignature(part files.FileRange) fileSignature {
	return fileSignature{name: path.Base(part.Path), size: part.FileSize}
}

func (p *TakedownPlan) addCoveredFile(part files.FileRange) {
	p.addFile(part.Path)
	if part.FileSize == 0 {
		return
	}
	p.addPackedFile(part)
	// Any other scope is covered entirely, and leaves no file to protect.
	if p.Path != "" && part.Scope == p.CID {
		p.affected.addScope(part)
	}
	if part.Path != "" && len(p.signatures) < takedown.MaxRangeCount {
		p.signatures[getSignature(part)] = true
	}
}

func (p *TakedownPlan) overlaps(key chunk.Key, start, end int) bool {
	return p.ranges.Overlaps(key, start, end) || p.sharedBytes.Overlaps(key, start, end)
}

// buildStatement returns the takedown without its Nonce and Subject.
func (p *TakedownPlan) buildStatement() takedown.Statement {
	statement := takedown.Statement{Ranges: p.ranges}
	if stored := (takedown.Amount{Size: p.Size, RangeCount: p.RangeCount}); stored != p.ranges.Measure() {
		statement.Stored = &stored
	}
	return statement
}

func (p *TakedownPlan) setRanges(sets ...takedown.Ranges) {
	p.ranges = takedown.NewRanges(slices.Concat(sets...))
	p.StatementSize = p.buildStatement().EstimateSize()
}

// hideEmptyFiles adds the range that hides the covered empty files in root, which is as in takedown.DeriveEmptyFilesKey.
func (p *TakedownPlan) hideEmptyFiles(root string) {
	if p.emptyFilesPath != "" {
		added := takedown.NewRange(takedown.DeriveEmptyFilesKey(root, p.emptyFilesPath), 0, 1)
		p.baseRanges = append(p.baseRanges, added)
		p.setRanges(p.ranges, takedown.Ranges{added})
	}
}

func newTakedownSubject(cid manifest.CID, cleanPath string) takedown.Hash {
	return takedown.NewSubject(cid.String() + "/" + cleanPath)
}

// PlanTakedown implements lumen.Client.PlanTakedown.
func (c *Client) PlanTakedown(ctx context.Context, cid manifest.CID, contentPath string) (*TakedownPlan, error) {
	plan := &TakedownPlan{CID: cid, Path: path.Clean("/" + contentPath)[1:], signatures: make(map[fileSignature]bool), affected: new(scopeSet)}
	plan.PathBase64 = manifest.EncodeNonUTF8Name(plan.Path)
	plan.subject = newTakedownSubject(cid, plan.Path)
	active, err := c.Backend.PublishTakedowns(ctx, plan.subject, nil)
	if err != nil {
		return nil, err
	}
	plan.active = active.IDs
	plan.IsInForce = len(active.IDs) > 0
	// An undo must not depend on manifests, which may be blocked or lost.
	plan.baseRanges = active.Ranges
	if !plan.IsInForce {
		plan.baseRanges, err = plan.listRanges(ctx, c.Resolver)
		if cid.IsManifest && plan.FileCount == 0 && c.Checker.RepairDenylistedRoot(ctx, cid, err) {
			plan.baseRanges, err = plan.listRanges(ctx, c.Resolver)
		} else if !cid.IsManifest && plan.Path == "" && c.isUnreadableSubject(ctx, cid, err) {
			plan.addFile("")
			plan.baseRanges, err = takedown.Ranges{takedown.NewRange(cid.Key, 0, chunk.MaxSize)}, nil // No holder proves its size.
		}
	} else if plan.Path != "" {
		// The earlier takedown may have ended before it replaced the parity.
		plan.affected.addScope(files.FileRange{Scope: cid})
	}
	if errors.Is(err, takedown.ErrTooLarge) {
		return nil, &upload.RefusedError{Cause: upload.CauseFull, Reason: err.Error()}
	}
	if err != nil {
		return nil, err
	}
	plan.FreeSize = max(takedown.MaxTakedownsSize-active.SetSize, 0)
	stored := plan.baseRanges.Measure()
	if plan.IsInForce && active.Stored != nil {
		stored = *active.Stored
	}
	plan.Size, plan.RangeCount = stored.Size, stored.RangeCount
	plan.setRanges(plan.baseRanges, c.hashPackedFiles(ctx, plan))
	plan.hideEmptyFiles(cid.String())
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return plan, nil
}

// isUnreadableSubject reports whether a chunk whose read failed with readErr is known to exist, so that it can be taken down.
func (c *Client) isUnreadableSubject(ctx context.Context, cid manifest.CID, readErr error) bool {
	return readErr != nil && (c.Checker.IsDenylistedRoot(ctx, cid, readErr) || c.Catalog.IsUnavailableEntry(ctx, cid.Key))
}

// listRanges returns the bytes of the files at or below p.Path, and adds those files to p. A file's manifests have only hashes,
// and stay readable for checks. The root manifest of a whole tree is included, which hides its names.
func (p *TakedownPlan) listRanges(ctx context.Context, resolver *files.Resolver) (takedown.Ranges, error) {
	top, err := resolver.Stat(ctx, p.CID, p.Path)
	if err != nil {
		return nil, err
	}
	p.resolvedPath = top.Path()
	var ranges takedown.Ranges
	if top.IsDirectory() && top.Name == "" {
		ranges = append(ranges, takedown.NewRange(p.CID.Key, 0, top.Root.Size))
	}
	for part, err := range resolver.WalkRanges(ctx, top) {
		if err != nil {
			return nil, err
		}
		if part.IsLast {
			p.addCoveredFile(part)
		}
		if part.FileSize == 0 {
			p.emptyFilesPath = top.Path()
			continue
		}
		ranges = append(ranges, takedown.NewRange(part.Key, part.Start, part.End))
		if len(ranges) < 2*takedown.MaxRangeCount {
			continue
		}
		ranges = takedown.NewRanges(ranges)
		if len(ranges) > takedown.MaxRangeCount {
			return nil, takedown.ErrTooLarge
		}
	}
	return takedown.NewRanges(ranges), nil
}

// CheckModerator implements lumen.Client.CheckModerator.
func (c *Client) CheckModerator(moderator *identity.Publisher) error {
	var key chunk.Key
	network := *c.Network
	network.Open = false
	if _, err := identity.NewAuthorizer(&network).VerifyModeration(key, moderator.Moderate(network.ID, key)); err != nil {
		return &upload.RefusedError{Cause: upload.CauseUnauthorized, Reason: err.Error()}
	}
	return nil
}

// TakeDown implements lumen.Client.TakeDown.
func (c *Client) TakeDown(ctx context.Context, plan *TakedownPlan, moderator *identity.Publisher) error {
	if len(plan.ranges) == 0 {
		return fmt.Errorf("%s has no bytes to take down", path.Join(plan.CID.String(), plan.Path))
	}
	if err := c.CheckModerator(moderator); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waitForParity := c.startParityReplacement(ctx, plan, moderator)
	if err := c.publishStatement(ctx, plan, plan.buildStatement(), moderator); err != nil {
		cancel()
		_, _ = waitForParity() // Without the takedown, the old parity suffices.
		return err
	}
	plan.ParityError = ""
	if err := errors.Join(c.finishParityReplacement(ctx, plan, moderator, waitForParity), c.replaceParityOfNewEntries(ctx, plan, moderator)); err != nil {
		plan.ParityError = err.Error()
	}
	return nil
}

// UndoTakedown implements lumen.Client.UndoTakedown.
func (c *Client) UndoTakedown(ctx context.Context, plan *TakedownPlan, moderator *identity.Publisher) (err error) {
	if !plan.IsInForce {
		err = fmt.Errorf("%w: no takedown names %s; an undo needs the same CID and path", download.ErrNotFound, path.Join(plan.CID.String(), plan.Path))
	} else if err := c.publishStatement(ctx, plan, takedown.Statement{Cancels: plan.active}, moderator); err != nil {
		return err
	}
	plan.ParityError = ""
	if err := c.replaceParityAfterUndo(ctx, *plan, moderator); err != nil {
		plan.ParityError = err.Error()
	}
	return err
}

// publishStatement updates plan to the state after statement.
func (c *Client) publishStatement(ctx context.Context, plan *TakedownPlan, statement takedown.Statement, moderator *identity.Publisher) error {
	if err := c.CheckModerator(moderator); err != nil {
		return err
	}
	statement.Nonce = identity.GenerateNonce()
	statement.Subject = plan.subject
	active, err := c.Backend.PublishTakedowns(ctx, plan.subject, []takedown.Signed{statement.Sign(c.Network.ID, moderator)})
	if err == nil {
		plan.active = active.IDs
		plan.IsInForce = len(active.IDs) > 0
	}
	return err
}

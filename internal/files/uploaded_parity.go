package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// UploadedParity records the parity groups of an upload, whose lists a search may not find yet.
type UploadedParity struct{ scopes []uploadedScope }

type uploadedScope struct {
	manifestData []byte
	groups       []parity.Group
}

// HasGroups reports whether the upload has encoded any parity.
func (p *UploadedParity) HasGroups() bool { return len(p.scopes) > 0 }

// ReplaceUploadedParity is ReplaceBlockedParity for an upload that has ended. A takedown replaces only the
// parity of the content that it names, but a later edition can have the same chunks. It adds the new groups to
// uploaded, so a further call covers only further takedowns.
func (r *Resolver) ReplaceUploadedParity(ctx context.Context, uploaded *UploadedParity, saver Saver, options PutOptions) (int64, error) {
	if !uploaded.HasGroups() {
		return 0, nil
	}
	blocked, err := r.getBlocked(ctx)
	if err != nil {
		return 0, fmt.Errorf("check the parity for taken-down chunks: %w", err)
	}
	options.OnRoot = nil // Parity has no root to publish.
	u := newUploader(ctx, saver, options)
	for index, scope := range uploaded.scopes {
		replacements := planGroups(scope.groups, blocked)
		newGroups, err := r.encodeReplacements(u, scope.manifestData, replacements, scope.groups)
		u.recordParity(0, err)
		uploaded.scopes[index].groups = slices.Concat(newGroups, scope.groups)
	}
	result, err := u.finish(manifest.CID{}, 0, nil)
	return result.ParitySize, cmp.Or(err, result.ParityErr)
}

package files

import (
	"cmp"
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// UploadedParity records the parity groups of an upload, whose lists a search may not find yet.
type UploadedParity struct{ scopes []uploadedScope }

type uploadedScope struct {
	manifestData []byte
	groups       []parity.Group
}

// ReplaceUploadedParity is ReplaceBlockedParity for an upload that has ended. A takedown replaces only the
// parity of the content that it names, but a later edition can have the same chunks.
func (r *Resolver) ReplaceUploadedParity(ctx context.Context, uploaded *UploadedParity, saver Saver, options PutOptions) (int64, error) {
	if len(uploaded.scopes) == 0 {
		return 0, nil
	}
	blocked, err := r.getBlocked(ctx)
	if err != nil {
		return 0, fmt.Errorf("check the parity for taken-down chunks: %w", err)
	}
	options.OnRoot = nil // Parity has no root to publish.
	u := newUploader(ctx, saver, options)
	for _, scope := range uploaded.scopes {
		replacements := planGroups(scope.groups, blocked)
		u.recordParity(0, r.encodeReplacements(u, scope.manifestData, replacements, scope.groups))
	}
	result, err := u.finish(manifest.CID{}, 0, nil)
	return result.ParitySize, cmp.Or(err, result.ParityErr)
}

package source

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// IsIncluded reports whether a pattern of Selection.Include matches the entry or a directory above it.
func (s *Entry) IsIncluded() bool { return s.scope.isIncluded }

// InspectNamedEntry checks a single file that becomes the entry at position, and whose content starts with head.
// It ignores the mode, since the caller has named the file.
func InspectNamedEntry(localPath string, position manifest.Position, head []byte, selection Selection) (*Entry, error) {
	inclusions, err := parsePatterns("", AddTrimmedNegations(selection.Include))
	if err != nil {
		return nil, err
	}
	entry := &Entry{Entry: manifest.Entry{Position: position}, LocalPath: localPath}
	entry.scope.isIncluded = inclusions.match(position.Name, false, false)
	reason := cmp.Or(describeSecretContent(head), describeSecretName(position, getBaseNames(filepath.Dir(localPath))))
	switch {
	case identity.IsKeyFile(head):
		entry.err = ErrPrivateKey
	case reason != "" && !entry.IsIncluded():
		entry.err = fmt.Errorf("%w (%s)", ErrLikelySecret, reason)
	default:
		return entry, nil
	}
	return nil, &ScanError{Findings: []Finding{entry.getFinding()}}
}

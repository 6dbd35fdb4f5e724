package source

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxFindings bounds the memory and the length of a ScanError.
const maxFindings = 1000

var (
	// ErrPrivateKey reports an upload that includes a node, root or publisher key file.
	ErrPrivateKey = errors.New("contains a Lumen private key")
	// ErrLikelySecret reports an entry whose name, content or mode suggests that it is private.
	ErrLikelySecret = errors.New("is likely a secret")
	// ErrExternalLink reports a symbolic link whose target is absolute or outside the tree.
	ErrExternalLink = errors.New("is a symbolic link that leaves the tree")
)

// Finding is an entry that may not be published.
type Finding struct {
	// Path is the entry's path on this machine.
	Path string
	// Err reads as the predicate of a sentence about Path.
	Err error
}

// ScanError lists the entries that stopped an upload. No byte of them was sent.
type ScanError struct {
	Findings []Finding
	// OmittedCount is the number of findings after the first 1,000.
	OmittedCount int
}

// AddFinding appends finding, or counts it as omitted.
func (e *ScanError) AddFinding(finding Finding) {
	if len(e.Findings) == maxFindings {
		e.OmittedCount++
		return
	}
	e.Findings = append(e.Findings, finding)
}

func (e *ScanError) Error() string {
	var text strings.Builder
	text.WriteString("uploads are public and permanent, and these entries stopped this one:")
	for _, finding := range e.Findings {
		fmt.Fprintf(&text, "\n%s %v", manifest.QuoteName(finding.Path), finding.Err)
	}
	if e.OmittedCount > 0 {
		fmt.Fprintf(&text, "\nand %d more", e.OmittedCount)
	}
	return text.String()
}

// Unwrap returns the cause of each finding.
func (e *ScanError) Unwrap() []error {
	causes := make([]error, len(e.Findings))
	for index, finding := range e.Findings {
		causes[index] = finding.Err
	}
	return causes
}

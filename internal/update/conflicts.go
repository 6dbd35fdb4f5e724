package update

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxConcurrentLookups is the number of pages that an update fetches at once.
const maxConcurrentLookups = 32

// ErrPathConflict reports an entry that would replace one of another kind, or differ from one only in its spelling.
var ErrPathConflict = errors.New("path conflict")

// visitConcurrently calls visit for each element, and returns the error of the first that fails. Each goroutine takes
// adjacent elements, so that they wait for different pages.
func visitConcurrently[Element any](elements []Element, visit func(Element) error) error {
	errs := make([]error, maxConcurrentLookups)
	var group errgroup.Group
	for index := range errs {
		part := elements[len(elements)*index/len(errs) : len(elements)*(index+1)/len(errs)]
		group.Go(func() error {
			for ; len(part) > 0 && errs[index] == nil; part = part[1:] {
				errs[index] = visit(part[0])
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	return cmp.Or(errs...)
}

// conflictChecker compares added entries with those of tree that are not removed.
type conflictChecker struct {
	tree     manifest.Tree
	removals manifest.Removals
}

func (c conflictChecker) checkEntry(added ingest.PlannedEntry) error {
	if err := added.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTarget, err)
	}
	stored, isFound, err := c.tree.FindEntry(added.Position)
	name := manifest.QuoteName(added.Path())
	switch {
	case err != nil || isFound && c.removals.Contains(added.Position):
		return err
	case isFound && added.IsDirectory && stored.Type != manifest.EntryDirectory:
		return fmt.Errorf("%w: %s is a file or a symbolic link in the collection, and cannot become a directory unless it is removed", ErrPathConflict, name)
	case isFound && !added.IsDirectory && stored.Type == manifest.EntryDirectory:
		return fmt.Errorf("%w: %s is a directory in the collection, and cannot become a file unless it is removed", ErrPathConflict, name)
	case isFound || added.IsIncluded:
		return nil
	}
	other, err := c.findSpelling(manifest.Position{Directory: added.Directory}, added.Name)
	if err != nil || other.Name == "" {
		return err
	}
	return fmt.Errorf("%w: %s differs from the collection's %s only in letter case or Unicode normalization, and macOS and Windows could not download both",
		ErrPathConflict, name, manifest.QuoteName(other.Path()))
}

// findSpelling returns the position of a kept entry whose name is that of prefix and a spelling of suffix, or the zero
// value. It follows only the prefixes that the directory has, and so loads few of its pages.
func (c conflictChecker) findSpelling(prefix manifest.Position, suffix string) (manifest.Position, error) {
	next, err := c.tree.FindNextPosition(prefix)
	switch {
	case err != nil || next.Directory != prefix.Directory || !strings.HasPrefix(next.Name, prefix.Name):
		return manifest.Position{}, err
	case suffix == "" && next == prefix && !c.removals.Contains(next):
		return next, nil
	case suffix == "":
		return manifest.Position{}, nil
	}
	// Characters with one spelling need no lookup of their own.
	var spellings []string
	for len(spellings) <= 1 && suffix != "" {
		prefix.Name += strings.Join(spellings, "")
		size := max(norm.NFC.NextBoundaryInString(suffix, true), 1)
		spellings = listSpellings(suffix[:size])
		suffix = suffix[size:]
	}
	for _, spelling := range spellings {
		found, err := c.findSpelling(manifest.Position{Directory: prefix.Directory, Name: prefix.Name + spelling}, suffix)
		if err != nil || found.Name != "" {
			return found, err
		}
	}
	return manifest.Position{}, nil
}

// listSpellings returns a letter with its combining marks in each case and normalization form.
func listSpellings(character string) []string {
	spellings := []string{character}
	if !utf8.ValidString(character) {
		return spellings
	}
	decomposed := norm.NFD.String(character)
	letter, size := utf8.DecodeRuneInString(decomposed)
	for _, variant := range []rune{letter, unicode.SimpleFold(letter), unicode.SimpleFold(unicode.SimpleFold(letter))} {
		text := string(variant) + decomposed[size:]
		spellings = append(spellings, text, norm.NFC.String(text))
	}
	slices.Sort(spellings)
	return slices.Compact(spellings)
}

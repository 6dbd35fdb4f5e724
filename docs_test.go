package lumen_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	// relativeLinkPattern has the path and the anchor as its groups. A colon marks an absolute URL.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(path string) string {
	return codeBlockPattern.ReplaceAllString(string(must(os.ReadFile(path))), "")
}

// listAnchors returns the anchors that GitHub gives to the headings of a Markdown file.
func listAnchors(path string) []string {
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(path), -1) {
		base := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		anchor := base
		for suffix := 1; slices.Contains(anchors, anchor); suffix++ {
			anchor = fmt.Sprintf("%s-%d", base, suffix)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func TestRelativeLinksOfTheManualResolve(t *testing.T) {
	pages := slices.Concat([]string{"README.md", "CHANGELOG.md", "journal/README.md"}, must(filepath.Glob("docs/*.md")), must(filepath.Glob("docs/*/*.md")))
	for _, page := range pages {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(page), ""), -1) {
			target := page
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor := link[2]; anchor != "" && !slices.Contains(listAnchors(target), anchor) {
				t.Errorf("%s: %s has no heading with the anchor #%s", page, target, anchor)
			}
		}
	}
}

func TestJournalIndexListsEveryDecision(t *testing.T) {
	index := readProse("journal/README.md")
	for _, path := range must(filepath.Glob("journal/*.md")) {
		if name := filepath.Base(path); name != "README.md" && !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md has no link to %s", name)
		}
	}
}

func TestGuaranteesNameExistingTests(t *testing.T) {
	var sources strings.Builder
	for _, pattern := range []string{"*_test.go", "*/*_test.go", "*/*/*_test.go", "*/*/*/*_test.go"} {
		for _, path := range must(filepath.Glob(pattern)) {
			sources.Write(must(os.ReadFile(path)))
		}
	}
	for _, match := range regexp.MustCompile("`((?:Test|Fuzz)\\w+)`").FindAllStringSubmatch(readProse("docs/guarantees.md"), -1) {
		if !strings.Contains(sources.String(), "func "+match[1]+"(") {
			t.Errorf("docs/guarantees.md names %s, which no test file defines", match[1])
		}
	}
}

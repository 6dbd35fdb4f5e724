//go:build unix

package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestDocumentedMoveToANewRootKeyPublishesNames(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	d.writeFile("DOWNLOAD/letter.txt", "text")
	commandLine := regexp.MustCompile(`put DOWNLOAD.*`).Find(must(os.ReadFile("../../docs/publishing.md")))
	d.run(strings.Fields(strings.ReplaceAll(string(commandLine), "'", ""))...)
	requireContains(t, d.run("cat", "default/NAME/letter.txt"), "text")
}

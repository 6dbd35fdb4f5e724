package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/catalog"
)

// issuedListSuffix is appended to the root key's path. The file has the line "PUBLIC-KEY NAME" for each issued key.
const issuedListSuffix = ".issued"

// listIssuedNames returns the names that an offline machine can know: those of the list, and for keys from
// before the list, those of the key files in the directories of paths.
func listIssuedNames(rootKeyPath string, paths ...string) (names []string) {
	text, _ := os.ReadFile(rootKeyPath + issuedListSuffix) // The first key has no list.
	for line := range strings.Lines(string(text)) {
		_, name, _ := strings.Cut(strings.TrimRight(line, "\r\n"), " ")
		names = append(names, name)
	}
	for _, path := range paths {
		entries, _ := os.ReadDir(filepath.Dir(path))
		for _, entry := range entries {
			if !entry.Type().IsRegular() || filepath.Ext(entry.Name()) != ".key" {
				continue
			}
			if publisher, err := lumen.LoadPublisher(filepath.Join(filepath.Dir(path), entry.Name())); err == nil {
				names = append(names, publisher.Name())
			}
		}
	}
	return names
}

// recordIssuedName lists publisher beside the root key, and warns of the earlier names that are other spellings of its own.
func recordIssuedName(c *console, publisher *lumen.Publisher, rootKeyPath, outputPath string) {
	var equivalentNames []string
	for _, name := range listIssuedNames(rootKeyPath, rootKeyPath, outputPath) {
		isEquivalent := name != publisher.Name() && catalog.Fold(name) == catalog.Fold(publisher.Name())
		if isEquivalent && !slices.Contains(equivalentNames, name) {
			equivalentNames = append(equivalentNames, name)
			fmt.Fprintf(c.stderr, "Warning: %q and %q are one publisher, because names ignore letter case, so either key can replace the other's editions. "+
				"If they are two people, delete %s and choose another name.\n", publisher.Name(), name, quoteName(outputPath))
		}
	}
	list, err := os.OpenFile(rootKeyPath+issuedListSuffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		_, err = fmt.Fprintf(list, "%s %s\n", publisher.Public(), publisher.Name())
		err = errors.Join(err, list.Close())
	}
	if err != nil {
		c.printNote("The name is not recorded, so another spelling of it may get no warning: %v", err)
	}
}

package files

import (
	"errors"
	"testing"

	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestLostPageDoesNotMakeALinkAParent(t *testing.T) {
	parents := parentStack{directories: []parentDirectory{{}}, lostPages: []LostPage{{
		Page: manifest.Page{First: manifest.Position{Name: "m"}}, limit: &manifest.Position{Directory: "link", Name: "file"},
	}}}
	if _, err := parents.add(manifest.Entry{Position: manifest.Position{Name: "link"}, Type: manifest.EntrySymlink}); err != nil {
		t.Fatal(err)
	}
	if _, err := parents.add(manifest.Entry{Position: manifest.Position{Directory: "link", Name: "file"}}); !errors.Is(err, manifest.ErrInvalid) {
		t.Fatalf("got %v, expected manifest.ErrInvalid", err)
	}
}

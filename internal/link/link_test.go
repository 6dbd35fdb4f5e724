package link

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestReadingsAreInOrderOfLikelihood(t *testing.T) {
	cid := manifest.CID{}.String()
	for text, expected := range map[string][]string{
		"CID":                                        {"CID"},
		"CID/a%20b.txt":                              {"CID/a%20b.txt", "CID/a b.txt"},
		"CID/lumen/a/b?c#d":                          {"CID/lumen/a/b?c#d"},
		"/lumen/CID/a%20b":                           {"CID/a b", "CID/a%20b"},
		"<HTTPS://example.org/x/list/CID/a/>":        {"CID/a"},
		"example.org/lumen/CID/a.txt":                {"CID/a.txt"},
		"localhost:8080/lumen/CID/a?list":            {"CID/a", "CID/a?list"},
		"CID.lumen.localhost:8080/lumen/a/b":         {"CID/lumen/a/b"},
		"maria/letters/a.txt":                        {"maria/letters/a.txt"},
		"maria/list/a/b":                             {"maria/list/a/b"},
		"http://example.org/lumen/maria/letters/../": {"maria/letters"},
		"example.org/lumen/maria/letters":            {"maria/letters", "example.org/lumen/maria/letters"},
		"http://letters.maria.lumen.example.org/a":   {"maria/letters/a"},
		"https://example.org/lumen/#/lumen/a%20b/c":  {"a b/c", "a%20b/c"},
		"http://example.org/":                        nil,
		"http://example.org/lumen/bafkr4ishort/a":    nil,
		"letters": nil,
	} {
		readings, err := Parse(strings.Replace(text, "CID", cid, 1))
		var actual []string
		for _, reading := range readings {
			root := reading.Publisher + "/" + reading.Name
			if isCID(reading) {
				root = "CID"
			}
			actual = append(actual, path.Join(root, reading.Path))
		}
		if !slices.Equal(actual, expected) || (err == nil) != (expected != nil) {
			t.Errorf("%q has readings %q and error %v, expected %q", text, actual, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("http://" + manifest.CID{}.String() + ".lumen.localhost/a/../%2e%2e?x")
	f.Add("example.org/lumen/lumen/list/a/b/..")
	f.Fuzz(func(t *testing.T, text string) {
		readings, err := Parse(text)
		if (err == nil) != (len(readings) > 0) || len(readings) > maxReadingCount {
			t.Fatalf("%d readings with error %v", len(readings), err)
		}
		for _, reading := range readings {
			if strings.HasPrefix(reading.Path, "/") || strings.Contains("/"+reading.Path+"/", "/../") {
				t.Fatalf("path %q leaves the tree", reading.Path)
			}
		}
	})
}

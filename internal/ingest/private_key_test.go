//go:build unix

package ingest_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/source"
)

func generateKeyText(t *testing.T, save func(path string) error) string {
	path := filepath.Join(t.TempDir(), "key")
	must(0, save(path))
	return string(must(os.ReadFile(path)))
}

func TestPutRejectsPrivateKeys(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	text := generateKeyText(t, root.Save)
	_, withoutComment, _ := strings.Cut(text, "\n")
	for name, content := range map[string]string{
		"root or node key": text,
		"publisher key":    generateKeyText(t, must(identity.IssuePublisher(network, root, "Lucía")).Save),
		"CRLF":             strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-8 BOM":        "\ufeff" + withoutComment,
		"UTF-16LE":         must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
		"UTF-16BE":         must(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(withoutComment)),
		"no comment":       withoutComment,
		"upper case":       strings.ToUpper(text),
		"single quotes":    strings.ReplaceAll(withoutComment, `"`, "'"),
		"damaged":          strings.Replace(text, `public_key = "`, `public_key = "x`, 1),
		"later format":     strings.Replace(text, "format = 1", "format = 2", 1),
		"quoted in email":  "> " + strings.ReplaceAll(text, "\n", "\n> "),
		"several chunks":   text + strings.Repeat("x", chunk.MaxSize),
	} {
		t.Run(name, func(t *testing.T) {
			saver := filestest.InspectingSaver(func(data []byte) {
				if bytes.Contains(data, []byte(content[:len(withoutComment)])) {
					t.Error("a saved chunk contains the key file")
				}
			})
			directory := filestest.Tree{"a": "file:first", "b/photo.jpg": "file:" + content, "c/d": "file:last"}.Create(t)
			keyPath := filepath.Join(directory, "b/photo.jpg")
			for _, path := range []string{directory, keyPath} {
				if _, err := ingest.PutPath(t.Context(), saver, path, ingest.PutOptions{}); !errors.Is(err, source.ErrPrivateKey) || !strings.Contains(err.Error(), keyPath) {
					t.Errorf("PutPath(%s): got %v, expected ErrPrivateKey with the key's path", path, err)
				}
			}
			if _, err := ingest.PutReader(t.Context(), saver, iotest.OneByteReader(strings.NewReader(content)), ingest.PutOptions{}); !errors.Is(err, source.ErrPrivateKey) {
				t.Errorf("PutReader: got %v, expected ErrPrivateKey", err)
			}
		})
	}
}

func TestPutAcceptsFilesThatResembleKeys(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	publicPart, _, _ := strings.Cut(generateKeyText(t, root.Save), "private_key")
	directory := filestest.Tree{
		"root.key":     "file:a presentation",
		"network.toml": "file:" + generateKeyText(t, network.Save),
		"redacted":     "file:" + publicPart + `private_key = "..."`,
		"foreign":      fmt.Sprintf("file:private_key = \"%064d\"\n", 1),
		"underscores":  "file:_private_ke",
		"odd UTF-16":   "file:\xff\xfe_",
	}.Create(t)
	if _, err := ingest.PutPath(t.Context(), new(filestest.Store), directory, ingest.PutOptions{}); err != nil {
		t.Fatal(err)
	}
}

// BenchmarkPutSmallFiles has no network, so it shows the cost of reading and checking each file.
func BenchmarkPutSmallFiles(b *testing.B) {
	const fileCount, fileSize = 50_000, 4 << 10
	directory, data := b.TempDir(), filestest.MakeData(fileCount*fileSize, 1)
	for index := range fileCount {
		must(0, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), data[index*fileSize:][:fileSize], 0o644))
	}
	for b.Loop() {
		must(ingest.PutPath(b.Context(), filestest.InspectingSaver(func([]byte) {}), directory, ingest.PutOptions{}))
	}
}

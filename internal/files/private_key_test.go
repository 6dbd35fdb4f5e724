//go:build unix

package files

import (
	"bytes"
	"context"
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
	"github.com/lumen-archive/lumen/internal/upload"
)

func generateKeyText(t *testing.T, save func(path string) error) string {
	path := filepath.Join(t.TempDir(), "key")
	must(0, save(path))
	return string(must(os.ReadFile(path)))
}

// inspectingSaver passes each chunk to a function, and stores nothing.
type inspectingSaver func(data []byte)

func (inspect inspectingSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	inspect(data)
	return upload.Result{}, nil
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
			saver := inspectingSaver(func(data []byte) {
				if bytes.Contains(data, []byte(content[:len(withoutComment)])) {
					t.Error("a saved chunk contains the key file")
				}
			})
			directory := tree{"a": "file:first", "b/photo.jpg": "file:" + content, "c/d": "file:last"}.create(t)
			keyPath := filepath.Join(directory, "b/photo.jpg")
			for _, path := range []string{directory, keyPath} {
				if _, err := PutPath(t.Context(), saver, path, PutOptions{}); !errors.Is(err, ErrPrivateKey) || !strings.Contains(err.Error(), keyPath) {
					t.Errorf("PutPath(%s): got %v, expected ErrPrivateKey with the key's path", path, err)
				}
			}
			if _, err := PutReader(t.Context(), saver, iotest.OneByteReader(strings.NewReader(content)), PutOptions{}); !errors.Is(err, ErrPrivateKey) {
				t.Errorf("PutReader: got %v, expected ErrPrivateKey", err)
			}
		})
	}
}

func TestPutAcceptsFilesThatResembleKeys(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	publicPart, _, _ := strings.Cut(generateKeyText(t, root.Save), "private_key")
	directory := tree{
		"root.key":     "file:a presentation",
		"network.toml": "file:" + generateKeyText(t, network.Save),
		"redacted":     "file:" + publicPart + `private_key = "..."`,
		"foreign":      fmt.Sprintf("file:private_key = \"%064d\"\n", 1),
		"underscores":  "file:_private_ke",
		"odd UTF-16":   "file:\xff\xfe_",
	}.create(t)
	if _, err := PutPath(t.Context(), new(filestest.Store), directory, PutOptions{}); err != nil {
		t.Fatal(err)
	}
}

// BenchmarkPutSmallFiles has no network, so it shows the cost of reading and checking each file.
func BenchmarkPutSmallFiles(b *testing.B) {
	const fileCount, fileSize = 50_000, 4 << 10
	directory, data := b.TempDir(), makeData(fileCount*fileSize, 1)
	for index := range fileCount {
		must(0, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), data[index*fileSize:][:fileSize], 0o644))
	}
	for b.Loop() {
		must(PutPath(b.Context(), inspectingSaver(func([]byte) {}), directory, PutOptions{}))
	}
}

package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/media"
)

// headSize is how much of a file decides its type and encoding.
const headSize = chunk.BlockSize

// maxCharsetScanSize bounds the search for a character outside ASCII.
const maxCharsetScanSize = 1 << 20

// needsHead reports whether the Content-Type of a file of mediaType depends on its first bytes.
func needsHead(mediaType string) bool {
	return mediaType == "" || strings.HasPrefix(mediaType, "text/")
}

var encodingDeclaration = regexp.MustCompile(`(?i)charset\s*=|@charset|<\?xml`)

// countIncompleteBytes returns the length of the incomplete UTF-8 sequence that ends text, or 0.
func countIncompleteBytes(text []byte) int {
	for count := 1; count < utf8.UTFMax && count <= len(text); count++ {
		if tail := text[len(text)-count:]; !utf8.FullRune(tail) {
			return count
		}
	}
	return 0
}

func isOutsideASCII(b byte) bool { return b >= utf8.RuneSelf }
func isASCII(text []byte) bool   { return !slices.ContainsFunc(text, isOutsideASCII) }

// completeHead appends the rest of head's last character, if that is its only one outside ASCII.
func completeHead(head []byte, file *files.Reader) ([]byte, error) {
	count := countIncompleteBytes(head)
	if count == 0 || !isASCII(head[:len(head)-count]) {
		return head, nil
	}
	rest := make([]byte, utf8.UTFMax-count)
	length, err := file.PeekAt(rest, int64(len(head)))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return slices.Concat(head, rest[:length]), nil
}

// canDeclareEncoding reports whether files of mediaType can state an encoding, or inherit one.
func canDeclareEncoding(mediaType string) bool {
	return slices.Contains([]string{"text/html", "text/xml", "text/css", "text/javascript"}, mediaType)
}

// extendASCIIHead appends the first later bytes of a plain text file that can show its encoding, if head does not.
// It reads at most maxCharsetScanSize bytes, so only a response with the whole file can afford it.
func (g *gateway) extendASCIIHead(ctx context.Context, item files.Item, name string, head []byte) ([]byte, error) {
	mediaType := cmp.Or(media.FindType(name), media.DetectType(head))
	if item.Content.Size == int64(len(head)) || !isASCII(head) || !strings.HasPrefix(mediaType, "text/") || canDeclareEncoding(mediaType) {
		return head, nil
	}
	reader, err := g.resolver.Open(ctx, item)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if _, err := reader.Seek(int64(len(head)), io.SeekStart); err != nil {
		return nil, err
	}
	reader.SetReadAheadLimit(maxCharsetScanSize)
	text := bufio.NewReaderSize(io.LimitReader(reader, maxCharsetScanSize-int64(len(head))), headSize)
	for {
		sample, err := text.Peek(headSize)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		switch index := slices.IndexFunc(sample, isOutsideASCII); {
		case index > 0:
			_, _ = text.Discard(index) // Those bytes are buffered.
		case index == 0:
			return slices.Concat(head, sample), nil
		case err != nil:
			return head, nil
		default:
			_, _ = text.Discard(len(sample))
		}
	}
}

// formatContentType names the charset only of text that is UTF-8 and does not say otherwise,
// because the header overrides a declaration in the file.
func formatContentType(mediaType string, head []byte) string {
	isPartial := len(head) >= headSize
	if isPartial {
		head = head[:len(head)-countIncompleteBytes(head)]
	}
	// ISO-2022 and UTF-16 text can also be valid UTF-8.
	hasOtherEncoding := bytes.Contains(head, []byte("\x1b$")) || bytes.IndexByte(head, 0) >= 0
	isUTF8 := strings.HasPrefix(mediaType, "text/") && utf8.Valid(head) && !hasOtherEncoding
	isUTF8 = isUTF8 && (!isPartial || !isASCII(head)) // The rest can be in any superset of ASCII.
	if canDeclareEncoding(mediaType) {
		// These can also inherit an encoding, so an ASCII head decides nothing.
		isUTF8 = isUTF8 && !isASCII(head) && !encodingDeclaration.Match(head)
	}
	if isUTF8 {
		return mediaType + "; charset=utf-8"
	}
	return mediaType
}

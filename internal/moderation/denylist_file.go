package moderation

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/link"
)

// maxCommentReadings bounds the number signs of a line that are tried as the start of a comment.
const maxCommentReadings = 4

var (
	lineEndPattern = regexp.MustCompile(`\r\n|[\n\r\v\f\x{85}\x{2028}\x{2029}]`)
	commentPattern = regexp.MustCompile(`[\s\p{Zs}]+#`)
)

// fileLine is a line of a denylist that is not a comment.
type fileLine struct {
	number int
	// readings are what the line can mean, the likeliest first.
	readings []catalog.Reference
}

// readDenylist returns the valid lines by their text, and the error of the first invalid one.
func readDenylist(path string) (map[string]fileLine, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(textunicode.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return map[string]fileLine{}, fmt.Errorf("read the denylist: %w", err)
	}
	lines, err := parseDenylist(string(text))
	if err != nil {
		err = fmt.Errorf("denylist %s, %w", path, err)
	}
	return lines, err
}

func parseDenylist(text string) (lines map[string]fileLine, firstErr error) {
	// Joined files have a byte order mark in the middle, and pasted text has zero-width spaces.
	isBlank := func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' }
	lines = make(map[string]fileLine)
	for index, line := range lineEndPattern.Split(text, -1) {
		line = strings.TrimFunc(line, isBlank)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		if readings, err := parseLine(line); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("line %d: %w", index+1, err))
		} else {
			lines[line] = fileLine{number: index + 1, readings: readings}
		}
	}
	return lines, firstErr
}

// parseLine returns the readings of the whole line, and then of each part before a possible comment,
// since names and paths can contain " #" too.
func parseLine(line string) ([]catalog.Reference, error) {
	if strings.Contains(line, "\x00") {
		return nil, errors.New("the text has a zero byte; save the file as UTF-8")
	}
	readings, err := link.Parse(line)
	comments := commentPattern.FindAllStringIndex(line, maxCommentReadings)
	for index := len(comments) - 1; index >= 0; index-- {
		var shorter []catalog.Reference
		shorter, err = link.Parse(line[:comments[index][0]])
		readings = append(readings, shorter...)
	}
	if len(readings) == 0 {
		return nil, err
	}
	return readings, nil
}

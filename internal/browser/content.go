package browser

import (
	"context"
	"io"
	"strings"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/media"
)

// maxOpenRangeSize bounds the answer to a range without an end. A player asks for the next one when it needs it,
// whereas Firefox never cancels a response that it has stopped to use.
const maxOpenRangeSize = 8 << 20

// Content precedes the Length bytes of a read.
type Content struct {
	Length int64 `json:"length"`
	// ContentRange is empty unless the request has a range.
	ContentRange string `json:"contentRange"`
}

func (c *Client) sendContent(ctx context.Context, t target, rangeHeader string, send SendFunc) error {
	if t.item.IsDirectory() {
		return files.ErrIsDirectory
	}
	size := t.item.Content.Size
	part, content := media.Range{End: size}, Content{Length: size}
	if rangeHeader != "" && size > 0 {
		part, _ = media.ParseRange(strings.TrimPrefix(rangeHeader, "bytes="), size) // An invalid range is empty.
		if part.GetLength() == 0 {
			return errInvalidRange
		}
		if part.IsOpen {
			part.End = min(part.End, part.Start+maxOpenRangeSize)
		}
		content = Content{Length: part.GetLength(), ContentRange: part.FormatContentRange(size)}
	}
	if err := send(Message{Content: &content}); err != nil || size == 0 {
		return err
	}
	reader, err := c.Resolver.Open(ctx, t.item)
	if err != nil {
		return err
	}
	defer reader.Close()
	if _, err := reader.Seek(part.Start, io.SeekStart); err != nil {
		return err
	}
	reader.SetReadAheadLimit(part.End)
	_, err = reader.CopyTo(dataWriter(send), part.GetLength())
	return err
}

type dataWriter SendFunc

func (send dataWriter) Write(data []byte) (int, error) {
	if err := send(Message{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

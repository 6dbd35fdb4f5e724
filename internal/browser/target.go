package browser

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"path"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/media"
)

// sniffSize is how many bytes media.DetectType considers.
const sniffSize = 512

// Anchor is a link of the page. Name is valid UTF-8.
type Anchor struct {
	Name string `json:"name"`
	// Link is /lumen/CID/PATH or /lumen/PUBLISHER/NAME/PATH, percent-encoded. It is the fragment of the page's URL.
	Link string `json:"link"`
}

// Item describes a file or directory.
type Item struct {
	Anchor
	// PermanentLink has the CID of the root. All reads use it, so that none joins the ranges of two editions.
	PermanentLink string `json:"permanentLink"`
	// Parents start at the root.
	Parents     []Anchor `json:"parents"`
	IsDirectory bool     `json:"isDirectory"`
	Size        int64    `json:"size"`
	MediaType   string   `json:"mediaType"`
	// Entry is set if the root is that of a name.
	Entry *catalog.Entry `json:"entry,omitzero"`
}

// target is a reference, with the CID of its root, and what it leads to.
type target struct {
	reference catalog.Reference
	entry     *catalog.Entry
	item      files.Item
}

// findTarget returns the first reading of text that exists.
func (c *Client) findTarget(ctx context.Context, text string) (target, error) {
	references, firstErr := link.Parse(text)
	for _, reference := range references {
		t, err := c.resolveReference(ctx, reference)
		if !errors.Is(err, download.ErrNotFound) && !errors.Is(err, files.ErrPathNotFound) {
			return t, err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return target{}, firstErr
}

func (c *Client) resolveReference(ctx context.Context, reference catalog.Reference) (t target, err error) {
	t.reference = reference
	if reference.Name != "" {
		entry, err := c.Catalog.Resolve(ctx, reference.Publisher, reference.Name)
		if err != nil {
			return t, err
		}
		t.entry = &entry
		t.reference.CID = entry.CID
	}
	t.item, err = c.Resolver.Stat(ctx, t.reference.CID, reference.Path)
	if err == nil && !t.item.IsDirectory() {
		err = c.Resolver.CheckAllowed(ctx, t.item)
	}
	return t, err
}

func (c *Client) sendItem(ctx context.Context, t target, send SendFunc) error {
	anchors := listAnchors(t.reference)
	item := Item{
		Anchor: anchors[len(anchors)-1], Parents: anchors[:len(anchors)-1], Entry: t.entry,
		PermanentLink: formatLink(catalog.Reference{CID: t.reference.CID, Path: t.reference.Path}),
		IsDirectory:   t.item.IsDirectory(), Size: t.item.Content.Size,
	}
	if item.IsDirectory {
		return send(Message{Item: &item})
	}
	if t.entry != nil && t.reference.Path == "" {
		item.Name = t.entry.Name
	}
	if item.MediaType = media.FindType(item.Name); item.MediaType == "" {
		head, err := c.readHead(ctx, t.item)
		if err != nil {
			return err
		}
		item.MediaType = media.DetectType(head)
		if t.reference.Path == "" && path.Ext(item.Name) == "" {
			item.Name += media.FindExtension(item.MediaType)
		}
	}
	return send(Message{Item: &item})
}

func (c *Client) readHead(ctx context.Context, file files.Item) ([]byte, error) {
	reader, err := c.Resolver.Open(ctx, file)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	head := make([]byte, min(sniffSize, file.Content.Size))
	if len(head) > 0 {
		_, err = reader.PeekAt(head, 0)
	}
	return head, err
}

// listAnchors returns the root of reference, and each element of its path.
func listAnchors(reference catalog.Reference) []Anchor {
	names := strings.FieldsFunc(reference.Path, func(character rune) bool { return character == '/' })
	reference.Path = ""
	anchors := []Anchor{{Name: formatRoot(reference), Link: formatLink(reference)}}
	for _, name := range names {
		anchors = append(anchors, anchors[len(anchors)-1].newChild(name))
	}
	return anchors
}

func (a Anchor) newChild(name string) Anchor {
	return Anchor{Name: link.FormatName(name), Link: a.Link + "/" + url.PathEscape(name)}
}

func formatRoot(reference catalog.Reference) string {
	if reference.Name == "" {
		return reference.CID.String()
	}
	return reference.Publisher + "/" + reference.Name
}

func formatLink(reference catalog.Reference) string {
	segments := strings.Split(path.Join("/lumen", formatRoot(reference), reference.Path), "/")
	for index, segment := range segments {
		segments[index] = url.PathEscape(segment)
	}
	return strings.Join(segments, "/")
}

package receipts

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/upload"
)

// updateFormatVersion is that of a bundle with a base, which earlier releases must not take for a whole proof.
const updateFormatVersion = 2

// Update has the pages with which a tree was derived from Base, and implements ingest.Journal for them.
type Update struct {
	Base manifest.CID
	// BaseManifests are the pages of Base that were replaced, each after its parent. They show that every chunk
	// without receipts is one of Base.
	BaseManifests []*manifest.Manifest

	records bytes.Buffer
	err     error
}

// Add appends a saved page.
func (u *Update) Add(result upload.Result, manifestData []byte) {
	u.err = cmp.Or(u.err, writeRecord(&u.records, result, manifestData))
}

func (u *Update) writeRecords(output io.Writer) error {
	for _, shared := range u.BaseManifests {
		data, err := manifest.Encode(new(*shared)) // Encode sets fields.
		if err == nil {
			err = writeRecord(output, upload.Result{Key: chunk.Sum(data), Size: len(data)}, data)
		}
		if err != nil {
			return err
		}
	}
	_, err := output.Write(u.records.Bytes())
	return cmp.Or(u.err, err)
}

// isBaseRecord reports whether a line has a manifest of the bundle's base.
func (h header) isBaseRecord(result upload.Result) bool {
	return h.Base != nil && len(result.Receipts) == 0
}

// baseChunks has the sizes of the chunks that are known to be below a bundle's base.
type baseChunks map[manifest.CID]int

func (b baseChunks) addManifest(base manifest.CID, result upload.Result, data []byte) error {
	cid := manifest.CID{Key: chunk.Sum(data), IsManifest: true}
	if cid.Key != result.Key || cid != base && b[cid] != len(data) {
		return fmt.Errorf("chunk %s has no receipts, and is no manifest of the base %s", result.Key, base)
	}
	m, err := manifest.Decode(data)
	if err != nil {
		return err
	}
	for _, link := range m.ListLinks() {
		b[link.CID] = link.Size
	}
	return nil
}

package manifest

import "github.com/lumen-archive/lumen/internal/chunk"

// fileFanout gives one manifest of 52 KiB for a file of 4 GiB, and two levels up to 4 TiB.
const fileFanout = 1024

// SaveFunc receives each chunk that a builder produces, after all of its children. It owns data.
type SaveFunc func(cid CID, data []byte, children []Link) error

func (save SaveFunc) saveManifest(m *Manifest) (Link, error) {
	data, err := Encode(m)
	if err != nil {
		return Link{}, err
	}
	link := Link{CID: CID{Key: chunk.Sum(data), IsManifest: true}, Size: len(data)}
	return link, save(link.CID, data, m.ListLinks())
}

// FileBuilder builds the manifests of one file, in memory logarithmic in its size.
type FileBuilder struct {
	save   SaveFunc
	levels [][]Content // Parts without a manifest yet; levels[0] holds raw chunks.
	fanout int
}

// NewFileBuilder returns a builder that passes manifests to save.
func NewFileBuilder(save SaveFunc) *FileBuilder {
	return &FileBuilder{save: save, fanout: fileFanout}
}

// AddChunk appends a raw chunk to the file.
func (b *FileBuilder) AddChunk(link Link) error {
	return b.addPart(0, Content{Link: link, Size: int64(link.Size)})
}

func (b *FileBuilder) addPart(level int, part Content) error {
	if level == len(b.levels) {
		b.levels = append(b.levels, nil)
	}
	b.levels[level] = append(b.levels[level], part)
	if len(b.levels[level]) < b.fanout {
		return nil
	}
	return b.flushLevel(level)
}

// flushLevel moves a level's parts up as one part. A single part needs no manifest.
func (b *FileBuilder) flushLevel(level int) error {
	parts := b.levels[level]
	b.levels[level] = nil
	switch len(parts) {
	case 0:
		return nil
	case 1:
		return b.addPart(level+1, parts[0])
	}
	m := &Manifest{Type: TypeFile, Parts: parts}
	link, err := b.save.saveManifest(m)
	if err != nil {
		return err
	}
	return b.addPart(level+1, Content{Link: link, Size: m.Totals.Size})
}

// Finish returns the file's content. A file of one chunk is that chunk.
func (b *FileBuilder) Finish() (Content, error) {
	if len(b.levels) == 0 {
		return Content{}, nil
	}
	// Flushing the top level adds another, so this ends at a top level of one part.
	for level := 0; ; level++ {
		if level == len(b.levels)-1 && len(b.levels[level]) == 1 {
			return b.levels[level][0], nil
		}
		if err := b.flushLevel(level); err != nil {
			return Content{}, err
		}
	}
}

package manifest

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"github.com/ipfs/go-cid"
)

const (
	formatVersion = 1
	// linkTag is the CBOR tag of a DAG-CBOR link.
	linkTag = 42
)

// DAG-CBOR sorts map keys by length first, as canonical CBOR does. The options are constant, so
// EncMode cannot fail.
var encoding, _ = cbor.EncOptions{Sort: cbor.SortLengthFirst, NilContainers: cbor.NilContainerAsEmpty}.EncMode()

type encodedHeader struct {
	Version int  `cbor:"lumen"`
	Type    Type `cbor:"type"`
}

type encodedManifest struct {
	encodedHeader
	Parts       []encodedPart      `cbor:"parts,omitempty"`
	Chunks      []encodedLink      `cbor:"chunks,omitempty"`
	Directories []encodedDirectory `cbor:"directories,omitempty"`
	Pages       []encodedPage      `cbor:"pages,omitempty"`
}

type encodedLink struct {
	_    struct{} `cbor:",toarray"`
	CID  encodedCID
	Size int
}

type encodedPart struct {
	_    struct{} `cbor:",toarray"`
	Link encodedLink
	Size int64
}

type encodedDirectory struct {
	_       struct{} `cbor:",toarray"`
	Path    cbor.ByteString
	Entries []encodedEntry
}

type encodedEntry struct {
	_          struct{} `cbor:",toarray"`
	Name       cbor.ByteString
	Type       EntryType
	Size       int64
	ChunkIndex int
	Offset     int
	Target     cbor.ByteString
}

type encodedPage struct {
	_                struct{} `cbor:",toarray"`
	Link             encodedLink
	Size, EntryCount int64
	Directory, Name  cbor.ByteString
}

// encodedCID is a DAG-CBOR link: a tagged byte string of a zero byte and the binary CID.
type encodedCID CID

func (c encodedCID) MarshalCBOR() ([]byte, error) {
	return encoding.Marshal(cbor.Tag{Number: linkTag, Content: append([]byte{0}, CID(c).toIPFS().Bytes()...)})
}

func (c *encodedCID) UnmarshalCBOR(data []byte) error {
	var content []byte // The decoder skips the tag; Decode's comparison checks it.
	if err := cbor.Unmarshal(data, &content); err != nil {
		return err
	}
	decoded, err := cid.Cast(bytes.TrimPrefix(content, []byte{0}))
	if err != nil {
		return err
	}
	converted, err := convertCID(decoded)
	*c = encodedCID(converted)
	return err
}

func encodeLink(link Link) encodedLink {
	return encodedLink{CID: encodedCID(link.CID), Size: link.Size}
}

func (l encodedLink) decode() Link { return Link{CID: CID(l.CID), Size: l.Size} }

// Encode validates m, sets its Totals and returns its only valid encoding.
func Encode(m *Manifest) ([]byte, error) {
	if err := m.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	encoded := encodedManifest{encodedHeader: encodedHeader{Version: formatVersion, Type: m.Type}}
	switch m.Type {
	case TypeFile:
		for _, part := range m.Parts {
			encoded.Parts = append(encoded.Parts, encodedPart{Link: encodeLink(part.Link), Size: part.Size})
		}
	case TypeDirectory:
		encoded.encodeEntries(m)
	case TypeIndex:
		for _, page := range m.Pages {
			encoded.Pages = append(encoded.Pages, encodedPage{
				Link: encodeLink(page.Link), Size: page.Totals.Size, EntryCount: page.Totals.EntryCount,
				Directory: cbor.ByteString(page.First.Directory), Name: cbor.ByteString(page.First.Name),
			})
		}
	}
	data, err := encoding.Marshal(encoded)
	if err != nil {
		return nil, err
	}
	return data, checkSize(data)
}

func (e *encodedManifest) encodeEntries(m *Manifest) {
	chunkIndexes := make(map[Link]int)
	for index, link := range m.ListLinks() {
		chunkIndexes[link] = index
		e.Chunks = append(e.Chunks, encodeLink(link))
	}
	for index, entry := range m.Entries {
		if index == 0 || entry.Directory != m.Entries[index-1].Directory {
			e.Directories = append(e.Directories, encodedDirectory{Path: cbor.ByteString(entry.Directory)})
		}
		directory := &e.Directories[len(e.Directories)-1]
		directory.Entries = append(directory.Entries, encodedEntry{
			Name: cbor.ByteString(entry.Name), Type: entry.Type, Target: cbor.ByteString(entry.Target),
			Size: entry.Content.Size, ChunkIndex: chunkIndexes[entry.Content.Link], Offset: entry.Content.Offset,
		})
	}
}

// Decode parses and validates a manifest chunk. Every error wraps ErrInvalid.
func Decode(data []byte) (*Manifest, error) {
	if err := checkSize(data); err != nil {
		return nil, err
	}
	m, err := decodeFields(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	// Comparing with the one valid encoding rejects unknown fields, unused chunks and every
	// non-deterministic form of CBOR at once.
	canonical, err := Encode(m)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(canonical, data) {
		return nil, fmt.Errorf("%w: encoding is not canonical", ErrInvalid)
	}
	return m, nil
}

func decodeFields(data []byte) (*Manifest, error) {
	var encoded encodedManifest
	// The decoder continues after a type mismatch, so the version is known even if the rest differs.
	err := cbor.Unmarshal(data, &encoded)
	switch {
	case encoded.Version == 0:
		return nil, errors.New("chunk is not a Lumen manifest")
	case encoded.Version != formatVersion:
		return nil, fmt.Errorf("format version is %d, this build reads version %d", encoded.Version, formatVersion)
	case err != nil:
		return nil, err
	}
	m := &Manifest{Type: encoded.Type}
	for _, part := range encoded.Parts {
		m.Parts = append(m.Parts, Content{Link: part.Link.decode(), Size: part.Size})
	}
	for _, page := range encoded.Pages {
		m.Pages = append(m.Pages, Page{
			First: Position{Directory: string(page.Directory), Name: string(page.Name)},
			Link:  page.Link.decode(), Totals: Totals{Size: page.Size, EntryCount: page.EntryCount},
		})
	}
	for _, directory := range encoded.Directories {
		for _, fields := range directory.Entries {
			entry := Entry{
				Position: Position{Directory: string(directory.Path), Name: string(fields.Name)},
				Type:     fields.Type, Target: string(fields.Target),
			}
			if fields.Size != 0 {
				if fields.ChunkIndex < 0 || fields.ChunkIndex >= len(encoded.Chunks) {
					return nil, fmt.Errorf("entry %q refers to chunk %d of %d", entry.Path(), fields.ChunkIndex, len(encoded.Chunks))
				}
				entry.Content = Content{Link: encoded.Chunks[fields.ChunkIndex].decode(), Offset: fields.Offset, Size: fields.Size}
			}
			m.Entries = append(m.Entries, entry)
		}
	}
	return m, nil
}

func checkSize(data []byte) error {
	if len(data) > MaxSize {
		return fmt.Errorf("%w: size is %d bytes, limit is %d", ErrInvalid, len(data), MaxSize)
	}
	return nil
}

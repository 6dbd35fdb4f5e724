package parity

import (
	"cmp"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	formatVersion = 1
	// CopyCount is the number of chunks, each with a key and replicas of its own, that hold a list.
	CopyCount = 2
	// MaxListSize bounds the memory that decoding takes. It holds the pages of over 100 TB.
	MaxListSize = 1 << 20
)

// List describes the parity of the content below one manifest.
type List struct {
	Version int `cbor:"1,keyasint"`
	// Manifest is a copy of the manifest chunk, and Authorization permits storing it again. A page has neither.
	Manifest      []byte                 `cbor:"2,keyasint,omitempty"`
	Authorization identity.Authorization `cbor:"3,keyasint,omitempty"`
	Groups        []Group                `cbor:"4,keyasint,omitempty"`
	// Pages has the copies of further lists, which have only groups.
	Pages [][CopyCount]Ref `cbor:"5,keyasint,omitempty"`
	// Inherited is set in the list of an edition that extends another.
	Inherited *Inheritance `cbor:"7,keyasint,omitempty"`
}

// encodedList adds Group.ZeroedRanges, for which the array of a group has no element.
type encodedList struct {
	List
	ZeroedRanges []encodedRanges `cbor:"6,keyasint,omitempty"`
}

type encodedRanges struct {
	_          struct{} `cbor:",toarray"`
	GroupIndex uint
	Ranges     []Range
}

// CountGroups includes the groups of the list's pages, as if those were full.
func (l List) CountGroups() int { return len(l.Groups) + len(l.Pages)*groupsPerPage }

// Encode returns the chunks of the list's copies, which can be found by the key of its manifest.
func (l List) Encode() ([][]byte, error) {
	copies := make([][]byte, CopyCount)
	var searches errgroup.Group
	for index := range copies {
		searches.Go(func() error {
			data, err := l.encodeCopy(index)
			if err == nil {
				copies[index] = appendTrailer(data, chunk.Sum(l.Manifest))
			}
			return err
		})
	}
	return copies, searches.Wait()
}

// encodeCopy returns the list followed by copyIndex, which gives each copy its own key.
func (l List) encodeCopy(copyIndex int) ([]byte, error) {
	l.Version = formatVersion
	encoded := encodedList{List: l}
	for index, group := range l.Groups {
		if len(group.ZeroedRanges) > 0 {
			encoded.ZeroedRanges = append(encoded.ZeroedRanges, encodedRanges{GroupIndex: uint(index), Ranges: group.ZeroedRanges})
		}
	}
	data, err := cbor.Marshal(encoded)
	if len(data) > MaxListSize-maxTrailerSize {
		return nil, fmt.Errorf("parity list has %d bytes, limit is %d", len(data), MaxListSize)
	}
	return append(data, byte(copyIndex)), err
}

// DecodeList parses a list or a page. It checks no key: that is the caller's, for every chunk.
func DecodeList(data []byte) (*List, error) {
	var encoded encodedList
	_, err := cbor.UnmarshalFirst(data, &encoded)
	list := &encoded.List
	for _, zeroed := range encoded.ZeroedRanges {
		if zeroed.GroupIndex >= uint(len(list.Groups)) {
			return nil, fmt.Errorf("invalid parity list: it has %d groups, and zeroed ranges for index %d", len(list.Groups), zeroed.GroupIndex)
		}
		list.Groups[zeroed.GroupIndex].ZeroedRanges = zeroed.Ranges
	}
	if err == nil {
		err = list.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid parity list: %w", err)
	}
	return list, nil
}

func (l List) validate() (err error) {
	if l.Version != formatVersion {
		return fmt.Errorf("format version is %d, this build reads version %d", l.Version, formatVersion)
	}
	for _, group := range l.Groups {
		err = cmp.Or(err, group.validate())
	}
	for _, copies := range l.Pages {
		err = cmp.Or(err, validateRefs(copies[:], MaxListSize))
	}
	return err
}

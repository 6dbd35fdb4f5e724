package chunkfile

import (
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	retiredSuffix     = ".retired"
	damagedSuffix     = ".damaged"
	replicaCountInfix = ".replicas-"
)

// Entry is what the path of a chunk's file records.
type Entry struct {
	Key     chunk.Key
	Size    int32
	Part    Part
	Retired bool
}

// Kind says what a File is for.
type Kind uint8

// The values are stored in saved listings.
const (
	// Replica is a chunk's own file.
	Replica Kind = iota
	// PartialWrite is a write that is in progress, or that a crash has interrupted.
	PartialWrite
	// DamageMarker is an empty file beside a damaged replica.
	DamageMarker
	// ReplicaCountMarker is an empty file beside a chunk that should have File.ReplicaCount replicas.
	ReplicaCountMarker
)

// File is a parsed file name.
type File struct {
	Entry
	Kind         Kind
	ReplicaCount uint8
}

func (f File) formatName() string {
	name := f.Key.String() + "-" + strconv.Itoa(int(f.Size))
	if f.Retired {
		name += retiredSuffix
	}
	switch f.Kind {
	case PartialWrite:
		name += disk.TemporarySuffix
	case DamageMarker:
		name += damagedSuffix
	case ReplicaCountMarker:
		name += replicaCountInfix + strconv.Itoa(int(f.ReplicaCount))
	}
	return name
}

// parseName accepts exactly the results of formatName.
func parseName(name string) (file File, ok bool) {
	if baseName, isPartial := strings.CutSuffix(name, disk.TemporarySuffix); isPartial {
		name = baseName
		file.Kind = PartialWrite
	} else if baseName, isMarker := strings.CutSuffix(name, damagedSuffix); isMarker {
		name = baseName
		file.Kind = DamageMarker
	} else if baseName, countText, hasCount := strings.Cut(name, replicaCountInfix); hasCount {
		count, err := strconv.ParseUint(countText, 10, 8)
		if err != nil || strconv.FormatUint(count, 10) != countText {
			return File{}, false
		}
		name = baseName
		file.Kind = ReplicaCountMarker
		file.ReplicaCount = uint8(count)
	}
	file.Entry, ok = parseEntry(name)
	return file, ok
}

func parseEntry(name string) (entry Entry, ok bool) {
	name, entry.Retired = strings.CutSuffix(name, retiredSuffix)
	keyText, sizeText, _ := strings.Cut(name, "-")
	size, err := strconv.ParseUint(sizeText, 10, 32)
	if err != nil || size > chunk.MaxSize || (sizeText[0] == '0' && sizeText != "0") ||
		len(keyText) != hex.EncodedLen(len(entry.Key)) || keyText != strings.ToLower(keyText) {
		return Entry{}, false
	}
	entry.Size = int32(size)
	_, err = hex.Decode(entry.Key[:], []byte(keyText))
	return entry, err == nil
}

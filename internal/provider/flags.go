package provider

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

const (
	// MaxSpillFlags bounds the flags of one table to 17 KiB, which every change rewrites.
	MaxSpillFlags = 1024
	// SpillFlagSize is the size of an encoded flag: First, Last and Bits.
	SpillFlagSize = 8 + 8 + 1
)

// SpillFlag says that records of keys in its range may be on any node that shares Bits leading
// bits with the key.
type SpillFlag struct {
	keyspace.Range
	Bits uint8
}

// SpillFlags is an immutable list of disjoint flags in ascending order.
type SpillFlags []SpillFlag

func (flags SpillFlags) search(position uint64) int {
	return sort.Search(len(flags), func(index int) bool { return flags[index].Last >= position })
}

func (flags SpillFlags) find(position uint64) (SpillFlag, bool) {
	if index := flags.search(position); index < len(flags) && flags[index].First <= position {
		return flags[index], true
	}
	return SpillFlag{}, false
}

// implies reports whether adding flag would send no reader farther.
func (flags SpillFlags) implies(flag SpillFlag) bool {
	existing, isFound := flags.find(flag.First)
	return isFound && existing.Last >= flag.Last && existing.Bits <= flag.Bits
}

// GetRegion returns the positions that have a flag.
func (flags SpillFlags) GetRegion() keyspace.Set {
	var region keyspace.Set
	for _, flag := range flags {
		region = region.Append(flag.Range)
	}
	return region
}

// Clip returns the parts of flags that lie in region.
func (flags SpillFlags) Clip(region keyspace.Set) SpillFlags {
	var clipped SpillFlags
	for _, r := range region {
		for index := flags.search(r.First); index < len(flags) && flags[index].First <= r.Last; index++ {
			flag := flags[index]
			flag.First, flag.Last = max(flag.First, r.First), min(flag.Last, r.Last)
			clipped = append(clipped, flag)
		}
	}
	return clipped
}

// add returns flags that cover at least what flags and additions do, and send readers at least as
// far. Beyond MaxSpillFlags, the flags that are nearest to each other are joined.
func (flags SpillFlags) add(additions SpillFlags) SpillFlags {
	all := slices.Concat(flags, additions)
	slices.SortFunc(all, func(a, b SpillFlag) int { return cmp.Compare(a.First, b.First) })
	all = all.join(0)
	if len(all) <= MaxSpillFlags {
		return all
	}
	gaps := make([]uint64, len(all)-1)
	for index := range gaps {
		gaps[index] = all[index+1].First - all[index].Last
	}
	slices.Sort(gaps)
	return all.join(gaps[len(all)-MaxSpillFlags-1])
}

// join merges, in place, sorted flags that overlap or are at most maxGap apart.
func (flags SpillFlags) join(maxGap uint64) SpillFlags {
	joined := flags[:0]
	for _, flag := range flags {
		if len(joined) > 0 {
			if last := &joined[len(joined)-1]; flag.First <= last.Last || flag.First-last.Last <= maxGap {
				last.Last, last.Bits = max(last.Last, flag.Last), min(last.Bits, flag.Bits)
				continue
			}
		}
		joined = append(joined, flag)
	}
	return joined
}

// MarshalBinary returns SpillFlagSize bytes for each flag. It never fails.
func (flags SpillFlags) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(flags)*SpillFlagSize)
	for _, flag := range flags {
		data = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, flag.First), flag.Last), flag.Bits)
	}
	return data, nil
}

// UnmarshalBinary decodes flags, and refuses ranges that are reversed, overlap or are out of order.
func (flags *SpillFlags) UnmarshalBinary(data []byte) error {
	if len(data)%SpillFlagSize != 0 {
		return fmt.Errorf("spill flags of %d bytes, expected a multiple of %d", len(data), SpillFlagSize)
	}
	var decoded SpillFlags
	for encoded := range slices.Chunk(data, SpillFlagSize) {
		flag := SpillFlag{Bits: encoded[16]}
		flag.First, flag.Last = binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
		if flag.First > flag.Last || (len(decoded) > 0 && decoded[len(decoded)-1].Last >= flag.First) {
			return fmt.Errorf("spill flag %d, %016x to %016x, is out of order", len(decoded), flag.First, flag.Last)
		}
		decoded = append(decoded, flag)
	}
	*flags = decoded
	return nil
}

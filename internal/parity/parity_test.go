package parity

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func makeData(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

type chunkMap map[chunk.Key][]byte

func (chunks chunkMap) newBuilder() *Builder {
	save := func(data []byte) error {
		chunks[chunk.Sum(data)] = data
		return nil
	}
	return &Builder{Save: save, Authorize: func(key chunk.Key) identity.Authorization { return key[:] }}
}

// buildList protects members with an unlimited budget, and returns the first copy of their list.
func (chunks chunkMap) buildList(members [][]byte) []byte {
	builder := chunks.newBuilder()
	builder.AddProtectedFile(1 << 40)
	for _, data := range members {
		must(0, errors.Join(builder.Save(data), builder.Add(chunk.Sum(data), data)))
	}
	return must(builder.Finish([]byte("manifest")))[0]
}

func TestAnyShardsUpToTheParityCountAreReconstructed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, memberCount := range []int{1, 4, 13, 37, MaxMemberCount} {
		var members [][]byte
		for range memberCount {
			members = append(members, makeData(random, 8+random.IntN(3*chunk.BlockSize)))
		}
		chunks := chunkMap{}
		group := must(DecodeList(chunks.buildList(members))).Groups[0]
		shards := group.ListShards()
		for range 40 {
			lost := random.Perm(len(shards))[:1+random.IntN(len(group.Parity)+1)]
			decoder := NewDecoder(group, group.getShardSize())
			for index, shard := range shards {
				if !slices.Contains(lost, index) {
					decoder.Add(index, 0, chunks[shard.Key])
				}
			}
			target := shards[lost[0]]
			data, err := decoder.Decode(lost[0])
			if isDecoded := err == nil && bytes.HasPrefix(data, chunks[target.Key]); isDecoded != (len(lost) <= len(group.Parity)) {
				t.Fatalf("%d members, lost %v: decoded %t, error %v", memberCount, lost, isDecoded, err)
			}
			if !bytes.Equal(must(group.FindAuthorization(chunks[group.Metadata.Key], lost[0])), target.Key[:]) {
				t.Fatalf("shard %d has another's authorization", lost[0])
			}
		}
	}
}

// Stored parity is permanent, so neither the code nor the encoding may change with a library.
func TestFormatIsStable(t *testing.T) {
	chunks := chunkMap{}
	builder := chunks.newBuilder()
	for _, member := range [][]byte{{1}, {0, 1}} {
		builder.AddMember(chunk.Sum(member), member)
	}
	data := must(builder.EncodeLists([]byte("manifest"), []Group{must(builder.SaveGroup(1))}))[0]
	// The inverses of 60 xor 0 and 60 xor 1 in GF(2^8).
	if actual := chunks[must(DecodeList(data)).Groups[0].Parity[0].Key]; !bytes.Equal(actual, []byte{0xab, 0x0c}) {
		t.Errorf("parity is %x", actual)
	}
	if key := chunk.Sum(data).String(); key != "0d194d25b1e145a1783d6f90d65a5ca064e32a431643d1907ecc95446c8a21c9" {
		t.Errorf("the list's key is %s", key)
	}
}

func TestTrailerMakesACandidateOfAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, size := range []int{1, 900, 1024, 4000, 33_000} {
		manifest := chunk.Key(makeData(random, 32))
		data := appendTrailer(makeData(random, size), manifest)
		if !IsCandidate(manifest, Ref{Key: chunk.Sum(data), Size: len(data)}) || len(data) > size+maxTrailerSize {
			t.Errorf("size %d: key %s and size %d do not match manifest %s", size, chunk.Sum(data), len(data), manifest)
		}
	}
}

func TestCostOverTheCatalogOfPeak(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var contentBytes, parityBytes int64
	for range 100_000 {
		if size := int64(50e6 * math.Exp(0.8*random.NormFloat64())); size >= 20e6 && size <= 1e9 {
			contentBytes += size
			parityBytes += EstimateSize(size)
		}
	}
	ratio := float64(parityBytes) / float64(contentBytes)
	t.Logf("parity adds %.1f%%", 100*ratio)
	if ratio > 0.125 {
		t.Error("expected at most 12.5%")
	}
}

func FuzzDecodeList(f *testing.F) {
	f.Add(chunkMap{}.buildList([][]byte{{1}, make([]byte, 2*chunk.BlockSize)}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		list, err := DecodeList(data)
		if err != nil {
			return
		}
		for _, group := range list.Groups {
			// A valid group makes no offset exceed its metadata.
			_, _ = group.FindAuthorization(make([]byte, group.Metadata.Size), 0)
		}
	})
}

func BenchmarkAppendTrailer(b *testing.B) {
	random := rand.New(rand.NewPCG(7, 8))
	for b.Loop() {
		appendTrailer(makeData(random, 1400), chunk.Key(makeData(random, 32)))
	}
}

func BenchmarkBuildGroup(b *testing.B) {
	data := makeData(rand.New(rand.NewPCG(9, 10)), chunk.MaxSize)
	b.SetBytes(MaxMemberCount * chunk.MaxSize)
	for b.Loop() {
		builder := Builder{Save: func([]byte) error { return nil }, Authorize: func(chunk.Key) identity.Authorization { return nil }}
		for index := range byte(MaxMemberCount) {
			must(0, builder.Add(chunk.Key{index}, data))
		}
	}
}

func TestFullChunkLeavesTheParityOfSmallMembers(t *testing.T) {
	random, chunks := rand.New(rand.NewPCG(11, 12)), chunkMap{}
	builder := Builder{Authorize: func(chunk.Key) identity.Authorization { return nil }, Save: func(data []byte) error {
		chunks[chunk.Sum(data)] = data
		return nil
	}}
	sizes := slices.Concat(slices.Repeat([]int{100_000}, MaxMemberCount-1), slices.Repeat([]int{chunk.MaxSize}, 4))
	for _, size := range sizes {
		data := makeData(random, size)
		must(0, builder.Add(chunk.Sum(data), data))
	}
	var shapes [][2]int
	for _, group := range must(DecodeList(must(builder.Finish([]byte("manifest")))[0])).Groups {
		shapes = append(shapes, [2]int{len(group.Members), len(group.Parity)})
	}
	if expected := [][2]int{{MaxMemberCount - 1, MaxParityCount}, {4, 1}}; !slices.Equal(shapes, expected) {
		t.Fatalf("the groups have %v members and parity chunks, expected %v", shapes, expected)
	}
}

func TestGroupsGetTwoParityChunksOrAreReported(t *testing.T) {
	data := make([]byte, chunk.MaxSize)
	for _, test := range []struct {
		size, expectedParityCount int
		// expectedReports counts the reported chunks by their parity count.
		expectedReports [MinParityCount]int
	}{
		{300_000, 0, [2]int{1, 0}},
		{2*chunk.MaxSize + 1000, 2, [2]int{2, 0}}, // Only the short chunk is a member.
		{20e6, 1, [2]int{0, 5}},
		{33e6, 1, [2]int{0, 8}},
		{35e6, 2, [2]int{}},
		{61 * chunk.MaxSize, MaxParityCount + 2, [2]int{}},
	} {
		var reports [MinParityCount]int
		var parityCount, savedBytes int
		builder := Builder{
			Authorize:        func(chunk.Key) identity.Authorization { return nil },
			OnGroup:          func(group Group) { parityCount += len(group.Parity) },
			OnUnderprotected: func(_ Ref, count int) { reports[count]++ },
			Save: func(saved []byte) error {
				savedBytes += len(saved)
				return nil
			},
		}
		for offset := 0; offset < test.size; offset += chunk.MaxSize {
			must(0, builder.Add(chunk.Key{byte(offset / chunk.MaxSize)}, data[:min(test.size-offset, chunk.MaxSize)]))
		}
		must(0, builder.CloseGroup())
		if parityCount != test.expectedParityCount || reports != test.expectedReports || int64(savedBytes) > EstimateSize(int64(test.size)) {
			t.Errorf("%d bytes: %d parity chunks of %d bytes in all, reports %v; expected %+v and at most %d bytes",
				test.size, parityCount, savedBytes, reports, test, EstimateSize(int64(test.size)))
		}
	}
}

package chunkfile

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const testPart, testVersion = Part(7), Version(12345)

func makeListing(t testing.TB, fileCount int) (files []File, encoded []byte) {
	for index := range fileCount {
		entry := Entry{Key: chunk.Key{byte(index), byte(index >> 8)}, Size: int32(chunk.MaxSize - index), Part: testPart, Retired: index%3 == 0}
		files = append(files, File{Entry: entry, Kind: Kind(index % 4), ReplicaCount: uint8(index)})
	}
	return files, encodeFiles(t, files, testVersion)
}

func encodeFiles(t testing.TB, files []File, version Version) []byte {
	var output bytes.Buffer
	err := encodeListing(&output, testPart, version, func(add func(File)) error {
		for _, file := range files {
			add(file)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func decodeFiles(encoded []byte) (files []File, version Version, err error) {
	version, err = decodeListing(bytes.NewReader(encoded), testPart, func(file File, _ Version) { files = append(files, file) })
	return files, version, err
}

func TestListingSurvivesARoundTrip(t *testing.T) {
	for _, fileCount := range []int{0, 1, maxFrameRecords, 2*maxFrameRecords + 1} {
		expected, encoded := makeListing(t, fileCount)
		if files, version, err := decodeFiles(encoded); err != nil || version != testVersion || !slices.Equal(files, expected) {
			t.Errorf("%d files came back as %d, with version %d and error %v", fileCount, len(files), version, err)
		}
	}
}

func TestDamagedListingFailsAndYieldsOnlyIntactFiles(t *testing.T) {
	expected, encoded := makeListing(t, 3)
	for offset := range encoded {
		flipped := slices.Clone(encoded)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, encoded[:offset]} {
			if files, _, err := decodeFiles(damaged); err == nil || !slices.Equal(files, expected[:len(files)]) {
				t.Fatalf("damage at offset %d gave the files %v and error %v", offset, files, err)
			}
		}
	}
}

func FuzzDecodeListing(f *testing.F) {
	_, encoded := makeListing(f, 5)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		files, version, err := decodeFiles(encoded)
		if err != nil {
			return
		}
		if again, _, err := decodeFiles(encodeFiles(t, files, version)); err != nil || !slices.Equal(again, files) {
			t.Errorf("the listing changed in a round trip, with error %v", err)
		}
	})
}

package parity

import (
	"encoding/binary"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestGroupOfNoncesHasTheKeysOfItsLists(t *testing.T) {
	const first = 5 * nonceGroupLength
	for _, size := range []int{68, 1020, 1028, 3500, 7300} {
		data := make([]byte, size)
		last, leftSubtrees := hashAllButLastBlock(data)
		for index, output := range hashNonces(last, leftSubtrees, first) {
			binary.LittleEndian.PutUint32(data[size-int(last.BlockLen):], uint32(first+index))
			if key := chunk.Sum(data); output[0] != binary.LittleEndian.Uint32(key[:]) {
				t.Errorf("size %d, nonce %d: the first word is %#x, expected that of %s", size, first+index, output[0], key)
			}
		}
	}
}

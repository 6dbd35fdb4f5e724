package wire

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestEachCopyPrecedesTheReadersOfItsChunk(t *testing.T) {
	ordered := []Get{
		{Copy: true, RemainingBytes: chunk.BlockSize},
		{RemainingBytes: chunk.BlockSize},
		{Copy: true, RemainingBytes: chunk.MaxSize / 2},
		{Copy: true, RemainingBytes: chunk.MaxSize},
		{RemainingBytes: 2 * chunk.BlockSize},
		{},
	}
	for index, get := range ordered[1:] {
		if previous := ordered[index]; previous.GetPriority() >= get.GetPriority() {
			t.Errorf("%+v does not precede %+v", previous, get)
		}
	}
}

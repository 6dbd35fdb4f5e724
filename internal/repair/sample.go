package repair

import (
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// keySample is a uniform sample of up to wire.MaxRepairKeys keys, so that chunks that cannot be
// repaired do not hide the others.
type keySample struct {
	keys      []chunk.Key
	seenCount int
}

func (s *keySample) add(key chunk.Key) {
	if s.seenCount++; len(s.keys) < wire.MaxRepairKeys {
		s.keys = append(s.keys, key)
	} else if index := rand.N(s.seenCount); index < len(s.keys) {
		s.keys[index] = key
	}
}

package parity

import "github.com/lumen-archive/lumen/internal/chunk"

// AppendAddressTrailer appends 64 to 319 bytes to data, after which its key is in GetKeyRange(address)
// and its size modulo 256 is GetSizeTag(address). Catalog entries are found in the same way as lists.
func AppendAddressTrailer(data []byte, address chunk.Key) []byte { return appendTrailer(data, address) }

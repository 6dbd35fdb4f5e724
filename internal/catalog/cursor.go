package catalog

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/voter"
)

// ErrInvalidCursor reports a cursor that is damaged, or that is of another network or filter.
var ErrInvalidCursor = errors.New("invalid catalog cursor")

// Cursor is opaque text that stands for the entries that a listing has delivered. The empty one stands for none.
type Cursor string

// shardCursors is a decoded Cursor.
type shardCursors [voter.ShardCount][]byte

const cursorChecksumSize = 8

// computeCursorChecksum binds a cursor to its network and query. With others, it would skip entries.
func computeCursorChecksum(network identity.NetworkID, query Query, body []byte) []byte {
	scope := fmt.Appendf(nil, "%x %q %q %q %v ", network, Fold(query.Publisher), Fold(query.Name), query.Search, query.getKeys())
	if query.Edition > 0 {
		scope = fmt.Appendf(scope, "@%d ", query.Edition)
	}
	checksum := identity.DeriveStatementKey("catalog-cursor/1", append(scope, body...))
	return checksum[:cursorChecksumSize]
}

func (s *shardCursors) encode(network identity.NetworkID, query Query) Cursor {
	body, _ := cbor.Marshal(s) // Byte strings always encode.
	return Cursor(base64.RawURLEncoding.EncodeToString(append(body, computeCursorChecksum(network, query, body)...)))
}

func (c Cursor) decode(network identity.NetworkID, query Query) (shards shardCursors, err error) {
	text := strings.TrimSpace(strings.TrimPrefix(string(c), "\ufeff")) // An editor may have saved it.
	if text == "" {
		return shards, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	bodySize := max(len(data)-cursorChecksumSize, 0)
	body, checksum := data[:bodySize], data[bodySize:]
	if err != nil || string(checksum) != string(computeCursorChecksum(network, query, body)) || cbor.Unmarshal(body, &shards) != nil {
		return shards, fmt.Errorf("%w: it is damaged, or a listing of another network or with another filter has produced it", ErrInvalidCursor)
	}
	return shards, nil
}

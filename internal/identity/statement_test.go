package identity

import (
	"crypto/rand"
	"testing"

	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestStatementKeyEqualsDeriveKey(t *testing.T) {
	statement := make([]byte, 1100)
	_, _ = rand.Read(statement) // It never fails.
	for size := range statement {
		var expected chunk.Key
		blake3.DeriveKey(expected[:], "lumen/test/1", statement[:size])
		if actual := DeriveStatementKey("test/1", statement[:size]); actual != expected {
			t.Fatalf("%d bytes have the key %s, expected %s", size, actual, expected)
		}
	}
}

func BenchmarkDeriveStatementKey(b *testing.B) {
	for statement := make([]byte, 64); b.Loop(); {
		DeriveStatementKey("test/1", statement)
	}
}

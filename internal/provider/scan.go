package provider

import (
	"encoding/binary"

	"go.etcd.io/bbolt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

const holderTagSize = 8

// HolderTag is the first 8 bytes of a holder's public key.
type HolderTag uint64

// GetHolderTag returns the tag of holder.
func GetHolderTag(holder identity.PublicKey) HolderTag {
	return HolderTag(keyspace.GetPosition(holder))
}

// IndexEntry is the summary of one key's records.
type IndexEntry struct {
	Key    chunk.Key
	Digest Digest
	// Holders have a receipt that they have not withdrawn. The slice is reused for the next entry.
	Holders []HolderTag
}

// Scan visits the keys in region, in ascending order, until visit returns false. visit runs
// inside a read transaction, so it must not block or call the table.
func (t *Table) Scan(region keyspace.Set, visit func(*IndexEntry) bool) error {
	return t.view(func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(indexBucket).Cursor()
		var entry IndexEntry
		for _, r := range region {
			first := r.GetFirstKey()
			for key, value := cursor.Seek(first[:]); key != nil && binary.BigEndian.Uint64(key) <= r.Last; key, value = cursor.Next() {
				entry.Key, entry.Digest, entry.Holders = chunk.Key(key), Digest(value), entry.Holders[:0]
				for tags := value[len(Digest{}):]; len(tags) > 0; tags = tags[holderTagSize:] {
					entry.Holders = append(entry.Holders, HolderTag(binary.BigEndian.Uint64(tags)))
				}
				if !visit(&entry) {
					return nil
				}
			}
		}
		return nil
	})
}

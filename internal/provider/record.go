package provider

import (
	"bytes"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// MaxRecordsPerKey bounds one key's records, withdrawals included.
const MaxRecordsPerKey = 32

// HolderTag is the first 8 bytes of a holder's public key.
type HolderTag uint64

// GetHolderTag returns the tag of holder.
func GetHolderTag(holder identity.PublicKey) HolderTag {
	return HolderTag(keyspace.GetPosition(holder))
}

// Record is the latest statement of one holder about one chunk: a receipt or a withdrawal. A
// withdrawal's Size is zero, and its Nonce, which is not signed, is that of the receipt that it voids.
type Record struct {
	identity.Receipt
	IsWithdrawal bool
	// IsFromSigner means that the signer itself has just sent the record. It is never encoded.
	IsFromSigner bool
}

// NewWithdrawalRecord returns withdrawal as a record.
func NewWithdrawalRecord(withdrawal identity.Withdrawal) Record {
	return Record{IsWithdrawal: true, Receipt: identity.Receipt{
		Key: withdrawal.Key, Signer: withdrawal.Signer, Epoch: withdrawal.Epoch, Signature: withdrawal.Signature,
	}}
}

// Verify checks the holder's signature.
func (r Record) Verify(network identity.NetworkID) error {
	if r.IsWithdrawal {
		return identity.Withdrawal{Key: r.Key, Signer: r.Signer, Epoch: r.Epoch, Signature: r.Signature}.Verify(network)
	}
	return r.Receipt.Verify(network)
}

// Supersedes reports whether r replaces other, a record of the same holder and key.
func (r Record) Supersedes(other Record) bool {
	switch {
	case r.IsWithdrawal:
		return !other.IsWithdrawal && r.voids(other)
	case other.IsWithdrawal:
		return !other.voids(r)
	}
	return r.Epoch > other.Epoch
}

// voids reports whether the withdrawal r applies to receipt. The epoch alone does not decide it: a
// holder with a wiped disk and a clock that went back signs new receipts with a lower epoch.
func (r Record) voids(receipt Record) bool {
	return r.Epoch >= receipt.Epoch && (r.IsFromSigner || r.Nonce == receipt.Nonce)
}

func isWithdrawal(r Record) bool { return r.IsWithdrawal }

// Group is the records of one key. In a table or a message there is at most one for each holder, in
// ascending order of holder.
type Group struct {
	Key     chunk.Key
	Records []Record
	// Authorization is empty if none is known. Its publisher may be revoked.
	Authorization identity.Authorization
}

func (g Group) findSigner(signer identity.PublicKey) (index int, isFound bool) {
	return slices.BinarySearchFunc(g.Records, signer, func(r Record, signer identity.PublicKey) int {
		return bytes.Compare(r.Signer[:], signer[:])
	})
}

// IsChangedBy reports whether merging record would change g. A withdrawal only ever replaces a receipt,
// so one that has expired does not return from a neighbor.
func (g Group) IsChangedBy(record Record) bool {
	index, isFound := g.findSigner(record.Signer)
	if !isFound {
		return !record.IsWithdrawal
	}
	return record.Supersedes(g.Records[index])
}

// Subtract returns g with only those records that would change other.
func (g Group) Subtract(other Group) Group {
	g.Records = slices.DeleteFunc(slices.Clone(g.Records), func(record Record) bool { return !other.IsChangedBy(record) })
	return g
}

// ListHolders returns the tags of the signers of g's receipts.
func (g Group) ListHolders() (holders []HolderTag) {
	for _, record := range g.Records {
		if !record.IsWithdrawal {
			holders = append(holders, GetHolderTag(record.Signer))
		}
	}
	return holders
}

// getMedianSize returns the size of the chunk unless half of its receipts are false, or 0 if there is none.
func (g Group) getMedianSize() uint32 {
	sizes := make([]uint32, 0, MaxRecordsPerKey)
	for _, record := range g.Records {
		if !record.IsWithdrawal {
			sizes = append(sizes, min(record.Size, chunk.MaxSize))
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2]
}

// mergeRecord may leave g with more than MaxRecordsPerKey records.
func (g *Group) mergeRecord(record Record) (isChanged bool) {
	if !g.IsChangedBy(record) {
		return false
	}
	record.IsFromSigner = false
	index, isFound := g.findSigner(record.Signer)
	if !isFound {
		g.Records = slices.Insert(g.Records, index, record)
		return true
	}
	if record.IsWithdrawal {
		record.Nonce = g.Records[index].Nonce
	}
	g.Records[index] = record
	return true
}

// removeFirst removes the first record for which matches is true, and reports whether there was one.
func (g *Group) removeFirst(matches func(Record) bool) bool {
	index := slices.IndexFunc(g.Records, matches)
	if index >= 0 {
		g.Records = slices.Delete(g.Records, index, index+1)
	}
	return index >= 0
}

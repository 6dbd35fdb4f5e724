package provider

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// MaxRecordsPerKey bounds one key's records. It allows for five replicas and years of
	// replacements.
	MaxRecordsPerKey = 32
	// recordSize covers kind, signer, epoch, size, nonce and signature. The key is stored once
	// per group.
	recordSize = 1 + 32 + 8 + 4 + 16 + 64
	// MaxGroupSize is the size of the largest encoded Group.
	MaxGroupSize = groupHeaderSize + MaxRecordsPerKey*recordSize

	groupHeaderSize = len(chunk.Key{}) + 1
)

// Record is the latest statement of one holder about one chunk: a receipt, or a withdrawal, whose
// Size and Nonce are zero.
type Record struct {
	identity.Receipt
	IsWithdrawal bool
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

// Supersedes orders the records of one holder and key: by epoch, then a withdrawal over a receipt.
func (r Record) Supersedes(other Record) bool {
	return r.Epoch > other.Epoch || (r.Epoch == other.Epoch && r.IsWithdrawal && !other.IsWithdrawal)
}

// Digest summarizes the records of one key, or of a range of keys.
type Digest [16]byte

// Group is the records of one key, at most one per holder, in ascending order of holder.
type Group struct {
	Key     chunk.Key
	Records []Record
}

func (g Group) findSigner(signer identity.PublicKey) (index int, isFound bool) {
	return slices.BinarySearchFunc(g.Records, signer, func(r Record, signer identity.PublicKey) int {
		return bytes.Compare(r.Signer[:], signer[:])
	})
}

// IsChangedBy reports whether merging record would change g.
func (g Group) IsChangedBy(record Record) bool {
	index, isFound := g.findSigner(record.Signer)
	return !isFound || record.Supersedes(g.Records[index])
}

// merge applies record, and reports whether it fits. A full group gives up only withdrawals and the
// receipts of departed holders, so no peer can push out a live holder's receipt.
func (g *Group) merge(record Record, departed map[HolderTag]bool) bool {
	index, isFound := g.findSigner(record.Signer)
	if isFound {
		if record.Supersedes(g.Records[index]) {
			g.Records[index] = record
		}
		return true
	}
	if len(g.Records) >= MaxRecordsPerKey {
		isExpendable := func(r Record) bool { return r.IsWithdrawal || departed[GetHolderTag(r.Signer)] }
		if isExpendable(record) {
			return true
		}
		displaced := slices.IndexFunc(g.Records, isExpendable)
		if displaced < 0 {
			return false
		}
		g.Records = slices.Delete(g.Records, displaced, displaced+1)
		index, _ = g.findSigner(record.Signer)
	}
	g.Records = slices.Insert(g.Records, index, record)
	return true
}

// computeDigest omits nonces and signatures, so that two receipts of one epoch are equivalent.
func (g Group) computeDigest() Digest {
	buffer := append(make([]byte, 0, 512), g.Key[:]...)
	for _, record := range g.Records {
		buffer = record.appendVersion(buffer)
	}
	sum := blake3.Sum256(buffer)
	return Digest(sum[:len(Digest{})])
}

func (r Record) appendVersion(buffer []byte) []byte {
	var kind byte
	if r.IsWithdrawal {
		kind = 1
	}
	return binary.BigEndian.AppendUint64(append(append(buffer, kind), r.Signer[:]...), r.Epoch)
}

func appendRecords(buffer []byte, records []Record) []byte {
	for _, record := range records {
		buffer = binary.BigEndian.AppendUint32(record.appendVersion(buffer), record.Size)
		buffer = append(append(buffer, record.Nonce[:]...), record.Signature[:]...)
	}
	return buffer
}

func decodeRecords(key chunk.Key, data []byte) (Group, error) {
	if len(data) == 0 || len(data)%recordSize != 0 || len(data) > MaxRecordsPerKey*recordSize {
		return Group{}, fmt.Errorf("records of %s: %d bytes, expected 1 to %d records of %d", key, len(data), MaxRecordsPerKey, recordSize)
	}
	group := Group{Key: key, Records: make([]Record, 0, len(data)/recordSize)}
	for encoded := range slices.Chunk(data, recordSize) {
		record := Record{IsWithdrawal: encoded[0] == 1, Receipt: identity.Receipt{
			Key:       key,
			Signer:    identity.PublicKey(encoded[1:]),
			Epoch:     binary.BigEndian.Uint64(encoded[33:]),
			Size:      binary.BigEndian.Uint32(encoded[41:]),
			Nonce:     identity.Nonce(encoded[45:]),
			Signature: identity.Signature(encoded[61:]),
		}}
		if encoded[0] > 1 {
			return Group{}, fmt.Errorf("records of %s: unknown kind %d", key, encoded[0])
		}
		if count := len(group.Records); count > 0 && bytes.Compare(group.Records[count-1].Signer[:], record.Signer[:]) >= 0 {
			return Group{}, fmt.Errorf("records of %s: holder %s is out of order", key, record.Signer)
		}
		group.Records = append(group.Records, record)
	}
	return group, nil
}

// AppendGroup appends the key, the number of records and the records to buffer.
func AppendGroup(buffer []byte, group Group) []byte {
	return appendRecords(append(append(buffer, group.Key[:]...), byte(len(group.Records))), group.Records)
}

// DecodeGroups parses a sequence of groups without verifying their signatures.
func DecodeGroups(data []byte) ([]Group, error) {
	var groups []Group
	for len(data) > 0 {
		if len(data) < groupHeaderSize || len(data) < groupHeaderSize+int(data[groupHeaderSize-1])*recordSize {
			return nil, errors.New("truncated group of provider records")
		}
		end := groupHeaderSize + int(data[groupHeaderSize-1])*recordSize
		group, err := decodeRecords(chunk.Key(data), data[groupHeaderSize:end])
		if err != nil {
			return nil, err
		}
		groups, data = append(groups, group), data[end:]
	}
	return groups, nil
}

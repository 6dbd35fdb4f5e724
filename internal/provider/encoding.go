package provider

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// recordSize covers kind, signer, epoch, size, nonce and signature. A group has the key once.
	recordSize      = 1 + 32 + 8 + 4 + 16 + 64
	groupHeaderSize = len(chunk.Key{}) + 1
	// MaxGroupSize is the size of the largest encoded Group.
	MaxGroupSize = groupHeaderSize + MaxRecordsPerKey*recordSize + 1 + identity.MaxAuthorizationSize
)

var errTruncatedGroup = errors.New("truncated group of provider records")

// AppendGroup appends the key, the number of records, the records, the length of the authorization and its bytes to buffer.
func AppendGroup(buffer []byte, group Group) []byte {
	buffer = append(append(buffer, group.Key[:]...), byte(len(group.Records)))
	for _, record := range group.Records {
		var kind byte
		if record.IsWithdrawal {
			kind = 1
		}
		buffer = append(append(buffer, kind), record.Signer[:]...)
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, record.Epoch), record.Size)
		buffer = append(append(buffer, record.Nonce[:]...), record.Signature[:]...)
	}
	return append(append(buffer, byte(len(group.Authorization))), group.Authorization...)
}

// DecodeGroups parses a sequence of groups, each with at least one record, without verifying them.
func DecodeGroups(data []byte) ([]Group, error) {
	var groups []Group
	for len(data) > 0 {
		group, rest, err := decodeGroup(data)
		if err != nil {
			return nil, err
		}
		if len(group.Records) == 0 {
			return nil, fmt.Errorf("the group of %s has no records", group.Key)
		}
		groups = append(groups, group)
		data = rest
	}
	return groups, nil
}

// decodeGroup returns a group that does not refer to the memory of data.
func decodeGroup(data []byte) (group Group, rest []byte, err error) {
	if len(data) < groupHeaderSize {
		return Group{}, nil, errTruncatedGroup
	}
	end := groupHeaderSize + int(data[groupHeaderSize-1])*recordSize
	if len(data) < end {
		return Group{}, nil, errTruncatedGroup
	}
	group, err = decodeRecords(chunk.Key(data), data[groupHeaderSize:end])
	rest = data[end:]
	if err != nil {
		return group, rest, err
	}
	if len(rest) == 0 || len(rest) <= int(rest[0]) {
		return Group{}, nil, errTruncatedGroup
	}
	size := int(rest[0])
	if size > identity.MaxAuthorizationSize {
		return Group{}, nil, fmt.Errorf("the authorization of %s has %d bytes, expected at most %d", group.Key, size, identity.MaxAuthorizationSize)
	}
	group.Authorization = append(group.Authorization, rest[1:1+size]...)
	return group, rest[1+size:], nil
}

func decodeRecords(key chunk.Key, data []byte) (Group, error) {
	if len(data)%recordSize != 0 || len(data) > MaxRecordsPerKey*recordSize {
		return Group{}, fmt.Errorf("records of %s: %d bytes, expected up to %d records of %d", key, len(data), MaxRecordsPerKey, recordSize)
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

package carrierserver

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/pion/dtls/v3/pkg/crypto/prf"
)

// The layout of DTLS 1.2 records (RFC 6347, section 4.1) with AES-128-GCM (RFC 5288).
const (
	contentAlert           = 21
	contentHandshake       = 22
	contentApplicationData = 23
	recordVersion          = 0xfefd

	// The header has the content type, the version, the epoch and sequence number, and the length.
	recordHeaderSize  = 13
	explicitNonceSize = 8
	saltSize          = 4
	recordTagSize     = 16
	recordPrefixSize  = recordHeaderSize + explicitNonceSize
	recordOverhead    = recordPrefixSize + recordTagSize

	// firstRecordNumber is in epoch 1. It leaves room for every retransmission of the handshake's Finished, which
	// stays within the peer's replay window of 64.
	firstRecordNumber = 1<<48 | 32
)

// recordCipher protects the records that follow the handshake. Unlike dtls.Conn, it works in place and on the
// caller's goroutine. It does not detect replays, which the transport does.
type recordCipher struct {
	sealer, opener recordKey
	nextNumber     uint64
}

// recordKey has its scratch memory, so that a record causes no allocation.
type recordKey struct {
	aead           cipher.AEAD
	nonce          [saltSize + explicitNonceSize]byte
	additionalData [recordHeaderSize]byte
}

// newRecordCipher returns the cipher of the handshake's client.
func newRecordCipher(masterSecret, clientRandom, serverRandom []byte) (*recordCipher, error) {
	const keySize = 16
	keys, err := prf.GenerateEncryptionKeys(masterSecret, clientRandom, serverRandom, 0, keySize, saltSize, sha256.New)
	if err != nil {
		return nil, err
	}
	c := &recordCipher{nextNumber: firstRecordNumber}
	if err := c.sealer.setKey(keys.ClientWriteKey, keys.ClientWriteIV); err != nil {
		return nil, err
	}
	return c, c.opener.setKey(keys.ServerWriteKey, keys.ServerWriteIV)
}

func (k *recordKey) setKey(key, salt []byte) error {
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	copy(k.nonce[:], salt)
	k.aead, err = cipher.NewGCM(block)
	return err
}

// prepare sets the nonce and the additional data from the prefix of record.
func (k *recordKey) prepare(record []byte, plaintextSize int) {
	copy(k.nonce[saltSize:], record[recordHeaderSize:])
	copy(k.additionalData[:8], record[3:])
	copy(k.additionalData[8:11], record)
	binary.BigEndian.PutUint16(k.additionalData[11:], uint16(plaintextSize))
}

// appendRecord appends a record of application data, whose plaintext is what appendPacket appends.
func (c *recordCipher) appendRecord(buffer []byte, appendPacket func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendPacket(append(buffer, make([]byte, recordPrefixSize)...))
	record := buffer[start:]
	plaintext := record[recordPrefixSize:]
	record[0] = contentApplicationData
	binary.BigEndian.PutUint16(record[1:], recordVersion)
	binary.BigEndian.PutUint64(record[3:], c.nextNumber)
	binary.BigEndian.PutUint16(record[11:], uint16(explicitNonceSize+len(plaintext)+recordTagSize))
	binary.BigEndian.PutUint64(record[recordHeaderSize:], c.nextNumber)
	c.nextNumber++
	k := &c.sealer
	k.prepare(record, len(plaintext))
	return k.aead.Seal(buffer[:start+recordPrefixSize], k.nonce[:], plaintext, k.additionalData[:])
}

// openRecord overwrites record, even if it is not authentic.
func (c *recordCipher) openRecord(record []byte) (plaintext []byte, isAuthentic bool) {
	if len(record) < recordOverhead {
		return nil, false
	}
	k, ciphertext := &c.opener, record[recordPrefixSize:]
	k.prepare(record, len(record)-recordOverhead)
	plaintext, err := k.aead.Open(ciphertext[:0], k.nonce[:], ciphertext, k.additionalData[:])
	return plaintext, err == nil
}

// iterateRecords yields the records of a datagram, up to a truncated one.
func iterateRecords(datagram []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(datagram) >= recordHeaderSize {
			size := recordHeaderSize + int(binary.BigEndian.Uint16(datagram[11:]))
			if size > len(datagram) || !yield(datagram[:size:size]) {
				return
			}
			datagram = datagram[size:]
		}
	}
}

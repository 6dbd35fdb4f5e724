package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// ReceiptSize is the size of an encoded receipt: key, size, signer, epoch, nonce and signature,
// integers in big-endian order. The signature covers everything before it.
const ReceiptSize = 32 + 4 + ed25519.PublicKeySize + 8 + 16 + ed25519.SignatureSize

const receiptPurpose = "receipt/1"

// ErrInvalidReceipt means that a receipt was not signed by its signer for this network.
var ErrInvalidReceipt = errors.New("invalid receipt")

// Nonce is chosen by the writer, so that an old receipt cannot be replayed as a new one.
type Nonce [16]byte

// GenerateNonce returns a random nonce.
func GenerateNonce() (nonce Nonce) {
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never fails.
	return nonce
}

// Receipt is a node's statement that it has verified a chunk and synced it to its disk.
type Receipt struct {
	Key    chunk.Key
	Size   uint32
	Signer PublicKey
	// Epoch is the signer's storage epoch, which orders its receipts and withdrawals.
	Epoch     uint64
	Nonce     Nonce
	Signature Signature
}

// SignReceipt returns p's receipt for a chunk. The chunk must already be durable.
func (p KeyPair) SignReceipt(network NetworkID, key chunk.Key, size uint32, epoch uint64, nonce Nonce) Receipt {
	receipt := Receipt{Key: key, Size: size, Signer: p.Public(), Epoch: epoch, Nonce: nonce}
	receipt.Signature = p.sign(receiptPurpose, network, receipt.appendPayload(nil))
	return receipt
}

// Verify checks the signature. The caller compares Key, Size, Signer and Nonce with its request.
func (r Receipt) Verify(network NetworkID) error {
	if r.Size > chunk.MaxSize {
		return fmt.Errorf("%w: size %d exceeds %d", ErrInvalidReceipt, r.Size, chunk.MaxSize)
	}
	if !r.Signer.verify(receiptPurpose, network, r.appendPayload(nil), r.Signature) {
		return fmt.Errorf("%w: wrong signature of %s for chunk %s", ErrInvalidReceipt, r.Signer, r.Key)
	}
	return nil
}

func (r Receipt) appendPayload(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, r.Key[:]...), r.Size)
	buffer = binary.BigEndian.AppendUint64(append(buffer, r.Signer[:]...), r.Epoch)
	return append(buffer, r.Nonce[:]...)
}

// AppendBinary appends ReceiptSize bytes to buffer. It never fails.
func (r Receipt) AppendBinary(buffer []byte) ([]byte, error) {
	return append(r.appendPayload(buffer), r.Signature[:]...), nil
}

// MarshalBinary returns ReceiptSize bytes. It never fails.
func (r Receipt) MarshalBinary() ([]byte, error) {
	return r.AppendBinary(make([]byte, 0, ReceiptSize))
}

// UnmarshalBinary decodes a receipt without verifying it.
func (r *Receipt) UnmarshalBinary(data []byte) error {
	if len(data) != ReceiptSize {
		return fmt.Errorf("%w: %d bytes, expected %d", ErrInvalidReceipt, len(data), ReceiptSize)
	}
	*r = Receipt{
		Key:       chunk.Key(data),
		Size:      binary.BigEndian.Uint32(data[32:]),
		Signer:    PublicKey(data[36:]),
		Epoch:     binary.BigEndian.Uint64(data[68:]),
		Nonce:     Nonce(data[76:]),
		Signature: Signature(data[92:]),
	}
	return nil
}

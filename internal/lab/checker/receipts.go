package checker

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// The layout of a receipt, repeated from the protocol specification so that a fault in the
// product's own verification cannot hide here too.
const (
	receiptSizeOffset      = 32
	receiptSignerOffset    = 36
	receiptSignatureOffset = 92
	receiptSize            = receiptSignatureOffset + ed25519.SignatureSize
	receiptContext         = "lumen/receipt/1\x00"
)

// ReceiptVerifier knows the storage nodes of a run. It is safe for concurrent use.
type ReceiptVerifier struct {
	network [32]byte
	nodes   map[[ed25519.PublicKeySize]byte]int
}

// NewReceiptVerifier derives the keys of t's storage nodes. Uploaders are never among them, so an
// uploader's own receipt cannot count.
func NewReceiptVerifier(t *trace.Trace) *ReceiptVerifier {
	network, _ := trace.DeriveNetwork(t.Header.Seed)
	verifier := &ReceiptVerifier{network: network.ID, nodes: map[[ed25519.PublicKeySize]byte]int{}}
	for _, node := range t.Nodes {
		if node.Role == trace.RoleStorage {
			verifier.nodes[trace.DeriveNodeKey(t.Header.Seed, node.ID).Public()] = node.ID
		}
	}
	return verifier
}

// FindSigners returns, in order, the distinct storage nodes that have a valid receipt for this key
// and size among receipts.
func (v *ReceiptVerifier) FindSigners(key []byte, size int, receipts [][]byte) []int {
	signers := []int{}
	for _, receipt := range receipts {
		if len(receipt) != receiptSize || !bytes.Equal(receipt[:receiptSizeOffset], key) ||
			int64(binary.BigEndian.Uint32(receipt[receiptSizeOffset:])) != int64(size) {
			continue
		}
		signer := [ed25519.PublicKeySize]byte(receipt[receiptSignerOffset:])
		message := slices.Concat([]byte(receiptContext), v.network[:], receipt[:receiptSignatureOffset])
		if node, ok := v.nodes[signer]; ok && ed25519.Verify(signer[:], message, receipt[receiptSignatureOffset:]) {
			signers = append(signers, node)
		}
	}
	slices.Sort(signers)
	return slices.Compact(signers)
}

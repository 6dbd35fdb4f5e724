// Package receipts keeps the receipts of an upload as a bundle, which proves offline that content was
// saved. docs/formats.md specifies it.
package receipts

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	formatVersion = 1
	// maxLineSize holds the largest manifest in base64 with its receipts.
	maxLineSize = 2 * manifest.MaxSize
)

// ErrInvalid reports a bundle that is malformed or does not prove its content saved.
var ErrInvalid = errors.New("invalid receipts")

// header is a bundle's first line.
type header struct {
	Format  int          `json:"lumen_receipts"`
	Network hexBytes     `json:"network"`
	CID     manifest.CID `json:"cid"`
	// Base is set for an [Update].
	Base *manifest.CID `json:"base,omitempty"`
}

// record is a line of a journal or a bundle.
type record struct {
	Key      hexBytes         `json:"key"`
	Size     int              `json:"size"`
	Receipts []encodedReceipt `json:"receipts"`
	Manifest []byte           `json:"manifest,omitempty"`
}

type encodedReceipt struct {
	PublicKey hexBytes `json:"public_key"`
	Epoch     uint64   `json:"epoch,string"`
	Nonce     hexBytes `json:"nonce"`
	Signature hexBytes `json:"signature"`
}

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// copyTo fills target, which must have the same length.
func (h hexBytes) copyTo(name string, target []byte) error {
	if len(h) != len(target) {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(h), len(target))
	}
	copy(target, h)
	return nil
}

func writeRecord(output io.Writer, result upload.Result, manifestData []byte) error {
	line := record{Key: result.Key[:], Size: result.Size, Manifest: manifestData}
	for _, receipt := range result.Receipts {
		line.Receipts = append(line.Receipts, encodedReceipt{
			PublicKey: receipt.Signer[:], Epoch: receipt.Epoch, Nonce: receipt.Nonce[:], Signature: receipt.Signature[:],
		})
	}
	return json.NewEncoder(output).Encode(line)
}

func parseRecord(line []byte) (result upload.Result, manifestData []byte, err error) {
	var fields record
	if err := json.Unmarshal(line, &fields); err != nil {
		return result, nil, err
	}
	if fields.Size < 0 || fields.Size > chunk.MaxSize {
		return result, nil, fmt.Errorf("size %d is outside 0 to %d", fields.Size, chunk.MaxSize)
	}
	result.Size = fields.Size
	err = fields.Key.copyTo("key", result.Key[:])
	for _, encoded := range fields.Receipts {
		receipt := identity.Receipt{Key: result.Key, Size: uint32(result.Size), Epoch: encoded.Epoch}
		err = errors.Join(err,
			encoded.PublicKey.copyTo("public_key", receipt.Signer[:]),
			encoded.Nonce.copyTo("nonce", receipt.Nonce[:]),
			encoded.Signature.copyTo("signature", receipt.Signature[:]))
		result.Receipts = append(result.Receipts, receipt)
	}
	return result, fields.Manifest, err
}

// verifyReceipts checks that enough distinct nodes signed for a chunk.
func verifyReceipts(network identity.NetworkID, result upload.Result) error {
	signers := make(map[identity.PublicKey]bool)
	for _, receipt := range result.Receipts {
		if err := receipt.Verify(network); err != nil {
			return err
		}
		signers[receipt.Signer] = true
	}
	if len(signers) < placement.ReplicaCount {
		return fmt.Errorf("chunk %s has receipts from %d nodes, expected %d", result.Key, len(signers), placement.ReplicaCount)
	}
	return nil
}

func newLineScanner(input io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	return scanner
}

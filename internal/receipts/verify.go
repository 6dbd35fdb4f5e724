package receipts

import (
	"bytes"
	"fmt"
	"io"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Summary describes a verified bundle.
type Summary struct {
	CID          manifest.CID `json:"cid"`
	ChunkCount   int          `json:"chunk_count"`
	ReceiptCount int          `json:"receipt_count"`
	// SignerCount is the number of distinct nodes among all receipts.
	SignerCount int `json:"signer_count"`
	// Base is set for the bundle of an update, which proves only the chunks that Base lacks.
	Base manifest.CID `json:"base,omitzero"`
}

// Verify checks, without using the network, that every chunk of the bundle's CID has valid
// receipts from 5 distinct nodes. The manifests in the bundle prove that no chunk is left out.
func Verify(network identity.NetworkID, bundle io.Reader) (Summary, error) {
	reader, err := newBundleReader(bundle)
	if err != nil {
		return Summary{}, err
	}
	if !bytes.Equal(reader.header.Network, network[:]) {
		return Summary{}, fmt.Errorf("%w: they are for network %x, expected %x", ErrInvalid, []byte(reader.header.Network), network[:])
	}
	summary := Summary{CID: reader.header.CID}
	signers := make(map[identity.PublicKey]bool)
	// A chunk enters completeSizes only after all of its children have.
	completeSizes := make(map[manifest.CID]int)
	inherited := make(baseChunks)
	if reader.header.Base != nil {
		summary.Base = *reader.header.Base
	}
	err = reader.visitRecords(func(result upload.Result, manifestData []byte) error {
		if reader.header.isBaseRecord(result) {
			return inherited.addManifest(summary.Base, result, manifestData)
		}
		if err := verifyReceipts(network, result); err != nil {
			return err
		}
		if manifestData != nil {
			if err := verifyManifest(result, manifestData, completeSizes, inherited); err != nil {
				return err
			}
		}
		completeSizes[manifest.CID{Key: result.Key, IsManifest: manifestData != nil}] = result.Size
		summary.ReceiptCount += len(result.Receipts)
		for _, receipt := range result.Receipts {
			signers[receipt.Signer] = true
		}
		return nil
	})
	if err != nil {
		return Summary{}, err
	}
	if _, ok := completeSizes[summary.CID]; !ok {
		return Summary{}, fmt.Errorf("%w: there are none for the root chunk of %s", ErrInvalid, summary.CID)
	}
	summary.ChunkCount, summary.SignerCount = len(completeSizes), len(signers)
	return summary, nil
}

func verifyManifest(result upload.Result, data []byte, completeSizes map[manifest.CID]int, inherited baseChunks) error {
	if len(data) != result.Size || chunk.Sum(data) != result.Key {
		return fmt.Errorf("manifest does not match key %s and size %d", result.Key, result.Size)
	}
	m, err := manifest.Decode(data)
	if err != nil {
		return err
	}
	for _, link := range m.ListLinks() {
		if completeSizes[link.CID] != link.Size && inherited[link.CID] != link.Size {
			return fmt.Errorf("manifest %s lists chunk %s, which has no receipts on an earlier line", result.Key, link.CID.Key)
		}
	}
	return nil
}

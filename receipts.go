package lumen

import (
	"io"
	"iter"
	"os"

	"github.com/lumen-archive/lumen/internal/receipts"
)

// ReceiptSummary has the CID, ChunkCount, ReceiptCount and SignerCount of a verified bundle.
type ReceiptSummary = receipts.Summary

// OpenReceipts opens the receipt bundle that the latest upload of cid left in
// [PutOptions.ReceiptDirectory]. The error wraps [io/fs.ErrNotExist] if there is none.
func OpenReceipts(receiptDirectory string, network *Network, cid CID) (io.ReadCloser, error) {
	file, err := os.Open(receipts.GetBundlePath(receiptDirectory, network.ID, cid))
	if err != nil {
		return nil, err
	}
	return file, nil
}

// ReadReceipts yields a bundle's chunks without verifying them. An error is the last element.
func ReadReceipts(bundle io.Reader) iter.Seq2[SavedChunk, error] { return receipts.Read(bundle) }

// VerifyReceipts checks offline that [ReplicaCount] distinct nodes signed for every chunk of a
// bundle's CID. That proves past acceptance; [Client.Check] tests the present.
func VerifyReceipts(network *Network, bundle io.Reader) (ReceiptSummary, error) {
	return receipts.Verify(network.ID, bundle)
}

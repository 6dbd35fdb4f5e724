package lumen

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/lumen-archive/lumen/internal/receipts"
	"github.com/lumen-archive/lumen/internal/source"
	"github.com/lumen-archive/lumen/internal/update"
)

// PutOptions configures an upload.
type PutOptions struct {
	// Publisher authorizes the upload. Only an open network needs none.
	Publisher *Publisher
	// Name, if set, makes the upload the latest edition of PUBLISHER/Name, where PUBLISHER is the name in
	// Publisher's certificate. If that fails, the error comes with the result of the saved content.
	Name string
	// Onto, if set in place of Name, is the PUBLISHER/NAME[/DIRECTORY] of a tree of Publisher. Its next edition is the
	// latest one without Remove, and with the uploaded file, or the entries of the uploaded directory, in DIRECTORY.
	// For [Client.Put], Onto ends in the file's name. For [Client.PutPath], an empty path adds nothing. Concurrent
	// updates lose no entry, and one that has failed is safe to repeat.
	Onto string
	// Remove has the paths that Onto loses, relative to DIRECTORY or, with a leading slash, to the root. One that
	// none of the last 32 editions has gives [ErrPathNotFound].
	Remove []string
	// DryRun computes the result, and sends nothing. It needs no Publisher.
	DryRun bool
	// Metadata describes the upload in its catalog entry, with keys such as title, creator, date and license.
	// A key has up to 64 letters, digits and characters of "_.:-". All keys and values may take 2,048 bytes.
	// With Onto, other keys keep their values, and an empty value removes its key.
	Metadata map[string]string
	// ReceiptDirectory, if set, keeps the upload's receipts for [OpenReceipts]. If they cannot be
	// written there, the upload goes on, and [PutResult.ReceiptErr] says why. It is never published.
	ReceiptDirectory string
	// StateDirectories are further directories that change during the upload, such as
	// [ClientOptions.PeerDirectory]. They are left out of a tree, with any parents that hold nothing else.
	StateDirectories []string
	// Restart has no effect: every upload gets fresh receipts, and sends no chunk to a node that has it.
	Restart bool
	// Exclude leaves out entries of a tree, in addition to its .lumenignore files. Patterns have the
	// syntax of .gitignore, and are relative to the tree. A malformed one gives [path.ErrBadPattern].
	Exclude []string
	// Include has patterns of entries to publish despite [ErrLikelySecret] or [ErrExternalLink].
	Include []string
	// AllowOwnerOnly publishes entries whose only sign of secrecy is a mode such as 0600.
	AllowOwnerOnly bool
	// DisableIgnoreFiles publishes .lumenignore files as ordinary ones, and applies none. A downloaded tree of the
	// first release, which can have such files, then keeps its CID.
	DisableIgnoreFiles bool
	// OmitParity saves no parity, with which readers do without lost and slow chunks. It takes about 10%
	// more time and space, and never more than 25%.
	OmitParity bool
	// OnScan, if set, receives the content size of a path before any of it is sent.
	OnScan func(totalBytes int64)
	// OnEntry, if set, receives each entry of a tree once it has been read, in the order of [Client.Walk].
	OnEntry func(Entry)
	// OnChunk, if set, receives each saved chunk except parity, the root last. Calls do not overlap.
	OnChunk func(SavedChunk)
	// OnDrop, if set, receives the edition that an upload with Name has replaced, if the upload lacks most of its
	// paths. That is estimated from a sample, and not reported if the earlier edition is slow to read.
	OnDrop func(previous CatalogEntry)
	// OnProgress, if set, receives the content bytes saved so far. Calls do not overlap.
	OnProgress func(savedBytes int64)

	onRoot func(cid CID, size int64)
}

// PutResult describes saved content.
type PutResult struct {
	CID CID `json:"cid"`
	// Size is the number of content bytes.
	Size int64 `json:"size"`
	// Publisher, Name and Edition are set if [PutOptions.Name] or [PutOptions.Onto] was.
	Publisher string `json:"publisher,omitempty"`
	Name      string `json:"name,omitempty"`
	Edition   uint64 `json:"edition,omitempty"`
	// Update is set if [PutOptions.Onto] was.
	Update *UpdateSummary `json:"update,omitempty"`
	// CatalogErr is set if content without a name is saved, but its catalog entry is not. [Client.AddToCatalog] can add it.
	CatalogErr error `json:"-"`
	// ExcludedCount is the number of a tree's entries that were left out. A directory counts as one.
	ExcludedCount int `json:"excluded_count,omitempty"`
	// ParitySize is the number of bytes that were saved as parity. It is 0 for content of up to 4 MiB.
	ParitySize int64 `json:"parity_size,omitempty"`
	// ParityErr is set if the content is saved, but some of its parity is not. [Client.Check] can add it.
	ParityErr error `json:"-"`
	// ReceiptErr is set if the content is saved, but its receipts are not in [PutOptions.ReceiptDirectory].
	ReceiptErr error `json:"-"`
}

// UpdateSummary has the BaseEdition that an update has extended, whether that IsBaseRevoked, and the AddedCount,
// ReplacedCount and RemovedCount of entries, directories included.
type UpdateSummary = update.Summary

var (
	// ErrInvalidUpdate means that [PutOptions.Onto] or [PutOptions.Remove] is malformed, or contradicts another option.
	ErrInvalidUpdate = update.ErrInvalidTarget
	// ErrPathConflict means that an update would turn a directory into a file or the reverse, which [PutOptions.Remove]
	// permits, or add a name that differs from another only in case or normalization, which [PutOptions.Include] permits.
	ErrPathConflict = update.ErrPathConflict
)

// Put stores everything that reader yields as one file. It succeeds only if [ReplicaCount] nodes
// have signed for every chunk; otherwise the error wraps [ErrRefused]. A Lumen key file
// fails with [ErrPrivateKey]. Put returns when ctx ends even if reader blocks, so after a failure one
// call of reader.Read can still be in progress.
func (c *Client) Put(ctx context.Context, reader io.Reader, options PutOptions) (PutResult, error) {
	return c.putInput(ctx, uploadInput{reader: reader}, options)
}

// PutPath is like [Client.Put] for the file or directory tree at path. A tree keeps its names,
// executable bits, symbolic links and empty directories, but no times or owners. It is scanned before
// anything is sent: likely secrets, links that leave it, entries that cannot be stored and files of up to 1 MiB
// that are taken down ([ErrBlocked]) give a [*ScanError], and content that the network has no space for gives [ErrRefused].
func (c *Client) PutPath(ctx context.Context, path string, options PutOptions) (PutResult, error) {
	return c.putInput(ctx, uploadInput{path: path}, options)
}

// Preview returns what [Client.Put] would, without a network.
func Preview(ctx context.Context, reader io.Reader) (PutResult, error) {
	return uploadInput{reader: reader}.newSource().preview(ctx, PutOptions{}, nil)
}

// PreviewPath returns what [Client.PutPath] would, without a network. It writes no receipts, and does
// not call OnChunk. [PutOptions.Onto] needs a network, and so [PutOptions.DryRun].
func PreviewPath(ctx context.Context, path string, options PutOptions) (PutResult, error) {
	if options.isUpdate() {
		return PutResult{}, fmt.Errorf("%w: PreviewPath cannot read the base of Onto; use Client.PutPath with DryRun", ErrInvalidUpdate)
	}
	return uploadInput{path: path}.newSource().preview(ctx, options, nil)
}

func (o PutOptions) isUpdate() bool { return o.Onto != "" || len(o.Remove) > 0 }

func (o PutOptions) getSelection() source.Selection {
	return source.Selection{
		Exclude: o.Exclude, Include: o.Include, AllowOwnerOnly: o.AllowOwnerOnly, DisableIgnoreFiles: o.DisableIgnoreFiles,
		StateDirectories: append([]string{o.ReceiptDirectory}, o.StateDirectories...),
	}
}

// ReceiptSummary has the CID, ChunkCount, ReceiptCount and SignerCount of a verified bundle. That of an update
// has a Base, and proves only the chunks that Base lacks.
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

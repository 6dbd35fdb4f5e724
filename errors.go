package lumen

import (
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/receipts"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Errors, for use with [errors.Is]. A call whose context ends returns the context's cause.
var (
	// ErrNotFound means that a quorum of the nodes responsible for a chunk deny that it exists.
	ErrNotFound = download.ErrNotFound
	// ErrTimeout means that a chunk may exist, but no holder delivered it in time. Retrying can help.
	ErrTimeout = download.ErrTimeout
	// ErrRefused means that an upload is not saved: it is unauthorized, or too few nodes took it.
	ErrRefused = upload.ErrRefused
	// ErrPrivateKey means that an upload includes a node, root or publisher key file. No byte of
	// that file was sent.
	ErrPrivateKey = files.ErrPrivateKey
	// ErrPathNotFound means that a directory tree has no such path. It wraps [io/fs.ErrNotExist].
	ErrPathNotFound = files.ErrPathNotFound
	// ErrIsDirectory reports a file operation on a directory.
	ErrIsDirectory = files.ErrIsDirectory
	// ErrNotDirectory reports a directory operation on a file.
	ErrNotDirectory = files.ErrNotDirectory
	// ErrTooLarge means that content exceeds [GetOptions.MaxSize].
	ErrTooLarge = files.ErrTooLarge
	// ErrInvalidCID means that a string is not the CID of Lumen content.
	ErrInvalidCID = manifest.ErrInvalidCID
	// ErrInvalidManifest means that a CID names a malformed file or directory.
	ErrInvalidManifest = manifest.ErrInvalid
	// ErrInvalidReceipts means that a receipt bundle does not prove its content saved.
	ErrInvalidReceipts = receipts.ErrInvalid
	// ErrNoNode means that no node is running in a data directory.
	ErrNoNode = control.ErrNoNode
)

// RefusedError gives the Key, ReceiptCount and Reason of a chunk that was not saved. Find it with
// [errors.As]; it matches [ErrRefused].
type RefusedError = upload.RefusedError

package lumen

import (
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/receipts"
	"github.com/lumen-archive/lumen/internal/source"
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
	ErrPrivateKey = source.ErrPrivateKey
	// ErrLikelySecret means that the name, content or mode of an entry suggests that it is private.
	// [PutOptions.Exclude] leaves it out, and [PutOptions.Include] publishes it.
	ErrLikelySecret = source.ErrLikelySecret
	// ErrExternalLink means that a symbolic link is absolute or leaves the tree. The same options apply.
	ErrExternalLink = source.ErrExternalLink
	// ErrUnsupportedEntry means that the output's file system cannot hold an entry's name, type or size.
	ErrUnsupportedEntry = output.ErrUnsupportedEntry
	// ErrConflict means that [Client.Sync] has left a mount point, or a local entry of another type, unchanged.
	ErrConflict = output.ErrConflict
	// ErrInvalidPattern means that an element of [SyncOptions.Include] is malformed.
	ErrInvalidPattern = output.ErrInvalidPattern
	// ErrIncomplete means that an output lacks the entries that were passed to [GetOptions.OnSkip] or [SyncOptions.OnSkip].
	ErrIncomplete = output.ErrIncomplete
	// ErrPathNotFound means that a directory tree has no such path. It wraps [io/fs.ErrNotExist].
	ErrPathNotFound = files.ErrPathNotFound
	// ErrIsDirectory reports a file operation on a directory.
	ErrIsDirectory = files.ErrIsDirectory
	// ErrNotDirectory reports a directory operation on a file.
	ErrNotDirectory = files.ErrNotDirectory
	// ErrTooLarge means that content exceeds [GetOptions.MaxSize].
	ErrTooLarge = output.ErrTooLarge
	// ErrInvalidCID means that a string is not the CID of Lumen content.
	ErrInvalidCID = manifest.ErrInvalidCID
	// ErrInvalidManifest means that a CID names a malformed file or directory.
	ErrInvalidManifest = manifest.ErrInvalid
	// ErrInvalidReceipts means that a receipt bundle does not prove its content saved.
	ErrInvalidReceipts = receipts.ErrInvalid
	// ErrNoNode means that no node is running in a data directory.
	ErrNoNode = control.ErrNoNode
)

// RefusedError gives the Key, ReceiptCount, Cause and Reason of a chunk that was not saved. Key is zero
// if the whole upload was refused at once. Find it with [errors.As]; it matches [ErrRefused].
type RefusedError = upload.RefusedError

// ScanError has the Findings that stopped an upload, each with the Path of an entry and its Err. Find
// it with [errors.As]; it matches the Err of each finding.
type ScanError = source.ScanError

// The values of a [RefusedError]'s Cause.
const (
	// CauseUnavailable means that too few nodes answered.
	CauseUnavailable = upload.CauseUnavailable
	// CauseUnauthorized means that the publisher key is missing, revoked or for another network.
	CauseUnauthorized = upload.CauseUnauthorized
	// CauseFull means that too few nodes have space.
	CauseFull = upload.CauseFull
	// CauseQuota means that the upload would exceed the [Grant] of the publisher's key.
	CauseQuota = upload.CauseQuota
)

// IsRetryable reports whether the call that returned err may succeed later without anyone's action:
// nodes did not answer, the local node was not running, or another download had locked the output.
func IsRetryable(err error) bool { return backend.IsRetryable(err) }

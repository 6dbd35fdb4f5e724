// Package control lets commands use a running node through a Unix socket that only the node's
// owner can open.
//
// Each call has a connection of its own, and closing it cancels the call. The caller sends one
// frame. The node sends an empty frame once the call has started, then any events that the caller
// has asked for, and then the result.
package control

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	frameVersion = 1
	// prefixSize covers the version, the header's size and the body's size.
	prefixSize = 1 + 4 + 4
	// maxHeaderSize holds the peer list of the largest routing table.
	maxHeaderSize = 32 << 20

	methodFetch = "fetch"
	methodPing  = "ping"
)

// header is the JSON part of a frame.
type header struct {
	Method string          `json:"method,omitempty"`
	Value  json.RawMessage `json:"value,omitempty"`
	Error  *remoteError    `json:"error,omitempty"`
	// Caller is the same for the calls of one client, which share its part of the node's memory.
	Caller uint64 `json:"caller,omitempty"`
	// Offset is the position of an event's body in its chunk.
	Offset int `json:"offset,omitempty"`
	// AcceptsProgress requests eventCallProgress, which costs the call a goroutine.
	AcceptsProgress bool `json:"accepts_progress,omitempty"`
}

// sentinels are the errors that keep their identity across the socket, where their text names them.
var sentinels = []error{takedown.ErrArriving, takedown.ErrKeysRequired, download.ErrNotFound, download.ErrTimeout, download.ErrWrongSize}

type remoteError struct {
	Message  string               `json:"message"`
	Sentinel string               `json:"sentinel,omitempty"`
	Refused  *upload.RefusedError `json:"refused,omitempty"`
	// HasNoRecord narrows the Sentinel of a timeout to download.ErrNoRecord.
	HasNoRecord bool `json:"has_no_record,omitempty"`
}

func newRemoteError(err error) *remoteError {
	encoded := &remoteError{Message: err.Error(), HasNoRecord: errors.Is(err, download.ErrNoRecord)}
	encoded.Refused, _ = errors.AsType[*upload.RefusedError](err)
	if index := slices.IndexFunc(sentinels, func(sentinel error) bool { return errors.Is(err, sentinel) }); index >= 0 {
		encoded.Sentinel = sentinels[index].Error()
	}
	return encoded
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Unwrap() error {
	if e.Refused != nil {
		return e.Refused
	}
	if e.HasNoRecord {
		return download.ErrNoRecord
	}
	for _, sentinel := range sentinels {
		if sentinel.Error() == e.Sentinel {
			return sentinel
		}
	}
	return nil
}

func writeFrame(output io.Writer, h header, body []byte) error {
	encoded, err := json.Marshal(h)
	if err != nil {
		return err
	}
	prefix := binary.BigEndian.AppendUint32([]byte{frameVersion}, uint32(len(encoded)))
	frame := net.Buffers{binary.BigEndian.AppendUint32(prefix, uint32(len(body))), encoded, body}
	_, err = frame.WriteTo(output)
	return err
}

// readHeader reads a frame up to its body, and returns the size of that.
func readHeader(input io.Reader) (h header, size int, err error) {
	var prefix [prefixSize]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil {
		return h, 0, err
	}
	headerSize, bodySize := binary.BigEndian.Uint32(prefix[1:]), binary.BigEndian.Uint32(prefix[5:])
	if prefix[0] != frameVersion {
		return h, 0, fmt.Errorf("control protocol version is %d, expected %d", prefix[0], frameVersion)
	}
	if headerSize > maxHeaderSize || bodySize > chunk.MaxSize {
		return h, 0, fmt.Errorf("frame with a header of %d bytes and a body of %d is too large", headerSize, bodySize)
	}
	encoded, err := io.ReadAll(io.LimitReader(input, int64(headerSize)))
	if err == nil {
		err = json.Unmarshal(encoded, &h)
	}
	return h, int(bodySize), err
}

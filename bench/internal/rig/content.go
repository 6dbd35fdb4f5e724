//go:build linux

package rig

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"
)

// Content is a file of pseudorandom bytes, which depend only on their offsets.
type Content struct {
	Path string
	// Data maps the file until the process ends.
	Data []byte
}

// OpenContent creates the file at path, unless it exists with size bytes.
func OpenContent(path string, size int) (*Content, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() != int64(size) {
		if err = file.Truncate(0); err == nil {
			_, err = io.CopyN(file, rand.NewChaCha8([32]byte{}), int64(size))
		}
	}
	if err != nil {
		return nil, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", size, path, err)
	}
	return &Content{Path: path, Data: data}, nil
}

// VerifyFile compares the file at path with the content.
func (c *Content) VerifyFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return VerifyStream(file, c.Data)
}

// VerifyStream reads reader to its end, and compares it with expected.
func VerifyStream(reader io.Reader, expected []byte) error {
	offset, err := VerifyPrefix(reader, expected)
	if err == nil && offset != len(expected) {
		return fmt.Errorf("the stream has %d bytes, expected %d", offset, len(expected))
	}
	return err
}

// VerifyPrefix reads reader to its end or first error, and returns the count of bytes that equal expected.
func VerifyPrefix(reader io.Reader, expected []byte) (offset int, err error) {
	buffer := make([]byte, 256<<10)
	for err == nil {
		var count int
		if count, err = reader.Read(buffer); !bytes.HasPrefix(expected[offset:], buffer[:count]) {
			return offset, fmt.Errorf("bytes %d to %d differ from the source of %d bytes", offset, offset+count, len(expected))
		}
		offset += count
	}
	if err == io.EOF {
		err = nil
	}
	return offset, err
}

package receipts

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/lumen-archive/lumen/internal/upload"
)

// bundleReader reads a bundle's lines, skipping empty ones.
type bundleReader struct {
	scanner    *bufio.Scanner
	lineNumber int
	header     header
}

func newBundleReader(input io.Reader) (*bundleReader, error) {
	r := &bundleReader{scanner: newLineScanner(input)}
	err := json.Unmarshal(r.readLine(), &r.header)
	switch {
	case r.header.Format == 0:
		return nil, r.wrapError(errors.Join(errors.New("expected the header that `lumen receipts export` writes"), r.scanner.Err()))
	case r.header.Format == updateFormatVersion && r.header.Base != nil && err == nil:
	case r.header.Format != formatVersion || r.header.Base != nil:
		return nil, r.wrapError(fmt.Errorf("format is %d, this build reads format %d, and format %d with a base", r.header.Format, formatVersion, updateFormatVersion))
	case err != nil:
		return nil, r.wrapError(err)
	}
	return r, nil
}

// readLine returns nil at the end of the input.
func (r *bundleReader) readLine() []byte {
	for r.scanner.Scan() {
		r.lineNumber++
		if line := bytes.TrimSpace(r.scanner.Bytes()); len(line) > 0 {
			return line
		}
	}
	return nil
}

func (r *bundleReader) visitRecords(visit func(result upload.Result, manifestData []byte) error) error {
	for line := r.readLine(); line != nil; line = r.readLine() {
		result, manifestData, err := parseRecord(line)
		if err == nil {
			err = visit(result, manifestData)
		}
		if err != nil {
			return r.wrapError(err)
		}
	}
	if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
		return r.wrapError(fmt.Errorf("the next line exceeds %d bytes", maxLineSize))
	}
	return r.scanner.Err()
}

func (r *bundleReader) wrapError(err error) error {
	return fmt.Errorf("%w: line %d: %w", ErrInvalid, max(r.lineNumber, 1), err)
}

// Read yields the chunks of a bundle without verifying them. An error is the last element.
func Read(bundle io.Reader) iter.Seq2[upload.Result, error] {
	return func(yield func(upload.Result, error) bool) {
		errStop := errors.New("iteration stopped")
		reader, err := newBundleReader(bundle)
		if err == nil {
			err = reader.visitRecords(func(result upload.Result, _ []byte) error {
				if !reader.header.isBaseRecord(result) && !yield(result, nil) {
					return errStop
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errStop) {
			yield(upload.Result{}, err)
		}
	}
}

package ingest

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// paritySpool keeps the parity of an input of unknown size until the content is saved. No space check
// precedes such an upload, so earlier parity could take the space that the content needs.
type paritySpool struct {
	file  *os.File
	sizes []int
}

// add appends data to a temporary file. After an error, it is not in the spool.
func (s *paritySpool) add(data []byte) error {
	if s.file == nil {
		file, err := os.CreateTemp("", "lumen-parity-*")
		if err != nil {
			return err
		}
		s.file = file
		_ = os.Remove(file.Name()) // On Windows this fails, and close removes the file.
	}
	offset, err := s.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if _, err := s.file.Write(data); err != nil {
		_, seekErr := s.file.Seek(offset, io.SeekStart)
		return errors.Join(err, seekErr)
	}
	s.sizes = append(s.sizes, len(data))
	return nil
}

// drain passes each chunk to save, in the order of add.
func (s *paritySpool) drain(save func(data []byte) error) error {
	var offset int64
	for _, size := range s.sizes {
		data := make([]byte, size)
		if _, err := s.file.ReadAt(data, offset); err != nil {
			return fmt.Errorf("read the parity from its temporary file: %w", err)
		}
		if err := save(data); err != nil {
			return err
		}
		offset += int64(size)
	}
	return nil
}

func (s *paritySpool) close() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
}

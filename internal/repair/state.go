package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// Both files are stateVersion, a payload and the CRC-32 of the two. Either can be lost at the cost of time.
const (
	timersFileName    = "repair-timers.bin"
	coholdersFileName = "coholders.bin"
	stateVersion      = 1
)

// savedTimers is the CBOR payload of timersFileName.
type savedTimers struct {
	AbsentSeconds map[identity.PublicKey]uint32 `cbor:"1,keyasint,omitempty"`
	ScrubCursor   chunk.Key                     `cbor:"2,keyasint"`
}

// readStateFile passes the payload of a file to decode, unless the file does not exist.
func (s *Service) readStateFile(name string, decode func(payload []byte) error) error {
	data, err := disk.ReadFile(s.FS, filepath.Join(s.Directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < 1 || data[0] != stateVersion || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return fmt.Errorf("%s is damaged, or not of format %d", name, stateVersion)
	}
	return decode(data[1:end])
}

func (s *Service) writeStateFile(name string, payload []byte) error {
	data := append([]byte{stateVersion}, payload...)
	return disk.WriteFileAtomic(s.FS, filepath.Join(s.Directory, name), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// loadState must precede any concurrent use of s.
func (s *Service) loadState() error {
	timersErr := s.readStateFile(timersFileName, func(payload []byte) error {
		var timers savedTimers
		if err := cbor.Unmarshal(payload, &timers); err != nil {
			return err
		}
		s.scrubCursor.Store(&timers.ScrubCursor)
		for key, seconds := range timers.AbsentSeconds {
			s.presence.restoreAbsence(key, time.Duration(seconds)*time.Second)
		}
		return nil
	})
	return errors.Join(timersErr, s.readStateFile(coholdersFileName, func(payload []byte) error {
		contents, err := decodeCoholders(payload)
		if err == nil {
			s.coholders.coholderContents = contents
		}
		return err
	}))
}

// runSaver persists the timers every UrgentDelay, the larger index less often, and both at the end.
func (s *Service) runSaver(ctx context.Context) {
	var savedChangeCount uint64
	compactedAt := time.Now()
	for isRunning := true; isRunning; {
		isRunning = rpc.Sleep(ctx, s.config.UrgentDelay)
		if s.Store.Err() != nil {
			continue
		}
		err := s.saveTimers()
		if !isRunning || time.Since(compactedAt) >= s.config.getSlowInterval() {
			compactedAt = time.Now()
			s.coholders.compactIndex(s.Store.IterateKeys(chunk.Key{}), s.hasDeparted)
			err = errors.Join(err, s.saveCoholders(&savedChangeCount))
		}
		if err != nil {
			s.Logger.Debug("cannot save the state of repair", "error", err) // The store reports a failing disk.
		}
	}
}

func (s *Service) saveTimers() error {
	timers := savedTimers{AbsentSeconds: make(map[identity.PublicKey]uint32), ScrubCursor: *s.scrubCursor.Load()}
	for key, absence := range s.presence.listAbsences() {
		if absence > 0 {
			timers.AbsentSeconds[key] = uint32(absence / time.Second)
		}
	}
	payload, err := cbor.Marshal(timers)
	if err != nil {
		return err
	}
	return s.writeStateFile(timersFileName, payload)
}

// saveCoholders writes the index if it has changed since *savedChangeCount, and updates that.
func (s *Service) saveCoholders(savedChangeCount *uint64) error {
	payload, changeCount := s.coholders.encodeIndex()
	if changeCount == *savedChangeCount {
		return nil
	}
	if err := s.writeStateFile(coholdersFileName, payload); err != nil {
		return err
	}
	*savedChangeCount = changeCount
	return nil
}

// hasDeparted reports whether a co-holder has long ceased to count, so that it can be forgotten.
func (s *Service) hasDeparted(key identity.PublicKey) bool {
	holder, absence := s.presence.findHolder(provider.GetHolderTag(key))
	return holder.State == placement.Absent && absence > 2*s.config.AbsenceTimeout
}

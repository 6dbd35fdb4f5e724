package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/netip"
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

// Both files are a format number, a payload and the CRC-32 of the two. Either can be lost at the cost of time.
const (
	timersFileName    = "repair-timers.bin"
	coholdersFileName = "coholders.bin"
	timersFormat      = 1
)

// savedTimers is the CBOR payload of timersFileName.
type savedTimers struct {
	AbsentSeconds map[identity.PublicKey]uint32 `cbor:"1,keyasint,omitempty"`
	ScrubCursor   chunk.Key                     `cbor:"2,keyasint"`
	// Addresses are where co-holders last answered.
	Addresses map[identity.PublicKey]netip.AddrPort `cbor:"3,keyasint,omitempty"`
}

// readStateFile passes the payload of a file to decode, unless the file does not exist.
func (s *Service) readStateFile(name string, maxFormat byte, decode func(format byte, payload []byte) error) error {
	data, err := disk.ReadFile(s.FS, filepath.Join(s.Directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < 1 || data[0] < 1 || data[0] > maxFormat || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return fmt.Errorf("%s is damaged, or not of format 1 to %d", name, maxFormat)
	}
	return decode(data[0], data[1:end])
}

// writeStateFile appends the checksum to data, which is the format number and the payload.
func (s *Service) writeStateFile(name string, data []byte) error {
	return disk.WriteFileAtomic(s.FS, filepath.Join(s.Directory, name), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// loadState must precede any concurrent use of s.
func (s *Service) loadState() error {
	timersErr := s.readStateFile(timersFileName, timersFormat, func(_ byte, payload []byte) error {
		var timers savedTimers
		if err := cbor.Unmarshal(payload, &timers); err != nil {
			return err
		}
		s.scrubCursor.Store(&timers.ScrubCursor)
		for key, seconds := range timers.AbsentSeconds {
			s.presence.restoreAbsence(key, time.Duration(seconds)*time.Second)
		}
		for key, address := range timers.Addresses {
			s.presence.restoreAddress(key, address)
		}
		return nil
	})
	return errors.Join(timersErr, s.readStateFile(coholdersFileName, coholdersFormat, func(format byte, payload []byte) error {
		index, err := decodeCoholders(format, payload, s.coholders.isStored)
		if err == nil {
			s.coholders = index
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
			s.coholders.compactIndex(s.hasDeparted)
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
	timers.Addresses = make(map[identity.PublicKey]netip.AddrPort)
	for address, key := range s.presence.listAddresses(false) {
		timers.Addresses[key] = address
	}
	payload, err := cbor.Marshal(timers)
	if err != nil {
		return err
	}
	return s.writeStateFile(timersFileName, append([]byte{timersFormat}, payload...))
}

// saveCoholders writes the index if it has changed since *savedChangeCount, and updates that.
func (s *Service) saveCoholders(savedChangeCount *uint64) error {
	changeCount := s.coholders.getChangeCount()
	if changeCount == *savedChangeCount {
		return nil
	}
	if err := s.writeStateFile(coholdersFileName, s.coholders.appendIndex([]byte{coholdersFormat})); err != nil {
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

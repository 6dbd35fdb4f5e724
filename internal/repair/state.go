package repair

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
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
	ScrubbedKey   chunk.Key                     `cbor:"2,keyasint"`
	// Addresses are where co-holders last answered.
	Addresses    map[identity.PublicKey]netip.AddrPort `cbor:"3,keyasint,omitempty"`
	ScrubbedPart chunkfile.Part                        `cbor:"4,keyasint,omitempty"`
}

// A large file takes few reads, and the smallest buffer holds any record.
const minStateBufferSize, maxStateBufferSize, stateWriteSize = 64, 1 << 20, 32 << 10

// stateFile is a file that is read and written as a stream, since it can have 100 MB.
type stateFile struct {
	fs   disk.FS
	path string
}

// read passes the payload to decode, unless the file does not exist. What decode has read is intact only if read returns nil.
func (f stateFile) read(decode func(format byte, payload *bufio.Reader) error) error {
	file, err := f.fs.OpenFile(f.path, os.O_RDONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	end, checksum := max(info.Size()-crc32.Size, 0), crc32.NewIEEE()
	input := bufio.NewReaderSize(io.TeeReader(io.NewSectionReader(file, 0, end), checksum), int(min(end+minStateBufferSize, maxStateBufferSize)))
	format, err := input.ReadByte()
	if err == nil {
		err = decode(format, input)
	}
	var savedChecksum uint32
	if err := cmp.Or(err, binary.Read(io.NewSectionReader(file, end, crc32.Size), binary.BigEndian, &savedChecksum)); err != nil {
		return fmt.Errorf("%s is damaged: %w", f.path, err)
	}
	if savedChecksum != checksum.Sum32() {
		return fmt.Errorf("%s has the wrong checksum", f.path)
	}
	return nil
}

func (f stateFile) write(format byte, encode func(payload io.Writer) error) error {
	err := disk.ReplaceFileWith(f.fs, f.path, disk.WriteOptions{Mode: 0o600, Sync: true}, func(file io.Writer) error {
		checksum := crc32.NewIEEE()
		output := bufio.NewWriterSize(io.MultiWriter(file, checksum), stateWriteSize)
		if err := cmp.Or(output.WriteByte(format), encode(output), output.Flush()); err != nil {
			return err
		}
		_, err := file.Write(checksum.Sum(nil))
		return err
	})
	if err != nil {
		return err
	}
	return f.fs.SyncDirectory(filepath.Dir(f.path))
}

// stateSaver keeps the absence timers, the scrubber's position and the co-holders across restarts.
type stateSaver struct {
	config      Config
	fs          disk.FS
	directory   string
	store       *store.Store
	logger      *slog.Logger
	presence    *presenceTracker
	coholders   *coholderIndex
	massLosses  *massLossDetector
	scrubCursor *atomic.Pointer[store.Location]
	hasDeparted func(identity.PublicKey) bool
	// hasCoholders means that coholders has been loaded, which needs the store's complete index.
	hasCoholders atomic.Bool
}

func (s *stateSaver) getStateFile(name string) stateFile {
	return stateFile{s.fs, filepath.Join(s.directory, name)}
}

func (s *stateSaver) loadTimers() {
	var timers savedTimers
	err := s.getStateFile(timersFileName).read(func(format byte, payload *bufio.Reader) error {
		if format != timersFormat {
			return fmt.Errorf("format %d is not supported", format)
		}
		return cbor.NewDecoder(payload).Decode(&timers)
	})
	if err != nil {
		s.logger.Warn("restarting the timers of repair", "error", err)
		return
	}
	s.scrubCursor.Store(&store.Location{Part: timers.ScrubbedPart, Key: timers.ScrubbedKey})
	for key, seconds := range timers.AbsentSeconds {
		s.presence.restoreAbsence(key, time.Duration(seconds)*time.Second)
	}
	for key, address := range timers.Addresses {
		s.presence.restoreAddress(key, address)
	}
}

func (s *stateSaver) loadCoholders() {
	defer s.hasCoholders.Store(true)
	var loaded *coholderIndex
	err := s.getStateFile(coholdersFileName).read(func(format byte, payload *bufio.Reader) (err error) {
		loaded, err = decodeCoholders(format, payload, s.coholders.isStored)
		return err
	})
	if err != nil {
		s.logger.Warn("relearning the co-holders", "error", err)
	} else if loaded != nil {
		s.coholders.replaceContents(loaded)
		s.massLosses.addEarlierHolders(s.coholders.listAll())
	}
}

// runSaver persists the timers every UrgentDelay, the larger index less often, and both at the end.
func (s *stateSaver) runSaver(ctx context.Context) {
	var savedChangeCount uint64
	compactedAt := time.Now()
	for isRunning := true; isRunning; {
		isRunning = rpc.Sleep(ctx, s.config.UrgentDelay)
		if s.store.Err() != nil {
			continue
		}
		err := s.saveTimers()
		if !isRunning || time.Since(compactedAt) >= s.config.getSlowInterval() {
			compactedAt = time.Now()
			s.coholders.compactIndex(s.hasDeparted)
			err = errors.Join(err, s.saveCoholders(&savedChangeCount))
		}
		if err != nil {
			s.logger.Debug("cannot save the state of repair", "error", err) // The store reports a failing disk.
		}
	}
}

func (s *stateSaver) saveTimers() error {
	cursor := s.scrubCursor.Load()
	timers := savedTimers{AbsentSeconds: make(map[identity.PublicKey]uint32), ScrubbedPart: cursor.Part, ScrubbedKey: cursor.Key}
	for key, absence := range s.presence.listAbsences() {
		if absence > 0 {
			timers.AbsentSeconds[key] = uint32(absence / time.Second)
		}
	}
	timers.Addresses = make(map[identity.PublicKey]netip.AddrPort)
	for address, key := range s.presence.listAddresses(false) {
		timers.Addresses[key] = address
	}
	return s.getStateFile(timersFileName).write(timersFormat, func(payload io.Writer) error { return cbor.NewEncoder(payload).Encode(timers) })
}

// saveCoholders writes the index if it has changed since *savedChangeCount, and updates that.
func (s *stateSaver) saveCoholders(savedChangeCount *uint64) error {
	changeCount := s.coholders.getChangeCount()
	if changeCount == *savedChangeCount {
		return nil
	}
	if err := s.getStateFile(coholdersFileName).write(coholdersFormat, s.coholders.writeIndex); err != nil {
		return err
	}
	*savedChangeCount = changeCount
	return nil
}

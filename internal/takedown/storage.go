package takedown

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// segmentSize is the size at which statements leave the memory, and the file that each change rewrites.
const segmentSize = 1 << 20

// Files are where a set is kept across restarts. The zero value keeps nothing.
type Files struct {
	FS disk.FS
	// Path has a bundle of the statements that are in no segment.
	Path string
	// SegmentDirectory, if set, has immutable sequences of Signed. Each file's name is the hash of its
	// contents, so a start verifies no signature in it again.
	SegmentDirectory string
	// Prepare is called before each write, which its error prevents.
	Prepare func() error
}

// location is the position of an encoded Signed in a segment. The zero value means that it is in set.unsealed.
type location struct {
	// segmentNumber is 1 for the first of storage.segmentNames.
	segmentNumber  uint32
	offset, length uint32
}

func (l location) isSealed() bool { return l.segmentNumber > 0 }

// storage keeps the statements of a set on disk. One goroutine at a time calls load and save.
type storage struct {
	Files
	set *set

	mutex sync.Mutex // Guards the fields below.
	// segmentNames has an empty name for each segment that has been deleted.
	segmentNames []string
	// statementCounts has the number of statements in each file. One with fewer in the set is rewritten.
	statementCounts []int
}

func (s *storage) getSegmentPath(segmentNumber uint32) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return filepath.Join(s.SegmentDirectory, s.segmentNames[segmentNumber-1])
}

func (s *storage) addSegment(name string, statementCount int) (segmentNumber uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segmentNames = append(s.segmentNames, name)
	s.statementCounts = append(s.statementCounts, statementCount)
	return uint32(len(s.segmentNames))
}

// load adds what it can read. Peers supply the rest.
func (s *storage) load(certificates *identity.Authorizer) (err error) {
	if s.Path == "" {
		return nil
	}
	var names []string
	if s.SegmentDirectory != "" {
		names, err = disk.ListNames(s.FS, s.SegmentDirectory)
		err = ignoreAbsent(err)
	}
	for _, name := range names {
		err = errors.Join(err, s.loadSegment(name))
	}
	data, readErr := disk.ReadFile(s.FS, s.Path)
	if readErr != nil {
		return errors.Join(err, ignoreAbsent(readErr))
	}
	stored, decodeErr := decodeBundle(data)
	return errors.Join(err, decodeErr, ignoreRevoked(s.set.merge(stored.Statements, certificates)))
}

func ignoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ignoreRevoked allows for a source that lacks a revocation.
func ignoreRevoked(err error) error {
	if errors.Is(err, identity.ErrRevoked) {
		return nil
	}
	return err
}

func (s *storage) loadSegment(name string) error {
	path := filepath.Join(s.SegmentDirectory, name)
	data, err := disk.ReadFile(s.FS, path)
	if err != nil {
		return err
	}
	if chunk.Sum(data).String() != name {
		return errors.Join(fmt.Errorf("%s is damaged or incomplete", path), s.FS.Remove(path))
	}
	segmentNumber := s.addSegment(name, 0)
	for rest := data; len(rest) > 0; {
		stored := location{segmentNumber: segmentNumber, offset: uint32(len(data) - len(rest))}
		var signed Signed
		if rest, err = cbor.UnmarshalFirst(rest, &signed); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		stored.length = uint32(len(data)-len(rest)) - stored.offset
		s.statementCounts[segmentNumber-1]++
		v, err := signed.decode(signed.Moderation.GetModerator())
		if err == nil {
			err = s.set.addStatement(signed.getID(), v, stored)
		}
		if ignoreRevoked(err) != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// readStatement fails for a statement that the set lacks. If a segment is damaged, the set loses its statements,
// and gets them from peers again.
func (s *storage) readStatement(id Hash) (signed Signed, _ error) {
	s.set.mutex.RLock()
	number, isFound := s.set.findNumberLocked(id)
	var stored location
	if isFound {
		stored = s.set.records[number].location
		signed = s.set.unsealed[number]
	}
	s.set.mutex.RUnlock()
	if !isFound {
		return Signed{}, fmt.Errorf("statement %x has been removed", id)
	}
	if !stored.isSealed() {
		return signed, nil
	}
	path, data := s.getSegmentPath(stored.segmentNumber), make([]byte, stored.length)
	file, err := s.FS.OpenFile(path, os.O_RDONLY, 0)
	if err == nil {
		_, err = file.ReadAt(data, int64(stored.offset))
		_ = file.Close() // Nothing was written.
	}
	if err == nil && (cbor.Unmarshal(data, &signed) != nil || signed.getID() != id) {
		err = fmt.Errorf("%s is damaged at offset %d", path, stored.offset)
	}
	// While the whole disk is unavailable, the index still answers most lookups.
	if err != nil && !disk.IsTransient(err) && s.Prepare() == nil {
		s.set.mutex.Lock()
		defer s.set.mutex.Unlock()
		s.set.removeLocked(func(r *record) bool { return r.segmentNumber == stored.segmentNumber })
	}
	return signed, err
}

// save makes every statement of the set durable, and frees the space of removed ones.
func (s *storage) save() error {
	if s.Path == "" {
		return nil
	}
	if err := s.Prepare(); err != nil {
		return err
	}
	for segmentNumber, ids := range s.listSparseSegments() {
		if err := s.dissolveSegment(segmentNumber, ids); err != nil {
			return err
		}
	}
	return s.saveUnsealed()
}

// listSparseSegments returns the IDs that remain of each segment from which the set has removed some.
func (s *storage) listSparseSegments() map[uint32][]Hash {
	s.set.mutex.RLock()
	defer s.set.mutex.RUnlock()
	counts := make([]int, len(s.statementCounts)+1)
	for index := range s.set.records {
		if r := &s.set.records[index]; r.size > 0 {
			counts[r.segmentNumber]++
		}
	}
	idsBySegment := make(map[uint32][]Hash)
	for index, storedCount := range s.statementCounts {
		if counts[index+1] < storedCount {
			idsBySegment[uint32(index+1)] = nil
		}
	}
	for index := 0; index < len(s.set.records) && len(idsBySegment) > 0; index++ {
		r := &s.set.records[index]
		if ids, isSparse := idsBySegment[r.segmentNumber]; isSparse && r.size > 0 {
			idsBySegment[r.segmentNumber] = append(ids, r.id)
		}
	}
	return idsBySegment
}

// dissolveSegment saves the statements with ids anew, and then deletes their segment.
func (s *storage) dissolveSegment(segmentNumber uint32, ids []Hash) error {
	for _, id := range ids {
		signed, err := s.readStatement(id)
		if err != nil {
			return err
		}
		s.set.moveStatement(id, signed, location{})
	}
	if err := s.saveUnsealed(); err != nil {
		return err
	}
	path := s.getSegmentPath(segmentNumber)
	s.mutex.Lock()
	name := s.segmentNames[segmentNumber-1]
	s.segmentNames[segmentNumber-1] = ""
	s.statementCounts[segmentNumber-1] = 0
	// Peers can have supplied the statements of a damaged segment in the same order.
	isRewritten := slices.Contains(s.segmentNames, name)
	s.mutex.Unlock()
	if isRewritten {
		return nil
	}
	return disk.RemoveIfExists(s.FS, path)
}

func (s *storage) saveUnsealed() error {
	statements := s.set.listUnsealed()
	for s.SegmentDirectory != "" {
		count, size := 0, 0
		for ; count < len(statements) && size < segmentSize; count++ {
			size += statements[count].getSize()
		}
		if size < segmentSize {
			break
		}
		if err := s.sealSegment(statements[:count]); err != nil {
			return err
		}
		statements = statements[count:]
	}
	return disk.WriteFileAtomic(s.FS, s.Path, bundle{Statements: statements}.encode())
}

func (s *storage) sealSegment(statements []Signed) error {
	var data []byte
	locations := make([]location, len(statements))
	for index, signed := range statements {
		encoded, _ := cbor.Marshal(signed) // Every field encodes.
		locations[index] = location{offset: uint32(len(data)), length: uint32(len(encoded))}
		data = append(data, encoded...)
	}
	name := chunk.Sum(data).String()
	if err := disk.MkdirAll(s.FS, s.SegmentDirectory); err != nil {
		return err
	}
	if err := disk.WriteFileAtomic(s.FS, filepath.Join(s.SegmentDirectory, name), data); err != nil {
		return err
	}
	segmentNumber := s.addSegment(name, len(statements))
	for index, signed := range statements {
		locations[index].segmentNumber = segmentNumber
		s.set.moveStatement(signed.getID(), signed, locations[index])
	}
	return nil
}

// listUnsealed returns the statements that are in no segment, the oldest first.
func (s *set) listUnsealed() (statements []Signed) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, number := range slices.Sorted(maps.Keys(s.unsealed)) {
		statements = append(statements, s.unsealed[number])
	}
	return statements
}

func (s *set) getUnsealedSize() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.unsealedSize
}

// moveStatement records that signed, whose ID is id, is now at stored.
func (s *set) moveStatement(id Hash, signed Signed, stored location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, isFound := s.findNumberLocked(id)
	if !isFound {
		return
	}
	if !s.records[number].isSealed() {
		delete(s.unsealed, number)
		s.unsealedSize -= signed.getSize()
	}
	s.records[number].location = stored
	if !stored.isSealed() {
		s.unsealed[number] = signed
		s.unsealedSize += signed.getSize()
	}
}

// findActive returns the takedowns of subject that no undo cancels.
func (s *storage) findActive(subject Hash) (active Active, _ error) {
	active.SetSize = s.set.getSummary().size
	for _, id := range s.set.listUncanceled(subject) {
		signed, err := s.readStatement(id)
		if err != nil {
			return Active{}, err
		}
		if v, _ := signed.decode(identity.PublicKey{}); len(v.Ranges) > 0 { // It has been decoded before.
			active.IDs = append(active.IDs, id)
			active.Ranges = append(active.Ranges, v.Ranges...)
			active.Stored = cmp.Or(active.Stored, v.Stored)
		}
	}
	active.Ranges = NewRanges(active.Ranges)
	return active, nil
}

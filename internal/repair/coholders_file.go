package repair

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
)

// The payload of coholdersFileName is big-endian. Its nodes are numbered from 1, in their order. No release has written format 2.
//
//	format 3: records, in which a node precedes its first entry, and entries are in ascending order
//	  node  = nodeHeader (1) ‖ public key (32) ‖ newest position (8)
//	  entry = learnedFlag + count (1) ‖ position (8) ‖ node numbers (an unsigned varint each)
//	format 1: node count (2) ‖ public keys (32 each) ‖ entries
//	  entry = position (8) ‖ 8 node numbers (2 each, 0 if unused)
const (
	coholdersFormat = 3
	learnedFlag     = 0x80
	nodeHeader      = 0x40
	// format1NumberCount is the number of node numbers in each entry of format 1.
	format1NumberCount = 8
)

func (x *coholderIndex) getChangeCount() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.changeCount
}

// writeIndex writes the payload of format 3. It holds no lock during a write.
func (x *coholderIndex) writeIndex(output io.Writer) error {
	var encoded []byte
	savedNumbers := make(map[nodeNumber]uint64)
	addNode := func(number nodeNumber) {
		if savedNumbers[number] == 0 {
			savedNumbers[number] = uint64(len(savedNumbers) + 1)
			node := x.getNode(number)
			encoded = binary.BigEndian.AppendUint64(append(append(encoded, nodeHeader), node.key[:]...), node.newestPosition)
		}
	}
	for _, number := range x.selectNumbers(func(identity.PublicKey) bool { return true }) {
		addNode(number)
	}
	for entry := range x.iterateEntries(0, nil) {
		if _, err := output.Write(encoded); err != nil {
			return err
		}
		encoded = encoded[:0]
		numbers := entry.listNumbers()
		for _, number := range numbers {
			addNode(number)
		}
		header := byte(len(numbers))
		if entry.isLearned {
			header |= learnedFlag
		}
		encoded = binary.BigEndian.AppendUint64(append(encoded, header), entry.position)
		for _, number := range numbers {
			encoded = binary.AppendUvarint(encoded, savedNumbers[number])
		}
	}
	_, err := output.Write(encoded)
	return err
}

// indexDecoder fills an index that nothing else uses yet.
type indexDecoder struct {
	index *coholderIndex
	input *bufio.Reader
	nodes []indexedNode
	// numbers has the number that index has given to each of nodes, or 0 until an entry names it.
	numbers []nodeNumber
}

// decodeCoholders drops the entries of chunks that are no longer stored. It keeps their nodes, whose first
// probes tell them of the restart.
func decodeCoholders(format byte, input *bufio.Reader, isStored func(position uint64) bool) (*coholderIndex, error) {
	d := &indexDecoder{index: newCoholderIndex(isStored), input: input}
	var err error
	switch format {
	case 1:
		err = d.readFormat1()
	case coholdersFormat:
		err = d.readRecords()
	default:
		err = fmt.Errorf("format %d is not supported", format)
	}
	if err != nil {
		return nil, err
	}
	for index, number := range d.numbers {
		if newest := d.nodes[index].newestPosition; number > 0 && newest != 0 {
			d.index.nodes[number-1].newestPosition = newest
		}
	}
	d.index.changeCount = 0
	d.index.changedPositions = nil
	return d.index, nil
}

// readBytes returns a slice that is valid until the next read. Its error is io.EOF only if no byte is left.
func (d *indexDecoder) readBytes(size int) ([]byte, error) {
	data, err := d.input.Peek(size)
	if errors.Is(err, io.EOF) && len(data) > 0 {
		err = io.ErrUnexpectedEOF
	}
	_, _ = d.input.Discard(len(data)) // They are buffered.
	return data, err
}

func (d *indexDecoder) readNode(hasNewestPosition bool) error {
	size := len(identity.PublicKey{})
	if hasNewestPosition {
		size += 8
	}
	data, err := d.readBytes(size)
	if err != nil {
		return err
	}
	if len(d.nodes) == maxCoholderNodes {
		return fmt.Errorf("the index has more than %d nodes", maxCoholderNodes)
	}
	node := indexedNode{key: identity.PublicKey(data)}
	if hasNewestPosition {
		node.newestPosition = binary.BigEndian.Uint64(data[size-8:])
	}
	d.nodes = append(d.nodes, node)
	d.numbers = append(d.numbers, 0)
	return nil
}

// addNode adds the node that has savedNumber in the file to entry, which has room for it.
func (d *indexDecoder) addNode(entry *indexEntry, savedNumber uint64) error {
	if savedNumber < 1 || savedNumber > uint64(len(d.nodes)) {
		return fmt.Errorf("an entry names node %d of %d", savedNumber, len(d.nodes))
	}
	number := &d.numbers[savedNumber-1]
	if *number == 0 {
		*number = d.index.assignNumberLocked(d.nodes[savedNumber-1].key)
	}
	if numbers := entry.listNumbers(); !slices.Contains(numbers, *number) {
		slices.Sort(append(numbers, *number))
	}
	return nil
}

func (d *indexDecoder) readFormat1() error {
	var nodeCount uint16
	if err := binary.Read(d.input, binary.BigEndian, &nodeCount); err != nil {
		return err
	}
	for range nodeCount {
		if err := d.readNode(false); err != nil {
			return err
		}
	}
	for {
		data, err := d.readBytes(8 + 2*format1NumberCount)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		entry := indexEntry{position: binary.BigEndian.Uint64(data), isLearned: true}
		for field := range slices.Chunk(data[8:], 2) {
			if savedNumber := binary.BigEndian.Uint16(field); savedNumber > 0 {
				err = errors.Join(err, d.addNode(&entry, uint64(savedNumber)))
			}
		}
		if err != nil {
			return err
		}
		if d.index.isStored(entry.position) {
			d.index.storeEntryLocked(entry)
		}
	}
}

func (d *indexDecoder) readRecords() error {
	var batch []indexEntry
	for previous, isFirst := uint64(0), true; ; {
		header, err := d.input.ReadByte()
		if errors.Is(err, io.EOF) {
			d.index.entries.appendEntries(batch)
			return nil
		}
		if err != nil {
			return err
		}
		if header == nodeHeader {
			if err := d.readNode(true); err != nil {
				return err
			}
			continue
		}
		entry, err := d.readEntry(header)
		if err != nil {
			return err
		}
		if entry.position <= previous && !isFirst {
			return fmt.Errorf("the entry of position %d follows that of %d", entry.position, previous)
		}
		previous = entry.position
		isFirst = false
		if entry.isEmpty() || !d.index.isStored(entry.position) {
			continue
		}
		d.index.countChangeLocked(new(indexEntry), &entry)
		batch = append(batch, entry)
		if len(batch) == maxLeafLength {
			d.index.entries.appendEntries(batch)
			batch = batch[:0]
		}
	}
}

func (d *indexDecoder) readEntry(header byte) (entry indexEntry, err error) {
	count := int(header &^ learnedFlag)
	if count > maxCoholders {
		return entry, fmt.Errorf("an entry has %d nodes, expected at most %d", count, maxCoholders)
	}
	data, err := d.readBytes(8)
	if err != nil {
		return entry, err
	}
	entry = indexEntry{position: binary.BigEndian.Uint64(data), isLearned: header&learnedFlag != 0}
	for range count {
		savedNumber, err := binary.ReadUvarint(d.input)
		if err == nil {
			err = d.addNode(&entry, savedNumber)
		}
		if err != nil {
			return entry, err
		}
	}
	return entry, nil
}

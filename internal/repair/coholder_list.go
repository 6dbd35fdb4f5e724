package repair

import (
	"slices"
	"sort"
)

const (
	maxLeafLength = 512
	// A leaf names its nodes by one byte. It is packed with room for those of one more entry.
	maxLeafNodes, maxPackedLeafNodes = 256, 256 - maxCoholders
	// learnedBit is set in the element of leaf.ends of an entry that has isLearned.
	learnedBit = 1 << 15
)

// leaf has the entries of a range of positions. Chunks with close keys have mostly the same holders, so an entry
// takes about 16 bytes, and a search for one node's chunks can skip most leaves.
type leaf struct {
	positions []uint64 // In ascending order.
	// The nodes of entry i end at slots[ends[i]], and are indexes into nodes.
	ends  []uint16
	slots []uint8
	// nodes may have some that no entry names any more.
	nodes []nodeNumber
}

func (l *leaf) getSlotStart(index int) int {
	if index == 0 {
		return 0
	}
	return int(l.ends[index-1] &^ learnedBit)
}

func (l *leaf) listSlots(index int) []uint8 {
	return l.slots[l.getSlotStart(index):l.getSlotStart(index+1)]
}

func (l *leaf) getEntry(index int) indexEntry {
	entry := indexEntry{position: l.positions[index], isLearned: l.ends[index]&learnedBit != 0}
	for offset, slot := range l.listSlots(index) {
		entry.numbers[offset] = l.nodes[slot]
	}
	return entry
}

func (l *leaf) listEntries() []indexEntry {
	entries := make([]indexEntry, len(l.positions))
	for index := range entries {
		entries[index] = l.getEntry(index)
	}
	return entries
}

// insertElements is slices.Insert that adds a sixteenth of spare capacity, where append adds a quarter or more.
func insertElements[Element any](elements []Element, index int, inserted ...Element) []Element {
	if length := len(elements) + len(inserted); length > cap(elements) {
		elements = append(make([]Element, 0, length+length/16), elements...)
	}
	return slices.Insert(elements, index, inserted...)
}

// insertEntry needs room for the nodes of entry.
func (l *leaf) insertEntry(index int, entry *indexEntry) {
	slots := make([]uint8, 0, maxCoholders)
	for _, number := range entry.listNumbers() {
		slot := slices.Index(l.nodes, number)
		if slot < 0 {
			slot = len(l.nodes)
			l.nodes = insertElements(l.nodes, slot, number)
		}
		slots = append(slots, uint8(slot))
	}
	start := l.getSlotStart(index)
	l.slots = insertElements(l.slots, start, slots...)
	l.positions = insertElements(l.positions, index, entry.position)
	l.ends = insertElements(l.ends, index, uint16(start)|getLearnedBit(entry))
	for later := range l.ends[index:] {
		l.ends[index+later] += uint16(len(slots))
	}
}

func getLearnedBit(entry *indexEntry) uint16 {
	if entry.isLearned {
		return learnedBit
	}
	return 0
}

func (l *leaf) deleteEntry(index int) {
	start, end := l.getSlotStart(index), l.getSlotStart(index+1)
	l.slots = slices.Delete(l.slots, start, end)
	l.positions = slices.Delete(l.positions, index, index+1)
	l.ends = slices.Delete(l.ends, index, index+1)
	for later := range l.ends[index:] {
		l.ends[index+later] -= uint16(end - start)
	}
}

// entryList is a set of entries in the order of their positions. The zero value is empty.
type entryList struct {
	// leaves are not empty.
	leaves []leaf
	// slotHints has, by node number, the node's index in the leaf that was last packed with it.
	slotHints []uint8
}

// search returns where position is, or would be inserted. The list must not be empty.
func (l *entryList) search(position uint64) (leafIndex, index int, isFound bool) {
	leafIndex = max(sort.Search(len(l.leaves), func(index int) bool { return l.leaves[index].positions[0] > position })-1, 0)
	index, isFound = slices.BinarySearch(l.leaves[leafIndex].positions, position)
	return leafIndex, index, isFound
}

// get returns an empty entry if position has none.
func (l *entryList) get(position uint64) indexEntry {
	if len(l.leaves) > 0 {
		if leafIndex, index, isFound := l.search(position); isFound {
			return l.leaves[leafIndex].getEntry(index)
		}
	}
	return indexEntry{position: position}
}

// set replaces the entry of the same position, or deletes it if entry is empty.
func (l *entryList) set(entry indexEntry) {
	if len(l.leaves) == 0 {
		if !entry.isEmpty() {
			l.appendEntries([]indexEntry{entry})
		}
		return
	}
	leafIndex, index, isFound := l.search(entry.position)
	changed := &l.leaves[leafIndex]
	if isFound {
		changed.deleteEntry(index)
	}
	if !entry.isEmpty() {
		changed.insertEntry(index, &entry)
	}
	isOverfull := len(changed.positions) > maxLeafLength || len(changed.nodes) > maxPackedLeafNodes
	if isSparse := 2*len(changed.positions) < cap(changed.positions); isOverfull || isSparse {
		l.leaves = slices.Replace(l.leaves, leafIndex, leafIndex+1, l.packLeaves(nil, changed.listEntries())...)
	}
}

// appendEntries adds entries, which are in ascending order and follow all others.
func (l *entryList) appendEntries(entries []indexEntry) { l.leaves = l.packLeaves(l.leaves, entries) }

// packLeaves appends leaves that have entries, and no spare capacity, to leaves.
func (l *entryList) packLeaves(leaves []leaf, entries []indexEntry) []leaf {
	if len(entries) == 0 {
		return leaves
	}
	if packed, doesFit := l.packLeaf(entries); doesFit {
		return append(leaves, packed)
	}
	return l.packLeaves(l.packLeaves(leaves, entries[:len(entries)/2]), entries[len(entries)/2:])
}

func (l *entryList) packLeaf(entries []indexEntry) (_ leaf, doesFit bool) {
	if len(entries) > maxLeafLength {
		return leaf{}, false
	}
	nodes, slots, ends := make([]nodeNumber, 0, maxLeafNodes), make([]uint8, 0, maxLeafLength*maxCoholders), make([]uint16, 0, maxLeafLength)
	for index := range entries {
		for _, number := range entries[index].listNumbers() {
			if missingCount := int(number) + 1 - len(l.slotHints); missingCount > 0 {
				l.slotHints = append(l.slotHints, make([]uint8, missingCount)...)
			}
			if hint := int(l.slotHints[number]); hint >= len(nodes) || nodes[hint] != number {
				l.slotHints[number] = uint8(len(nodes))
				nodes = append(nodes, number)
			}
			slots = append(slots, l.slotHints[number])
		}
		if len(nodes) > maxPackedLeafNodes {
			return leaf{}, false
		}
		ends = append(ends, uint16(len(slots))|getLearnedBit(&entries[index]))
	}
	positions := make([]uint64, len(entries))
	for index := range entries {
		positions[index] = entries[index].position
	}
	return leaf{positions: positions, ends: copyElements(ends), slots: copyElements(slots), nodes: copyElements(nodes)}, true
}

// copyElements is slices.Clone whose result cannot alias elements, which can therefore stay on the stack.
func copyElements[Element any](elements []Element) []Element {
	result := make([]Element, len(elements))
	copy(result, elements)
	return result
}

// appendPage appends entries from position first on, in ascending order: those of one leaf that name a node for which
// isSelected is true, or all of them if isSelected is nil. It may append none. next is where the following page begins.
func (l *entryList) appendPage(page []indexEntry, first uint64, isSelected func(nodeNumber) bool) (_ []indexEntry, next uint64, isLast bool) {
	// This bounds the time for which the caller holds its lock.
	const maxSkippedLeaves = 256
	if len(l.leaves) == 0 {
		return page, 0, true
	}
	leafIndex, index, _ := l.search(first)
	for end := min(leafIndex+maxSkippedLeaves, len(l.leaves)); leafIndex < end && len(page) == 0; leafIndex, index = leafIndex+1, 0 {
		current := &l.leaves[leafIndex]
		if isSelected != nil && !slices.ContainsFunc(current.nodes, isSelected) {
			continue
		}
		isSlotSelected := func(slot uint8) bool { return isSelected(current.nodes[slot]) }
		for ; index < len(current.positions); index++ {
			if isSelected == nil || slices.ContainsFunc(current.listSlots(index), isSlotSelected) {
				page = append(page, current.getEntry(index))
			}
		}
	}
	if leafIndex == len(l.leaves) {
		return page, 0, true
	}
	return page, l.leaves[leafIndex].positions[0], false
}

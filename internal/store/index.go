package store

import (
	"bytes"
	"sync"

	"github.com/tidwall/btree"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// index is the ordered set of stored chunks.
type index struct {
	mutex sync.RWMutex // Guards tree, whose own locking does not cover Len.
	tree  *btree.BTreeG[chunkfile.Entry]
}

func newIndex() *index {
	isLess := func(a, b chunkfile.Entry) bool { return bytes.Compare(a.Key[:], b.Key[:]) < 0 }
	return &index{tree: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

func (x *index) get(key chunk.Key) (chunkfile.Entry, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.tree.Get(chunkfile.Entry{Key: key})
}

func (x *index) set(entry chunkfile.Entry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tree.Set(entry)
}

func (x *index) remove(entry chunkfile.Entry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tree.Delete(entry)
}

func (x *index) count() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.tree.Len()
}

func (x *index) list(after chunk.Key, limit int) (keys []chunk.Key) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.tree.Ascend(chunkfile.Entry{Key: after}, func(entry chunkfile.Entry) bool {
		if entry.Key != after && len(keys) < limit {
			keys = append(keys, entry.Key)
		}
		return len(keys) < limit
	})
	return keys
}

package catalog

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
)

// maxRefusalCount takes under 1 MB.
const maxRefusalCount = 1024

// Refusals has the last possible entries whose records a table has refused. Those records spill to farther nodes, whose
// outage no listing detects, so the table still lists the entries. The zero value is empty, and is safe for concurrent use.
type Refusals struct {
	mutex sync.Mutex
	// groups has one receipt of each key, from the oldest refusal to the newest.
	groups []provider.Group
}

// AddGroup ignores a group without a receipt that has the size of an entry. It does no I/O.
func (r *Refusals) AddGroup(group provider.Group) {
	index := slices.IndexFunc(group.Records, func(record provider.Record) bool { return IsEntrySize(int(record.Size)) })
	if index < 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(r.groups, func(known provider.Group) bool { return known.Key == group.Key }) {
		return
	}
	if len(r.groups) == maxRefusalCount {
		r.groups = slices.Delete(r.groups, 0, 1)
	}
	r.groups = append(r.groups, provider.Group{Key: group.Key, Records: []provider.Record{group.Records[index]}, Authorization: bytes.Clone(group.Authorization)})
}

// findGroups returns the groups within keys, in a map of the caller's own.
func (r *Refusals) findGroups(keys keyspace.Range) map[chunk.Key]provider.Group {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	groups := make(map[chunk.Key]provider.Group)
	for _, group := range r.groups {
		if (keyspace.Set{keys}).Contains(keyspace.GetPosition(group.Key)) {
			groups[group.Key] = group
		}
	}
	return groups
}

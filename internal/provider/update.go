package provider

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// Add durably stores the verified receipts of one key, or returns ErrFull and stores none.
// Receipts that the table already has need no capacity.
func (t *Table) Add(receipts []identity.Receipt) error {
	if len(receipts) == 0 {
		return nil
	}
	group := Group{Key: receipts[0].Key}
	for _, receipt := range receipts {
		if receipt.Key != group.Key {
			return fmt.Errorf("receipts for both %s and %s in one call", group.Key, receipt.Key)
		}
		group.Records = append(group.Records, Record{Receipt: receipt})
	}
	refused, err := t.Merge([]Group{group})
	if err == nil && len(refused) > 0 {
		return ErrFull
	}
	return err
}

// Merge durably stores verified records, and returns the keys whose groups did not fit. The error
// is ErrFull if the disk is full.
func (t *Table) Merge(groups []Group) (refused []chunk.Key, err error) {
	if len(groups) == 0 {
		return nil, nil
	}
	err = t.submit(operation{needsSpace: true, apply: func(tx *transaction) error {
		refused = nil
		for _, group := range groups {
			fits, err := tx.mergeGroup(group)
			if err != nil {
				return err
			}
			if !fits {
				refused = append(refused, group.Key)
			}
		}
		return nil
	}})
	return refused, err
}

func (tx *transaction) mergeGroup(additions Group) (fits bool, err error) {
	group, err := readGroup(tx.Tx, additions.Key)
	if err != nil {
		return false, err
	}
	// Rewriting an unchanged group tells Prune that a holder still relies on this copy.
	const refreshInterval = 24 * time.Hour
	if !slices.ContainsFunc(additions.Records, group.IsChangedBy) && time.Since(group.writtenAt) < refreshInterval {
		return true, nil
	}
	previousCount := len(group.Records)
	for _, record := range additions.Records {
		if !group.merge(record, tx.departed) {
			return false, nil
		}
	}
	growth := len(group.Records) - previousCount
	if growth > 0 && tx.recordCount+growth > tx.maxRecordCount {
		return false, nil
	}
	group.writtenAt = time.Now()
	tx.recordCount, tx.isModified = tx.recordCount+growth, true
	return true, writeGroup(tx.Tx, group)
}

// AddSpillFlag durably notes that key's records are on nodes that share prefixBits leading bits
// with it.
func (t *Table) AddSpillFlag(key chunk.Key, prefixBits int) error {
	position := keyspace.GetPosition(key)
	return t.AddSpillFlags(SpillFlags{{
		Range: keyspace.Range{First: position, Last: position},
		Bits:  uint8(min(max(prefixBits, 0), math.MaxUint8)),
	}})
}

// AddSpillFlags durably adds flags, which may be in any order.
func (t *Table) AddSpillFlags(flags []SpillFlag) error {
	flags = slices.DeleteFunc(slices.Clone(flags), t.GetSpillFlags().implies)
	if len(flags) == 0 {
		return nil
	}
	return t.submit(operation{apply: func(tx *transaction) error {
		tx.addedFlags = append(tx.addedFlags, flags...)
		return nil
	}})
}

// SaveState durably stores value under name. A statement about the records belongs here, because
// it is then lost and restored together with them. It fails if GetGeneration is no longer generation.
func (t *Table) SaveState(name string, value []byte, generation uint64) error {
	isCurrent := false
	err := t.submit(operation{apply: func(tx *transaction) error {
		if isCurrent = tx.generation == generation; !isCurrent {
			return nil
		}
		tx.isModified = true
		return writeMeta(tx.Tx, name, value)
	}})
	if err == nil && !isCurrent {
		return ErrUnavailable
	}
	return err
}

// SetDepartedHolders names the holders whose receipts a key with MaxRecordsPerKey records gives up
// for new ones. The table keeps the map, which must not change.
func (t *Table) SetDepartedHolders(holders map[HolderTag]bool) { t.departed.Store(&holders) }

// Prune deletes the records of those keys that have not been merged since cutoff, to within a day.
func (t *Table) Prune(keys []chunk.Key, cutoff time.Time) error {
	return t.submit(operation{apply: func(tx *transaction) error {
		for _, key := range keys {
			group, err := readGroup(tx.Tx, key)
			if err != nil {
				return err
			}
			if len(group.Records) == 0 || group.writtenAt.After(cutoff) {
				continue
			}
			tx.recordCount, tx.isModified, group.Records = tx.recordCount-len(group.Records), true, nil
			if err := writeGroup(tx.Tx, group); err != nil {
				return err
			}
		}
		return nil
	}})
}

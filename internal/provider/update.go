package provider

import (
	"errors"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// NewGroup returns receipts of key as an argument for Add or Merge.
func NewGroup(key chunk.Key, authorization identity.Authorization, receipts ...identity.Receipt) Group {
	group := Group{Key: key, Authorization: authorization}
	for _, receipt := range receipts {
		group.mergeRecord(Record{Receipt: receipt})
	}
	return group
}

// ListKeys returns the key of each group.
func ListKeys(groups []Group) []chunk.Key {
	keys := make([]chunk.Key, len(groups))
	for index, group := range groups {
		keys[index] = group.Key
	}
	return keys
}

// Add durably stores a verified group, or returns ErrFull and stores none of it. Receipts that the
// table already has need no capacity.
func (t *Table) Add(group Group) error {
	refused, err := t.Merge([]Group{group})
	if err == nil && len(refused) > 0 {
		return ErrFull
	}
	return err
}

// Merge durably stores verified groups, and returns the indexes of those that did not fit. The error
// is ErrFull if the disk is full or read-only.
func (t *Table) Merge(groups []Group) (refused []int, err error) {
	return t.mergeGroups(groups, t.usage.admits)
}

func (t *Table) mergeGroups(groups []Group, admits func(before, after *IndexEntry) bool) (refused []int, err error) {
	var withdrawnKeys []chunk.Key
	var refusedGroups []Group
	err = t.updateGroups(ListKeys(groups), func(index int, group storedGroup) storedGroup {
		merged := t.mergeGroup(group, groups[index])
		if !t.fitGroup(&merged, group.summarize(), groups[index], admits) {
			refused = append(refused, index)
			refusedGroups = append(refusedGroups, groups[index])
			return group
		}
		if slices.ContainsFunc(groups[index].Records, isWithdrawal) && len(merged.ListHolders()) < len(group.ListHolders()) {
			withdrawnKeys = append(withdrawnKeys, groups[index].Key)
		}
		return merged
	})
	if errors.Is(err, ErrFull) {
		refusedGroups = groups
	}
	t.recordRefusals(refusedGroups)
	if err == nil && t.config.OnWithdrawal != nil {
		for _, key := range withdrawnKeys {
			t.config.OnWithdrawal(key)
		}
	}
	return refused, err
}

func (t *Table) mergeGroup(group storedGroup, additions Group) storedGroup {
	group.Records = slices.Clone(group.Records)
	for _, record := range additions.Records {
		if group.mergeRecord(record) && record.IsWithdrawal {
			group.withdrawnAt = uint32(time.Now().Unix())
		}
	}
	if !t.usage.admitsWithdrawal() {
		group.Records = slices.DeleteFunc(group.Records, isWithdrawal)
	}
	if len(group.ListHolders()) == 0 {
		group.Authorization = nil
	} else if t.PrefersAuthorization(additions.Authorization, group.Authorization) {
		group.Authorization = additions.Authorization
	}
	return group
}

// PrefersAuthorization reports whether the table would replace stored with offered, if that is authentic.
func (t *Table) PrefersAuthorization(offered, stored identity.Authorization) bool {
	if len(offered) == 0 || t.IsAuthorized(stored.GetPublisher()) {
		return false
	}
	return len(stored) == 0 || t.IsAuthorized(offered.GetPublisher())
}

// fitGroup reports whether group is within the limits, after giving up as few records as necessary.
// Withdrawals and the receipts of absent holders give way first.
func (t *Table) fitGroup(group *storedGroup, before *IndexEntry, additions Group, admits func(before, after *IndexEntry) bool) bool {
	isNewHolder := func(holder HolderTag) bool { return !slices.Contains(before.Holders, holder) }
	if t.isRefusing.Load() && slices.ContainsFunc(group.ListHolders(), isNewHolder) {
		return false
	}
	isDisplaceable := func(record Record) bool {
		_, isAdded := additions.findSigner(record.Signer)
		return !isAdded && t.config.IsAbsent(GetHolderTag(record.Signer))
	}
	for len(group.Records) > MaxRecordsPerKey || !admits(before, group.summarize()) {
		if group.removeFirst(isWithdrawal) || group.removeFirst(isDisplaceable) {
			continue
		}
		if !t.removeUnprovenReceipt(group, before, additions) {
			return false
		}
	}
	return true
}

// removeUnprovenReceipt makes room in a key that made-up receipts may have filled, if additions are more
// credible. An authorization is public once a table has it, so only a key's first one counts as evidence.
func (t *Table) removeUnprovenReceipt(group *storedGroup, before *IndexEntry, additions Group) bool {
	if len(group.Records) <= protectedPerKey || len(additions.Records) > protectedPerKey {
		return false
	}
	removeStored := func(matches func(isReachable, isProbed bool) bool) bool {
		return group.removeFirst(func(record Record) bool {
			_, isAdded := additions.findSigner(record.Signer)
			return !isAdded && matches(t.config.GetReachability(GetHolderTag(record.Signer)))
		})
	}
	hasFailedProbe := func(isReachable, isProbed bool) bool { return isProbed && !isReachable }
	if !t.IsAuthorized(before.Publisher) && t.IsAuthorized(group.Authorization.GetPublisher()) {
		return removeStored(hasFailedProbe) || removeStored(func(isReachable, _ bool) bool { return !isReachable }) ||
			removeStored(func(bool, bool) bool { return true })
	}
	hasLiveSigner := slices.ContainsFunc(additions.Records, func(record Record) bool {
		holder := GetHolderTag(record.Signer)
		isReachable, _ := t.config.GetReachability(holder)
		return !record.IsWithdrawal && !slices.Contains(before.Holders, holder) && (record.IsFromSigner || isReachable)
	})
	return hasLiveSigner && len(group.Records) > MaxRecordsPerKey && removeStored(hasFailedProbe)
}

// Remove deletes those records of keys for which isRemoved is true. isRemoved must not block.
func (t *Table) Remove(keys []chunk.Key, isRemoved func(Record) bool) error {
	return t.updateGroups(keys, func(_ int, group storedGroup) storedGroup {
		group.Records = slices.DeleteFunc(group.Records, isRemoved)
		return group
	})
}

// ExpireWithdrawals deletes the withdrawals of those keys that have had no new one for ttl.
func (t *Table) ExpireWithdrawals(keys []chunk.Key, ttl time.Duration) error {
	return t.updateGroups(keys, func(_ int, group storedGroup) storedGroup {
		// A time in the future is from before the clock went back.
		if time.Since(time.Unix(int64(group.withdrawnAt), 0)).Abs() >= ttl {
			group.Records = slices.DeleteFunc(group.Records, isWithdrawal)
		}
		return group
	})
}

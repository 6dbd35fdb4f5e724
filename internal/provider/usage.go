package provider

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
)

// protectedPerKey is how many receipts of an authorized key no other record can crowd out. It is
// bounded, because anyone can sign a receipt for a key that a publisher has authorized.
const protectedPerKey = 8

// usage counts the contents of a table against its limits.
type usage struct {
	config                                   *Config
	receiptCount, withdrawalCount, liveBytes int
	// byPublisher counts receipts, and protectedByPublisher at most protectedPerKey of them for a key.
	byPublisher, protectedByPublisher map[identity.PublicKey]int
	// byHolder counts the receipts of keys that have no authorization at all.
	byHolder map[HolderTag]int
}

func newUsage(config *Config) usage {
	return usage{
		config: config, byHolder: make(map[HolderTag]int),
		byPublisher: make(map[identity.PublicKey]int), protectedByPublisher: make(map[identity.PublicKey]int),
	}
}

func addCount[Key comparable](counts map[Key]int, key Key, delta int) {
	counts[key] += delta
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// countEntry adds e if sign is 1, and subtracts it if sign is -1.
func (u *usage) countEntry(e *IndexEntry, sign int) {
	u.receiptCount += sign * len(e.Holders)
	u.withdrawalCount += sign * e.WithdrawalCount
	u.liveBytes += sign * e.frameSize
	addCount(u.byPublisher, e.Publisher, sign*len(e.Holders))
	addCount(u.protectedByPublisher, e.Publisher, sign*min(len(e.Holders), protectedPerKey))
	if e.Publisher == (identity.PublicKey{}) {
		for _, holder := range e.Holders {
			addCount(u.byHolder, holder, sign)
		}
	}
}

func (u *usage) countShard(s *shard, sign int) {
	var summary IndexEntry
	for index := range s.entries {
		s.describeEntry(&s.entries[index], &summary)
		u.countEntry(&summary, sign)
	}
}

func (u *usage) replaceGroup(before, after storedGroup) {
	u.countEntry(before.summarize(), -1)
	u.countEntry(after.summarize(), 1)
}

func (u *usage) sumAuthorized(counts map[identity.PublicKey]int) (sum int) {
	for publisher, count := range counts {
		if u.config.IsAuthorized(publisher) {
			sum += count
		}
	}
	return sum
}

// hasBytes leaves 30% of Config.MaxBytes for replaced frames and for the copy that a compaction makes.
func (u *usage) hasBytes(growth int) bool {
	return u.config.MaxBytes == 0 || u.liveBytes+growth <= u.config.MaxBytes/10*7
}

func (u *usage) isFull() bool {
	return u.receiptCount+placement.ReplicaCount > u.config.Limit || !u.hasBytes(MaxGroupSize)
}

// admitsWithdrawal bounds withdrawals on their own, so that they never take the place of a receipt.
func (u *usage) admitsWithdrawal() bool {
	return u.withdrawalCount < max(u.config.Limit/4, MaxRecordsPerKey)
}

// admits reports whether a key may change from before to after.
func (u *usage) admits(before, after *IndexEntry) bool {
	limit, growth := u.config.Limit, len(after.Holders)-len(before.Holders)
	if after.frameSize > before.frameSize && !u.hasBytes(after.frameSize-before.frameSize) {
		return false
	}
	if growth <= 0 {
		return true
	}
	isAuthorized := u.config.IsAuthorized(after.Publisher)
	if u.receiptCount+growth > limit {
		return isAuthorized && len(after.Holders) <= protectedPerKey && u.sumAuthorized(u.protectedByPublisher)+growth <= limit
	}
	return isAuthorized || u.admitsUnauthorized(before, after)
}

// admitsUnauthorized gives keys without a current authorization half of the table. One holder gets a
// fifth of that, which is its part if it holds every chunk.
func (u *usage) admitsUnauthorized(before, after *IndexEntry) bool {
	share := max(u.config.Limit/2, placement.ReplicaCount)
	if after.Publisher == (identity.PublicKey{}) {
		for _, holder := range after.Holders {
			if u.byHolder[holder] >= share/placement.ReplicaCount && !slices.Contains(before.Holders, holder) {
				return false
			}
		}
	}
	return u.receiptCount-u.sumAuthorized(u.byPublisher)+len(after.Holders)-len(before.Holders) <= share
}

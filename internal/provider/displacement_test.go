package provider

import (
	"errors"
	"slices"
	"testing"
)

func TestFirstAuthorizationDisplacesMadeUpReceipts(t *testing.T) {
	table := openTable(t, Config{GetReachability: func(HolderTag) (bool, bool) { return true, true }})
	requireSuccess(t, table.Add(removeAuthorization(makeGroup(0, 100, MaxRecordsPerKey))))
	requireSuccess(t, table.Add(makeGroup(0, 0, 5)))
	if err := table.Add(makeGroup(0, 200, 5)); !errors.Is(err, ErrFull) {
		t.Errorf("receipts with a replayed authorization: %v, expected %v", err, ErrFull)
	}
	for index := range 5 {
		if !slices.Contains(table.Find(makeKey(0)).Holders, makeHolder(index)) {
			t.Errorf("the table lacks authorized holder %d", index)
		}
	}
}

func TestReachableHolderDisplacesAnUnreachableOneFromAFullKey(t *testing.T) {
	table := openTable(t, Config{GetReachability: func(holder HolderTag) (bool, bool) { return holder < 100, holder < 200 }})
	requireSuccess(t, table.Add(makeGroup(0, 0, 5)))
	requireSuccess(t, table.Add(makeGroup(0, 100, MaxRecordsPerKey-5)))
	if err := table.Add(makeGroup(0, 200, 1)); !errors.Is(err, ErrFull) {
		t.Errorf("receipt of an unknown signer: %v, expected %v", err, ErrFull)
	}
	requireSuccess(t, table.Add(makeGroup(0, 5, 2)))
	for index := range 7 {
		if !slices.Contains(table.Find(makeKey(0)).Holders, makeHolder(index)) {
			t.Errorf("the table lacks reachable holder %d", index)
		}
	}
}

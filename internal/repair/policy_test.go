package repair

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestCountMissing(t *testing.T) {
	policy := Policy{AbsenceTimeout: 24 * time.Hour, UrgentDelay: 10 * time.Minute}
	present, brief, long := HolderState{}, HolderState{Absence: time.Minute}, HolderState{Absence: time.Hour}
	departed, lost := HolderState{Absence: 30 * time.Hour}, HolderState{Absence: 6 * time.Minute, IsLost: true}
	for _, test := range []struct {
		name                   string
		holders                []HolderState
		replicaCount, expected int
	}{
		{"all reachable", []HolderState{present, present, present, present, present}, 5, 0},
		{"four briefly absent", []HolderState{present, brief, brief, brief, brief}, 5, 0},
		{"two absent", []HolderState{present, present, present, long, long}, 5, 0},
		{"four absent", []HolderState{present, long, long, long, long}, 5, 2},
		{"one departed", []HolderState{present, present, present, long, departed}, 5, 1},
		{"a surplus replica returned", []HolderState{present, present, present, present, present, departed}, 5, 0},
		{"one withdrawn", []HolderState{present, present, present, present}, 5, 1},
		{"two lost in a mass loss, and one absent", []HolderState{present, present, long, lost, lost}, 5, 2},
		{"a new chunk without parity", []HolderState{present, present, present, present, long}, 7, 2},
	} {
		if actual := policy.CountMissing(test.replicaCount, test.holders); actual != test.expected {
			t.Errorf("%s: %d missing, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestChunkLacksAHomeNodeOnlyIfNoneMayReturn(t *testing.T) {
	policy, rented := Config{}.GetPolicy(), slices.Repeat([]HolderState{{IsAlwaysOn: true}}, 5)
	for other, expected := range map[HolderState]bool{
		{}: false, {Absence: time.Hour}: false, {IsAlwaysOn: true}: true, {Absence: 30 * time.Hour}: true, {Absence: time.Hour, IsLost: true}: true,
	} {
		if actual := policy.LacksHomeNode(slices.Concat(rented, []HolderState{other})); actual != expected {
			t.Errorf("5 always-on holders and %+v: LacksHomeNode is %t", other, actual)
		}
	}
	if policy.LacksHomeNode(slices.Concat(rented, rented)) {
		t.Error("a chunk with 10 replicas is to get another")
	}
}

func TestValidateNamesSetting(t *testing.T) {
	if err := (Config{ScrubInterval: -time.Hour}).Validate(); err == nil || !strings.Contains(err.Error(), "scrub interval") {
		t.Errorf("Validate = %v", err)
	}
}

package repair

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
)

// HolderStatus is the outcome of asking a holder to prove that it has a chunk.
type HolderStatus string

const (
	// Verified means that the holder or the checker has read the whole replica, and that the served blocks matched the key.
	Verified HolderStatus = "verified"
	// Unverified means that the holder is outdated, or has not confirmed a read of its replica. It counts in no repair.
	Unverified HolderStatus = "unverified"
	// Busy means that the holder is alive, but did not complete its proof in time.
	Busy HolderStatus = "busy"
	// Unreachable means that the holder did not answer, or that it cannot read its disk.
	Unreachable HolderStatus = "unreachable"
	// Damaged means that the holder knows that some blocks of its replica are unreadable.
	Damaged HolderStatus = "damaged"
	// Missing means that the holder denied having the chunk, or served wrong bytes.
	Missing HolderStatus = "missing"
)

// getState returns what the status means to the planner.
func (status HolderStatus) getState() placement.State {
	switch status {
	case Verified:
		return placement.Verified
	case Busy:
		return placement.Unknown
	}
	return placement.Absent
}

// Holder is a node that has a receipt on record for a chunk, or that says it has the chunk.
type Holder struct {
	ID     identity.NodeID
	Status HolderStatus
}

// Health is the state of a chunk's replicas.
type Health struct {
	Key chunk.Key
	// Size is the chunk's size according to a Verified holder, or 0 if there is none.
	Size int
	// Holders is empty if no provider record was found.
	Holders []Holder
	// IsConcentrated means that the verified holders share too few hosts or subnets.
	IsConcentrated bool
	// HasDenylistedReplica means that a holder is Unreachable only because its denylist withholds some blocks.
	HasDenylistedReplica bool
	// ServedBlocks has the indexes of the blocks that such holders say that they serve.
	ServedBlocks []int
	// IsLost means that no intact replica is left, and that no holder is merely offline. survey.LossCheck decides it.
	IsLost bool
	// IsUnsaved accompanies IsLost if the voters deny that the chunk was ever saved.
	IsUnsaved bool
	// WasShort means that RepairChunk had to add replicas.
	WasShort bool
}

// CountHolders returns the number of holders that have one of the given statuses.
func (h Health) CountHolders(statuses ...HolderStatus) int {
	count := 0
	for _, holder := range h.Holders {
		if slices.Contains(statuses, holder.Status) {
			count++
		}
	}
	return count
}

// IsHealthy reports whether 5 holders in enough failure domains have proved that they have the chunk.
func (h Health) IsHealthy() bool {
	return h.CountHolders(Verified) >= placement.ReplicaCount && !h.IsConcentrated
}

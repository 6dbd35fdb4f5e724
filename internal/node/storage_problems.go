package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

const (
	problemStorageUnavailable = "storage_unavailable"
	problemStorageUnwritable  = "storage_unwritable"
	problemDuplicateIdentity  = "duplicate_identity"
)

// IsCritical reports whether the problem is this node's own, and keeps it from doing its job.
func (p Problem) IsCritical() bool {
	return slices.Contains([]string{problemStorageUnavailable, problemStorageUnwritable, problemDuplicateIdentity, "provider_table_failing"}, p.Code)
}

func listStorageProblems(replicas *store.Store, self *rpc.Self) (problems []Problem) {
	addProblem := func(code, format string, arguments ...any) {
		problems = append(problems, Problem{Code: code, Message: fmt.Sprintf(format, arguments...)})
	}
	switch readErr, writeErr := replicas.GetDiskError(), replicas.GetDiskWriteError(); {
	case readErr != nil:
		addProblem(problemStorageUnavailable, "Check that the disk is connected and mounted: %v", readErr)
	case errors.Is(writeErr, store.ErrDiskFull):
		addProblem("disk_full", "The file system is full before the quota is. Free space on it, or lower the quota.")
	case disk.IsReadOnly(writeErr):
		addProblem(problemStorageUnwritable, "The file system is read-only, which often means that the disk is failing. Run `lumen drain`, or repair and remount it.")
	case writeErr != nil:
		addProblem(problemStorageUnwritable, "Writes fail: %v", writeErr)
	}
	if replicas.GetIndexError() != nil {
		addProblem("storage_indexing", "The node is listing its chunk files. Until that ends by itself, it serves the %d that it has found, and accepts none.", replicas.GetUsage().ChunkCount)
	}
	if duplicate, _ := self.GetDuplicate(time.Now()); duplicate.IsConfirmed {
		location := "behind NAT"
		if duplicate.Address.IsValid() {
			location = "at " + duplicate.Address.String()
		}
		addProblem(problemDuplicateIdentity, "Another process %s runs a copy of this data directory, with the same node key. Stop one of them; until then neither signs for chunks.", location)
	}
	if replicas.IsPaused() {
		addProblem("traffic_budget_low", "The traffic budget is nearly spent for this part of the month. The node serves at a lower rate, and accepts chunks again as budget accrues.")
	}
	if count := replicas.GetUsage().DamagedCount; count > 0 {
		addProblem("damaged_replicas", "Damaged replicas: %d. They are rewritten once other holders supply their blocks. Check the disk.", count)
	}
	return problems
}

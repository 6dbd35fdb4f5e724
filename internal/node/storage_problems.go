package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/store"
)

// The codes of the problems that keep a node from doing its job until its operator acts.
const (
	ProblemStorageUnavailable = "storage_unavailable"
	ProblemStorageUnwritable  = "storage_unwritable"
	ProblemDuplicateIdentity  = "duplicate_identity"
)

func (n *Node) listStorageProblems() (problems []Problem) {
	addProblem := func(code, format string, arguments ...any) {
		problems = append(problems, Problem{Code: code, Message: fmt.Sprintf(format, arguments...)})
	}
	switch readErr, writeErr := n.store.Err(), n.store.GetDiskWriteError(); {
	case readErr != nil:
		addProblem(ProblemStorageUnavailable, "Check that the disk is connected and mounted: %v", readErr)
	case errors.Is(writeErr, store.ErrDiskFull):
		addProblem("disk_full", "The file system is full before the quota is. Free space on it, or lower the quota.")
	case disk.IsReadOnly(writeErr):
		addProblem(ProblemStorageUnwritable, "The file system is read-only, which often means that the disk is failing. Run `lumen drain`, or repair and remount it.")
	case writeErr != nil:
		addProblem(ProblemStorageUnwritable, "Writes fail: %v", writeErr)
	}
	if duplicate, _ := n.endpoint.Self.GetDuplicate(time.Now()); duplicate.IsConfirmed {
		location := "behind NAT"
		if duplicate.Address.IsValid() {
			location = "at " + duplicate.Address.String()
		}
		addProblem(ProblemDuplicateIdentity, "Another process %s runs a copy of this data directory, with the same node key. Stop one of them; until then neither signs for chunks.", location)
	}
	if count := n.store.GetUsage().DamagedCount; count > 0 {
		addProblem("damaged_replicas", "Damaged replicas: %d. They are rewritten once other holders supply their blocks. Check the disk.", count)
	}
	return problems
}

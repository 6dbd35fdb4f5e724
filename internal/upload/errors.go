package upload

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ErrRefused matches every *RefusedError.
var ErrRefused = errors.New("write refused")

// Cause classifies a refusal.
type Cause string

const (
	// CauseUnavailable means that too few nodes answered, so a retry may succeed.
	CauseUnavailable Cause = ""
	// CauseUnauthorized means that nodes denied the publisher's authorization.
	CauseUnauthorized Cause = "unauthorized"
	// CauseFull means that too few nodes have room.
	CauseFull Cause = "full"
	// CauseQuota means that the upload would exceed the quota of the publisher's certificate.
	CauseQuota Cause = "quota"
)

// RefusedError says why a chunk is not saved.
type RefusedError struct {
	// Key is zero if a whole upload is refused before its first chunk.
	Key chunk.Key
	// ReceiptCount is the number of valid receipts obtained.
	ReceiptCount int
	Cause        Cause
	Reason       string

	hasDenylistRejection bool
}

// IsDenylistRefusal reports whether denylists have contributed to the refusal err, which is then specific to its chunk.
func IsDenylistRefusal(err error) bool {
	refused, isRefused := errors.AsType[*RefusedError](err)
	return isRefused && refused.hasDenylistRejection
}

func (e *RefusedError) Error() string {
	if e.Key == (chunk.Key{}) {
		return e.Reason
	}
	return fmt.Sprintf("chunk %s: %s", e.Key, e.Reason)
}

// Is makes errors.Is(err, ErrRefused) true.
func (e *RefusedError) Is(target error) bool { return target == ErrRefused }

// failureCauses has the last failure of each node, for a RefusedError's Reason.
type failureCauses map[identity.NodeID]string

func (causes failureCauses) record(id identity.NodeID, err error) {
	causes[id] = err.Error()
	if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected && rejection.Reason != wire.ReasonUnauthorized {
		causes[id] = rejection.Reason.String()
	}
}

func (causes failureCauses) String() string {
	counts := make(map[string]int)
	for _, cause := range causes {
		counts[cause]++
	}
	var text strings.Builder
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "; %s (%d nodes)", cause, counts[cause])
	}
	return text.String()
}

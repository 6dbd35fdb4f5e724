package catchup

import (
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// maxListedMembers bounds wire.Neighbor.Members.
const maxListedMembers = 48

// buildMessage returns a NEIGHBOR request or answer for n, which may be nil.
func (v *view) buildMessage(n *neighbor) *wire.Neighbor {
	message := &wire.Neighbor{Version: v.version, Sequence: v.table.sequence}
	if n == nil || n.seenVersion != v.version {
		message.Status = new(v.status)
	}
	if n != nil {
		message.SeenVersion, message.Known = n.version, n.isMember && !n.isRestored
	}
	return message
}

func (v *view) listMembers(now time.Time) wire.Contacts {
	var members wire.Contacts
	for _, n := range v.neighbors {
		if n.isHeard(now) && len(n.claim) > 0 && len(members) < maxListedMembers {
			members = append(members, n.contact)
		}
	}
	return members
}

func validateMessage(message *wire.Neighbor) error {
	if status := message.Status; status != nil && max(len(status.Active), len(status.Stale), len(status.Recovering), len(status.Pending)) > wire.MaxClaimRanges {
		return fmt.Errorf("claim of more than %d ranges", wire.MaxClaimRanges)
	}
	return nil
}

// receive applies a validated NEIGHBOR request or answer, and reports whether a step is due.
func (v *view) receive(sender wire.Contact, message *wire.Neighbor, now time.Time) (isChanged bool) {
	if message.Version == 0 || sender.Weight == 0 || sender.ID == v.self {
		return false
	}
	n := v.find(sender.ID)
	if n == nil {
		if n = v.insert(sender, now); n == nil {
			return false
		}
	}
	if n.hasFailed && v.countNeighbors(func(other *neighbor) bool { return other.isHeard(now) }) == 0 {
		v.forgetSilence(now)
	}
	if n.isSilentMember(now) && n.hasFailed {
		// A partition may have healed. Its other members would narrow the target.
		v.returnedAt = now
		v.probeSilentMembers(now)
	}
	// A node that is still joining may not know this one, and then does not report that it has joined.
	n.contact, n.probeAt = sender, now.Add(min(max(now.Sub(n.insertedAt)/2, time.Second), idleProbeInterval))
	isChanged = n.update(message, now)
	n.isProbeUrgent = n.isProbeUrgent || n.version == 0
	if v.isFounder && len(n.claim) > 0 {
		if v.isFounder = false; v.table.isEmpty && !n.status.Empty {
			v.dropClaim() // The network is not new after all.
		}
	}
	if isChanged {
		// The answer to a joining node promises that this node no longer owns the keys that it takes over.
		v.updateRegions(now)
	}
	return isChanged
}

// answer applies a validated NEIGHBOR request, and reports whether a step is due.
func (v *view) answer(sender wire.Contact, request *wire.Neighbor, now time.Time, table tableState) (_ *wire.Neighbor, isChanged bool) {
	if getElapsed(v.steppedAt, now) > maxStepGap || table.generation != v.table.generation {
		v.step(now, table) // The status is out of date.
	}
	isChanged = v.receive(sender, request, now)
	answer := v.buildMessage(v.find(sender.ID))
	if request.SeenVersion != v.version {
		answer.Status = new(v.status)
	}
	if request.ListMembers {
		answer.Members = v.listMembers(now)
	}
	return answer, isChanged
}

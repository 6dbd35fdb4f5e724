package voter

import "slices"

// observeHost records what the last event of h has changed.
func (r *randomRun) observeHost(h *host) {
	history, state := r.histories[h], h.getShard()
	if history.list != state.list {
		history.list = state.list
		r.seenLists = append(r.seenLists, state.list)
		r.recordSeats(state.list)
	}
	if r.seenCertificates[state.list.digest] == nil && state.certificates.covers(state.list) {
		r.seenCertificates[state.list.digest] = state.certificates
	}
	hasJoined := state.openNonce != history.openNonce && state.hasJoined()
	if hasJoined {
		r.countOnce(&r.seats[seatID{h.Key, state.openNonce}].isOpened, "joined_seats")
	}
	hasProposed := state.proposal != history.proposal && state.proposal != noList
	if (hasJoined || hasProposed) && !r.isHealed && r.random.Float64() < r.isolationRatio {
		if len(r.listHosts(func(other *host) bool { return other.isolatedUntil > r.now })) < 1+r.random.IntN(2) {
			h.isolatedUntil = r.chooseEndTime()
		}
	}
	history.openNonce = state.openNonce
	history.proposal = state.proposal

	if history.lostList != nil && hasRecovered(state, history.lostList) {
		history.lostList = nil
		for _, other := range r.listHosts((*host).isRunning) {
			history.overlappingTasks = append(history.overlappingTasks, other.getShard().merging, other.process.member.maintaining)
		}
	}
}

func hasRecovered(state *shard, lostList *list) bool {
	j := &state.member.journal
	if j.isDirty() || j.isWriting {
		return false
	}
	return state.isMerged || !state.isVoter() && state.list.merge(lostList) == state.list
}

func (r *randomRun) countOnce(isCounted *bool, name string) {
	if !*isCounted {
		*isCounted = true
		r.counts[name]++
	}
}

func (r *randomRun) recordSeats(l *list) {
	for _, s := range l.Seats {
		id := seatID{s.Key, s.Nonce}
		if r.seats[id] == nil {
			r.seats[id] = &seatHistory{epoch: l.Epoch}
		}
		switch history := r.seats[id]; s.State {
		case seatExpired:
			r.countOnce(&history.isExpired, "expired_seats")
		case seatLeft:
			r.countOnce(&history.hasLeft, "left_seats")
		case seatObsolete, seatRemoved:
			r.countOnce(&history.isRemoved, "removed_seats")
		}
	}
	// Only the expiries after the heal can exceed the bound.
	if r.hasDiskFaults && r.isHealed && r.countSuspects(nil) >= r.quorumSize {
		r.countOnce(&r.isBeyondAssumptions, "seeds_beyond_assumptions")
	}
}

// countSuspects counts additional too, if it is not nil.
func (r *randomRun) countSuspects(additional *host) int {
	return len(r.listHosts(func(h *host) bool { return h == additional || r.isSuspect(h) }))
}

func (r *randomRun) isSuspect(h *host) bool {
	history, hasSeat := r.histories[h], false
	for id, s := range r.seats {
		if id.key == h.Key && !s.isRemoved {
			if s.isExpired {
				return true
			}
			hasSeat = true
		}
	}
	history.overlappingTasks = slices.DeleteFunc(history.overlappingTasks, func(t *task) bool { return !t.isRunning() })
	ignoresExpiry := history.list.hasSeat(h.Key, func(s seat) bool { return s.isActive() && r.seats[seatID{s.Key, s.Nonce}].isExpired })
	return (h.isRunning() || hasSeat) && (history.lostList != nil || len(history.overlappingTasks) > 0 || ignoresExpiry)
}

// markSuspect returns false if the assumptions do not allow h to lose its state now.
func (r *randomRun) markSuspect(h *host) bool {
	if r.countSuspects(h) >= r.quorumSize {
		return false
	}
	known := noList
	for _, other := range r.hosts {
		known = known.merge(r.histories[other].list)
	}
	r.histories[h].lostList = known
	for id, s := range r.seats {
		// A forgotten leave is equivalent to an expiry.
		s.isExpired = s.isExpired || id.key == h.Key && s.hasLeft
	}
	for _, repair := range r.repairs {
		r.histories[h].overlappingTasks = append(r.histories[h].overlappingTasks, repair.tasks...)
	}
	return true
}

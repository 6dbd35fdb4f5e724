package voter

// acceptsSeat is false for an IPv6-only node while the IPv4 voters alone tolerate quorumSize - 1 failures.
// IPv4-only callers need a relay to reach such a voter.
func (s *shard) acceptsSeat() bool {
	if !s.member.isEligible() {
		return false
	}
	isIPv4 := func(other seat) bool { return other.isActive() && other.Address.Addr().Is4() }
	return !s.member.profile.peer.Address.Addr().Is6() || s.isActive() ||
		len(s.list.listNodes(isIPv4)) < 2*s.quorumSize-1
}

// acceptsRepairSeat also lets an IPv6-only node replace unresponsive IPv4 voters. A leader recruits only
// with a write quorum, so ConditionNoWriteQuorum is stale whenever its offer arrives.
func (s *shard) acceptsRepairSeat() bool {
	return s.acceptsSeat() || s.member.isEligible() && s.getCondition() == ConditionNoWriteQuorum
}

package voter

import "fmt"

// Problem is a condition that some shards are in, with its cause and its remedy.
type Problem struct {
	Condition Condition
	Message   string
}

// IsCaughtUp reports whether every shard has had a write quorum, and this storage node has taken
// the seats that were vacant, and merged.
func (s *Service) IsCaughtUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.member.isCaughtUp && !s.member.becomesEligible(s.member.getProfile())
}

// ListProblems returns what this storage node knows to be wrong with the shards.
func (s *Service) ListProblems() (problems []Problem) {
	s.mu.Lock()
	defer s.mu.Unlock()
	counts := make(map[Condition]int)
	for _, state := range s.member.shards {
		counts[state.getCondition()]++
	}
	if counts[ConditionNoList] > 0 {
		problems = append(problems, Problem{ConditionNoList, "uploads are refused, because the node has no voter list: " + s.member.describeFounding()})
	}
	for _, problem := range []Problem{
		{ConditionNoWriteQuorum, "uploads are refused, because too few voters answer in %d of %d shards; if they are permanently gone, %s"},
		{ConditionNoReadQuorum, "absent keys time out, and names may, because too few voters answer and have caught up in %d of %d shards; " +
			"restarted voters wait for those that are down, so start them; if they are permanently gone, or if 5 were restored from backups or rolled back, %s"},
		{ConditionIncomplete, "absent keys time out, because %d of %d shards may lack the marks of older chunks; once every publisher has upgraded, %s"},
	} {
		if count := counts[problem.Condition]; count > 0 {
			problems = append(problems, Problem{problem.Condition, fmt.Sprintf(problem.Message, count, ShardCount, repairAdvice)})
		}
	}
	return append(problems, s.member.listRebuildProblems()...)
}

func (m *member) describeFounding() string {
	switch {
	case m.mayFound() && !m.isEligible():
		return "this founder is not directly reachable, or cannot write to its disk"
	case m.mayFound():
		return fmt.Sprintf("founding completes once %d directly reachable nodes are connected, a majority of the first %d bootstrap peers among them",
			m.quorumSize, maxBootstrapCount)
	case m.founding.isNetworkInUse:
		return "check the connection; if the network comes from a release without voters, upgrade all nodes, and then " + foundingRepairAdvice
	}
	return "check the connection; if the network is new, start the bootstrap peer that was added first with --founder, and read its status; " +
		"if that peer reports this too, it cannot prove that its key is unused, and " + foundingRepairAdvice
}

package node

// Problem is a present fault that the operator should know of.
type Problem struct {
	// Code is a stable name in snake case, for metrics and programs.
	Code string
	// Message states the cause and the remedy.
	Message string
}

// ListProblems returns the present faults of every service. It does no I/O.
func (n *Node) ListProblems() (problems []Problem) {
	for _, list := range n.problemSources {
		problems = append(problems, list()...)
	}
	return problems
}

// addProblemSource may be called only during Start. list must not block.
func (n *Node) addProblemSource(list func() []Problem) {
	n.problemSources = append(n.problemSources, list)
}

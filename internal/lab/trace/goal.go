package trace

import (
	"fmt"
	"strconv"
	"strings"
)

// Goal is an inclusive bound on one figure of the report.
type Goal struct {
	IsMaximum bool
	Bound     float64
}

// ParseGoal parses "<= NUMBER" or ">= NUMBER".
func ParseGoal(text string) (Goal, error) {
	relation, number, _ := strings.Cut(text, "=")
	bound, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || relation != "<" && relation != ">" {
		return Goal{}, fmt.Errorf(`%q is not of the form "<= 1.5" or ">= 0.999"`, text)
	}
	return Goal{IsMaximum: relation == "<", Bound: bound}, nil
}

// IsMet reports whether value is within the bound.
func (g Goal) IsMet(value float64) bool {
	if g.IsMaximum {
		return value <= g.Bound
	}
	return value >= g.Bound
}

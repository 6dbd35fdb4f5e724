package lumen

import (
	"encoding/json"
	"slices"

	"github.com/lumen-archive/lumen/internal/node"
)

// Problem is a present fault that the node's operator should know of.
type Problem struct {
	// Code is a stable name, such as "disk_full". docs/monitoring.md lists them.
	Code string `json:"code"`
	// Message states the cause and the remedy.
	Message string `json:"message"`
	// Critical means that the node cannot do its job until the fault ends.
	Critical bool `json:"critical"`
}

// Problems is a list that keeps [Status] comparable. In JSON it is an array.
type Problems struct{ list *[]Problem }

// NewProblems returns a list of the given problems.
func NewProblems(problems ...Problem) Problems {
	if len(problems) == 0 {
		return Problems{}
	}
	return Problems{list: new(slices.Clone(problems))}
}

// List returns the problems.
func (p Problems) List() []Problem {
	if p.list == nil {
		return []Problem{}
	}
	return slices.Clone(*p.list)
}

// MarshalJSON implements json.Marshaler.
func (p Problems) MarshalJSON() ([]byte, error) { return json.Marshal(p.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Problems) UnmarshalJSON(data []byte) error {
	var problems []Problem
	err := json.Unmarshal(data, &problems)
	*p = NewProblems(problems...)
	return err
}

func exportProblems(internal []node.Problem) Problems {
	var problems []Problem
	for _, problem := range internal {
		problems = append(problems, Problem{Code: problem.Code, Message: problem.Message, Critical: problem.IsCritical()})
	}
	return NewProblems(problems...)
}

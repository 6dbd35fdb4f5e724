package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// GoalResult compares a figure with the scenario's goal for it.
type GoalResult struct {
	Key  string `json:"key"`
	Goal string `json:"goal"`
	// Value is nil if the run produced no such figure.
	Value *Number `json:"value"`
	IsMet bool    `json:"is_met"`
}

func (g GoalResult) formatValue() string {
	if g.Value == nil {
		return "none"
	}
	return strings.ToLower(fmt.Sprintf("%.4g", *g.Value))
}

func (b *builder) addGoals(goals map[string]string) {
	var document any
	encoded, _ := json.Marshal(b.Report) // Every figure is finite, or a Number.
	_ = json.Unmarshal(encoded, &document)
	for _, key := range slices.Sorted(maps.Keys(goals)) {
		result := GoalResult{Key: key, Goal: goals[key]}
		goal, err := trace.ParseGoal(goals[key])
		if number, ok := findValue(document, key).(float64); ok && err == nil {
			if number == infinityValue {
				number = infinity
			}
			result.Value, result.IsMet = new(Number(number)), goal.IsMet(number)
		}
		b.Goals = append(b.Goals, result)
	}
}

// findValue returns what a dotted key names in a decoded JSON document, or nil.
func findValue(document any, key string) any {
	for name := range strings.SplitSeq(key, ".") {
		object, _ := document.(map[string]any)
		document = object[name]
	}
	return document
}

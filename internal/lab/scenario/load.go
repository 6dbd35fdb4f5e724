package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// maxExtendsDepth turns a cycle of extends keys into an error.
const maxExtendsDepth = 8

type table = map[string]any

// Load reads the scenario at path and applies overrides, each of the form KEY=VALUE. KEY is a
// dotted path, with indexes for arrays; VALUE is TOML, or else a string.
func Load(path string, overrides []string) (*Scenario, error) {
	document, err := readDocument(path, 0)
	if err != nil {
		return nil, err
	}
	document["name"] = strings.TrimSuffix(filepath.Base(path), ".toml")
	for _, override := range overrides {
		if err := applyOverride(document, override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	scenario, err := decodeDocument(document)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// readDocument returns the file at path merged over the files that it extends. Tables merge, except
// that goals, like arrays, replace the inherited ones.
func readDocument(path string, depth int) (table, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	document := table{}
	if err := toml.Unmarshal(text, &document); err != nil {
		if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
			row, _ := decodeError.Position()
			return nil, fmt.Errorf("%s:%d: %w", path, row, err)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	parentNames, isList := document["extends"].([]any)
	if !isList && document["extends"] != nil {
		parentNames = []any{document["extends"]}
	}
	parent := table{}
	for _, name := range parentNames {
		if depth == maxExtendsDepth {
			return nil, fmt.Errorf("%s: extends is nested more than %d deep", path, maxExtendsDepth)
		}
		layer, err := readDocument(filepath.Join(filepath.Dir(path), fmt.Sprint(name)), depth+1)
		if err != nil {
			return nil, err
		}
		mergeTables(parent, layer)
	}
	delete(document, "extends")
	if _, hasGoals := document["goals"]; hasGoals {
		delete(parent, "goals")
	}
	mergeTables(parent, document)
	return parent, nil
}

func mergeTables(target, source table) {
	for key, value := range source {
		targetTable, isTargetTable := target[key].(table)
		if sourceTable, ok := value.(table); ok && isTargetTable {
			mergeTables(targetTable, sourceTable)
		} else {
			target[key] = value
		}
	}
}

func applyOverride(document table, override string) error {
	path, text, ok := strings.Cut(override, "=")
	if !ok {
		return errors.New("expected KEY=VALUE")
	}
	var parsed struct{ Value any }
	if toml.Unmarshal([]byte("Value = "+text), &parsed) != nil {
		parsed.Value = text
	}
	_, err := setValue(document, strings.Split(path, "."), parsed.Value)
	return err
}

// setValue returns container with value at path.
func setValue(container any, path []string, value any) (any, error) {
	if len(path) == 0 {
		return value, nil
	}
	var err error
	switch container := container.(type) {
	case nil:
		return setValue(table{}, path, value)
	case table:
		container[path[0]], err = setValue(container[path[0]], path[1:], value)
	case []any:
		index, parseErr := strconv.Atoi(path[0])
		if parseErr != nil || index < 0 || index >= len(container) {
			return nil, fmt.Errorf("%q is not an index of an array of length %d", path[0], len(container))
		}
		container[index], err = setValue(container[index], path[1:], value)
	default:
		return nil, fmt.Errorf("the value %v has no field %q", container, path[0])
	}
	return container, err
}

// decodeDocument goes through JSON, so that scenarios and traces share their types and units.
func decodeDocument(document table) (*Scenario, error) {
	encoded, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	scenario := NewScenario()
	if err := trace.DecodeStrict(encoded, scenario); err != nil {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "json: "))
	}
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	scenario.applyTimeScale()
	return scenario, nil
}

func (s *Scenario) applyTimeScale() {
	times := []*trace.Seconds{&s.Timing.LoadStart, &s.Timing.WarmUp, &s.Timing.Measure, &s.Timing.CoolDown, &s.Nodes.Join[0], &s.Nodes.Join[1], &s.Uploads.Until, &s.Surge.At, &s.Surge.Duration, &s.Archive.SurveyAt}
	for index := range s.Uploads.ReadBack {
		times = append(times, &s.Uploads.ReadBack[index][0], &s.Uploads.ReadBack[index][1])
	}
	for index := range s.Crowds {
		times = append(times, &s.Crowds[index].At, &s.Crowds[index].Window)
	}
	for index := range s.Streams {
		times = append(times, &s.Streams[index].At, &s.Streams[index].Duration)
	}
	for index := range s.Faults {
		fault := &s.Faults[index]
		times = append(times, &fault.At, &fault.Duration, &fault.Spread, &fault.Every, &fault.BridgeDuration)
	}
	for _, time := range times {
		*time *= trace.Seconds(s.TimeScale)
	}
}

// NewScenario returns the defaults: the latest version everywhere, on perfect links.
func NewScenario() *Scenario {
	latestOnly := VersionShares{trace.MaxVersion - 1: 1}
	return &Scenario{
		Scale: 1, TimeScale: 1,
		Network: Network{RegionShares: []float64{1}, RegionDelays: [][]trace.Seconds{{0}}},
		Nodes:   Nodes{BootstrapCount: 5, Versions: latestOnly},
		Clients: Clients{Versions: latestOnly},
		Catalog: Catalog{SeederCount: 4, SeederVersion: trace.MaxVersion},
		Lookups: Lookups{Size: 1 << 10},
	}
}

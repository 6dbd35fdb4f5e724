package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxConfigSize stops a mistyped path from loading a large file into memory.
const maxConfigSize = 1 << 20

// systemConfigPath is the configuration of the packaged service. Tests replace it.
var systemConfigPath = "/etc/lumen/config.toml"

// settings supplies the flags that the command line leaves out: from LUMEN_* variables, then from
// the command's table in the configuration file, then from the file's top level.
type settings struct {
	path   string
	values map[*kong.Flag]string
	// isPackaged is set if the file is the packaged service's, which the user did not name.
	isPackaged bool
}

// load reads and validates the whole configuration file, whichever command runs.
func (s *settings) load(command *kong.Context) error {
	var explicitPath string
	for _, flag := range command.Model.Flags {
		if flag.Name == "config" {
			explicitPath, _ = command.FlagValue(flag).(string)
		}
	}
	explicitPath = cmp.Or(explicitPath, os.Getenv("LUMEN_CONFIG"))
	s.path = expandPath(cmp.Or(explicitPath, getDefaultPaths()["default_config"]))
	s.values = make(map[*kong.Flag]string)
	if s.isPackaged = explicitPath == "" && shouldUseSystemConfig(command); s.isPackaged {
		s.path = systemConfigPath
	}

	file, err := os.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) && explicitPath == "" {
		return nil
	}
	if err != nil {
		return fmt.Errorf("configuration file: %w", err)
	}
	defer file.Close()
	if err := s.parse(file, command.Model.Node); err != nil {
		return fmt.Errorf("configuration file %s: %w", s.path, err)
	}
	return nil
}

// shouldUseSystemConfig reports whether a user with no Lumen files means the packaged service. A command
// that runs a node never does, so that it cannot create files in the service's directory.
func shouldUseSystemConfig(command *kong.Context) bool {
	name, _, _ := strings.Cut(command.Command(), " ")
	if name == "config" {
		name = "node"
		for _, element := range command.Path {
			if element.Positional != nil {
				name = strings.ToLower(command.Value(element).Index(0).String())
			}
		}
	}
	hasOwnDirectory := os.Getenv("LUMEN_DATA_DIR") != "" || isOnCommandLine(command, func(flag *kong.Flag) bool { return flag.Name == "data-dir" })
	if name == "node" || name == "devnet" || name == "id" && hasOwnDirectory {
		return false
	}
	for _, variable := range []string{"default_config", "default_network", "default_data_dir"} {
		if _, err := os.Stat(getDefaultPaths()[variable]); err == nil {
			return false
		}
	}
	file, err := os.Open(systemConfigPath)
	return err == nil && file.Close() == nil
}

func isOnCommandLine(command *kong.Context, isMatch func(*kong.Flag) bool) bool {
	return slices.ContainsFunc(command.Path, func(element *kong.Path) bool {
		return element.Flag != nil && !element.Resolved && isMatch(element.Flag)
	})
}

// decodeText removes a byte order mark, and converts the UTF-16 that Windows tools write.
func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

func (s *settings) parse(input io.Reader, root *kong.Node) error {
	text, err := io.ReadAll(io.LimitReader(decodeText(input), maxConfigSize+1))
	if err != nil {
		return err
	}
	if len(text) > maxConfigSize {
		return fmt.Errorf("larger than %d bytes", maxConfigSize)
	}
	var table, quotedTable map[string]any
	if err := toml.Unmarshal(text, &table); err != nil {
		if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := malformed.Position()
			return fmt.Errorf("line %d: %w (text, sizes and paths need quotes, as in quota = \"500GB\" or data_dir = 'D:\\lumen')", line, err)
		}
		return err
	}
	if err := toml.Unmarshal(quoteLiterals(text), &quotedTable); err != nil {
		return err
	}
	return s.addTable(table, quotedTable, root, "")
}

// addTable applies a table's keys to command and its subcommands, and then its nested tables.
// quotedTable is table after quoteLiterals.
func (s *settings) addTable(table, quotedTable map[string]any, command *kong.Node, prefix string) error {
	var nestedKeys []string
	spellings := make(map[string]string)
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if _, isTable := table[key].(map[string]any); isTable {
			nestedKeys = append(nestedKeys, key)
			continue
		}
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		if other, ok := spellings[name]; ok {
			return fmt.Errorf("keys %q and %q are the same setting", prefix+other, prefix+key)
		}
		spellings[name] = key
		flags := findFlags(command, name)
		if len(flags) == 0 {
			return fmt.Errorf("unknown key %q", prefix+key)
		}
		for _, flag := range flags {
			if err := s.setValue(flag, table[key], quotedTable[key]); err != nil {
				return fmt.Errorf("key %q: %w", prefix+key, err)
			}
		}
	}
	for _, key := range nestedKeys {
		subcommand := findSubcommand(command, key)
		if subcommand == nil {
			return fmt.Errorf("unknown table [%s%s]: tables are named after commands", prefix, key)
		}
		if err := s.addTable(table[key].(map[string]any), quotedTable[key].(map[string]any), subcommand, prefix+key+"."); err != nil {
			return err
		}
	}
	return nil
}

func findSubcommand(command *kong.Node, name string) *kong.Node {
	for _, child := range command.Children {
		if strings.EqualFold(child.Name, name) {
			return child
		}
	}
	return nil
}

// findFlags returns the configurable flags called name in command and its subcommands.
func findFlags(command *kong.Node, name string) []*kong.Flag {
	var flags []*kong.Flag
	for _, flag := range command.Flags {
		if flag.Name == name && isConfigurable(flag) {
			flags = append(flags, flag)
		}
	}
	for _, child := range command.Children {
		flags = append(flags, findFlags(child, name)...)
	}
	return flags
}

// isList differs from kong's IsSlice in that it accepts a named type.
func isList(flag *kong.Flag) bool { return flag.Target.Kind() == reflect.Slice }

func isConfigurable(flag *kong.Flag) bool {
	return flag.Name != "help" && flag.Name != "config" && !flag.Tag.Has("nosetting")
}

func takesText(flag *kong.Flag) bool {
	target := flag.Target.Type()
	if isList(flag) {
		target = target.Elem()
	}
	return target.Kind() == reflect.String
}

func (s *settings) setValue(flag *kong.Flag, value, quoted any) error {
	if takesText(flag) {
		value = quoted
	}
	text := fmt.Sprint(value)
	switch value := value.(type) {
	case float64:
		text = strconv.FormatFloat(value, 'f', -1, 64)
	case []any:
		if !isList(flag) {
			return errors.New("expected one value, not a list")
		}
		elements := make([]string, len(value))
		for index, element := range value {
			switch element.(type) {
			case []any, map[string]any:
				return errors.New("expected a list of values, not of lists or tables")
			}
			elements[index] = fmt.Sprint(element)
		}
		text = kong.JoinEscaped(elements, flag.Tag.Sep)
	}
	text = normalizeValue(flag, text)
	if flag.Tag.Type == "path" && isExpandable(flag.Name, text) && !filepath.IsAbs(text) && !strings.HasPrefix(text, "~/") {
		text = filepath.Join(filepath.Dir(s.path), text)
	}
	s.values[flag] = text
	return validateValue(flag, text)
}

// normalizeValue ignores letter case in a value from a fixed set, and spaces around all but a path.
func normalizeValue(flag *kong.Flag, text string) string {
	if flag.Enum != "" {
		text = strings.ToLower(text)
	}
	if flag.Tag.Type != "path" && !isList(flag) {
		text = strings.TrimSpace(text)
	}
	if flag.Name == "log-level" && text == "warning" {
		return "warn"
	}
	return text
}

// decodeString applies normalizeValue to the enumerations of the command line.
func decodeString(decoding *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := decoding.Scan.PopValueInto("string", &text); err != nil {
		return err
	}
	if flag := decoding.Value.Flag; flag != nil && flag.Enum != "" {
		text = normalizeValue(flag, text)
	}
	target.SetString(text)
	return nil
}

func validateValue(flag *kong.Flag, text string) error {
	if flag.Enum != "" && !flag.EnumMap()[text] {
		return fmt.Errorf("%q is not one of %s", text, flag.Enum)
	}
	scanner := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text})
	return flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, reflect.New(flag.Target.Type()).Elem())
}

// find returns a flag's value and its source. The source is empty if the default applies.
func (s *settings) find(flag *kong.Flag) (value, source string) {
	variable := "LUMEN_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
	if value := os.Getenv(variable); value != "" && isConfigurable(flag) {
		return normalizeValue(flag, value), variable
	}
	if value, ok := s.values[flag]; ok {
		return value, s.path
	}
	return flag.Default, ""
}

func (s *settings) resolveFlag(command *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	value, source := s.find(flag)
	isExclusive := func(other *kong.Flag) bool { return len(flag.Xor) > 0 && slices.Equal(flag.Xor, other.Xor) }
	if source == "" || isOnCommandLine(command, isExclusive) {
		return nil, nil
	}
	if err := validateValue(flag, value); err != nil {
		return nil, fmt.Errorf("from %s: %w", source, err)
	}
	return value, nil
}

// isTrue accepts the spellings that a boolean flag does.
func isTrue(text string) bool {
	return slices.Contains([]string{"true", "1", "yes"}, strings.ToLower(text))
}

package identity

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// fileFormat is the version of the network file and of key files.
	fileFormat = 1
	// MaxFileSize stops a mistyped path from loading a large file into memory. MaxRevocationCount keys take 4 MB.
	MaxFileSize = 5 << 20
)

// loadFile reads and parses the file at path. Errors name the file as description.
func loadFile[T any](description, path string, parse func([]byte) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, fmt.Errorf("%s: %w", description, err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return value, fmt.Errorf("%s: %w", description, err)
	}
	if len(text) > MaxFileSize {
		return value, fmt.Errorf("%s %s: larger than %d bytes", description, path, MaxFileSize)
	}
	if value, err = parse(text); err != nil {
		return value, fmt.Errorf("%s %s: %w", description, path, err)
	}
	return value, nil
}

// decodeText removes a byte order mark, and converts the UTF-16 that Windows tools write.
func decodeText(data []byte) ([]byte, error) {
	for _, mark := range []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(data, []byte(mark)) {
			text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
			return text, err
		}
	}
	return data, nil // Without a copy, because IsKeyFile runs for every uploaded file.
}

// decodeTOML decodes a file of version fileFormat into fields, and rejects unknown keys.
// Errors never quote a line, which could hold a private key.
func decodeTOML(text []byte, fields any) error {
	text, err := decodeText(text)
	if err != nil {
		return err
	}
	var table map[string]any
	if err = toml.Unmarshal(text, &table); err == nil {
		err = checkTable(table, reflect.TypeOf(fields).Elem())
	}
	if err == nil {
		err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(fields)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// checkTable rejects another format version before its keys are reported as unknown; keys that
// differ only in case, of which the decoder would silently take the last; and values of the wrong
// type, which the decoder would describe in terms of Go fields.
func checkTable(table map[string]any, fields reflect.Type) error {
	seen := map[string]bool{}
	for key, value := range table {
		key = strings.ToLower(key)
		if seen[key] {
			return fmt.Errorf("%s is defined twice", key)
		}
		seen[key] = true
		if format, ok := value.(int64); ok && key == "format" && format != fileFormat {
			return fmt.Errorf("format %d is not supported: this version of Lumen reads format %d", format, fileFormat)
		}
	}
	for key, value := range table {
		for field := range fields.Fields() {
			if kind := field.Type.Kind(); strings.EqualFold(field.Tag.Get("toml"), key) && kind != reflect.TypeOf(value).Kind() {
				return fmt.Errorf("%s must be %s", key, kindDescriptions[kind])
			}
		}
	}
	return nil
}

var kindDescriptions = map[reflect.Kind]string{
	reflect.Bool:   "true or false, without quotes",
	reflect.Int64:  "an integer, without quotes",
	reflect.String: "a string in quotes",
	reflect.Slice:  `a list such as ["a", "b"]`,
}

// decodeHex decodes hexadecimal digits of either case, ignoring white space.
func decodeHex(name, text string) ([]byte, error) {
	data, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		return nil, fmt.Errorf("%s is not a hexadecimal string: %w", name, err)
	}
	return data, nil
}

func decodeHex32(name, text string) ([32]byte, error) {
	data, err := decodeHex(name, text)
	switch {
	case err != nil:
		return [32]byte{}, err
	case len(data) == 0:
		return [32]byte{}, fmt.Errorf("%s is missing", name)
	case len(data) != 32:
		return [32]byte{}, fmt.Errorf("%s has %d hexadecimal digits, expected 64", name, 2*len(data))
	}
	return [32]byte(data), nil
}

// ParsePublicKey parses the result of PublicKey.String.
func ParsePublicKey(text string) (PublicKey, error) { return parsePublicKey("public key", text) }

func parsePublicKey(name, text string) (PublicKey, error) {
	key, err := decodeHex32(name, text)
	if err != nil {
		return PublicKey{}, err
	}
	if _, err := PublicKey(key).DeriveExchangeKey(); err != nil {
		return PublicKey{}, fmt.Errorf("%s %x is not an Ed25519 public key", name, key)
	}
	return key, nil
}

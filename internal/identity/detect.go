package identity

import (
	"bytes"
	"regexp"
)

// detectionSize bounds the work of IsKeyFile. Lumen writes key files of less than 600 bytes.
const detectionSize = 4 << 10

var privateKeyAssignment = regexp.MustCompile(`(?i)private_key\W+[0-9a-f]{32}`)

// IsKeyFile reports whether data starts with a node, root or publisher key file. A file that does
// not parse still counts if it has Lumen's comment and a private_key value.
func IsKeyFile(data []byte) bool {
	text, err := decodeText(data[:min(len(data), detectionSize)])
	if err != nil || !containsPrivateKeyName(text) {
		return false
	}
	_, _, err = parseKeyFile(text)
	return err == nil || (bytes.Contains(text, []byte(keyFileComment)) && privateKeyAssignment.Match(text))
}

// containsPrivateKeyName searches for "private_key" in any letter case, which keeps other files
// from the parser. The underscore has no case, so a vectorized search finds the candidates.
func containsPrivateKeyName(text []byte) bool {
	for {
		before, after, isFound := bytes.Cut(text, []byte("_"))
		if !isFound {
			return false
		}
		if bytes.EqualFold(after[:min(len(after), len("key"))], []byte("key")) &&
			bytes.EqualFold(before[max(len(before)-len("private"), 0):], []byte("private")) {
			return true
		}
		text = after
	}
}

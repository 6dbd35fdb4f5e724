package clienttest

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// A broken connection can leave tar with any prefix of the stream.
func TestTarRejectsEveryPrefixThatLacksAFile(t *testing.T) {
	const blockSize = 512
	contents := map[string]string{"a": "first", "b": "second"}
	stream := runProgram(t, "curl", "--silent", "--fail", serveTree(t, contents).getPathURL()+"?download")
	var violation error
	for length := blockSize; length < len(stream); length += blockSize {
		command := exec.CommandContext(t.Context(), findProgram(t, "tar"), "-xf", "-")
		command.Dir, command.Stdin = t.TempDir(), strings.NewReader(stream[:length])
		if command.Run() == nil && len(readTree(command.Dir)) < len(contents) {
			violation = fmt.Errorf("tar exits 0 with files missing after %d of %d bytes", length, len(stream))
		}
	}
	knownbug.ExpectFailure(t, "F105", violation)
}

//go:build unix

package main

import (
	"crypto/rand"
	"io"
	"os"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

func TestInterruptOfPutWithStalledInput(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "6")
	for _, flags := range [][]string{nil, {"--dry-run"}, {"--data-dir", d.nodes[0].DataDirectory}} {
		command := d.buildCommand(append([]string{"put", "-"}, flags...)...)
		input := must(command.StdinPipe())
		stop := d.start(command)
		// The size exceeds the pipe's buffer, so the command is reading when this returns. The pipe stays open.
		must(io.CopyN(input, rand.Reader, lumen.MaxChunkSize/2))
		timer := time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() })
		if code := stop(os.Interrupt); code != 130 {
			t.Errorf("exit code with flags %q is %d, expected 130", flags, code)
		}
		timer.Stop()
	}
}

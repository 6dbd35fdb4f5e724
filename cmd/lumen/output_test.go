//go:build unix

package main

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestInputAndOutputErrors(t *testing.T) {
	d := startDevnet(t, "--nodes", "5")
	d.writeFile("tree/file", "data")
	cid := d.put("tree")

	t.Run("private key", func(t *testing.T) {
		d.t = t
		d.writeFile("secret/notes.txt", string(must(os.ReadFile(filepath.Join(d.nodes[0].DataDirectory, nodeKeyFileName)))))
		requireContains(t, d.runExpecting(1, "put", "secret"), "secret/notes.txt contains a Lumen private key", "move the key")
		requireContains(t, d.runExpecting(1, "put", "devnet/root.key", "--json"), `"code":"private_key"`)
		command := d.buildCommand("put", "-")
		command.Stdin = strings.NewReader(string(must(os.ReadFile(d.getPath("devnet/publisher.key")))))
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "the input contains a Lumen private key") {
			t.Errorf("put -: got %q, %v, expected the private key error", output, err)
		}
	})

	t.Run("trailing slash", func(t *testing.T) {
		d.t = t
		for _, output := range []string{"new/", "new/.", d.getPath("new") + "/"} {
			requireContains(t, d.runExpecting(1, "get", cid+"/file", "-o", output), "is not a directory")
		}
		d.run("get", cid, "-o", "new/")
		d.requireSameTree("new", "tree")
	})

	t.Run("unwritable standard output", func(t *testing.T) {
		reader, brokenPipe, err := os.Pipe()
		must(0, err)
		must(0, reader.Close())
		outputs := []*os.File{brokenPipe}
		if runtime.GOOS == "linux" {
			outputs = append(outputs, must(os.OpenFile("/dev/full", os.O_WRONLY, 0)))
		}
		for _, output := range outputs {
			defer output.Close()
			for _, arguments := range [][]string{{"put", "tree"}, {"cat", cid + "/file"}, {"ls", cid}, {"check", cid}, {"receipts", "export", cid}} {
				for _, format := range []string{"--json=false", "--json"} {
					command := d.buildCommand(append(arguments, format)...)
					command.Stdout = output
					if err := command.Run(); err == nil || command.ProcessState.ExitCode() > 1 {
						t.Errorf("%v %s to %s: got %v, expected SIGPIPE or exit code 1", arguments, format, output.Name(), err)
					}
				}
			}
		}
	})
}

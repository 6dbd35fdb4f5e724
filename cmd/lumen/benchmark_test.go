//go:build unix

package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen"
)

// workloads are trees of fileCount random files. A workload's replicas take five times its size
// in $TMPDIR.
var workloads = []struct {
	name      string
	fileCount int
	fileSize  int64
}{
	{"1KB", 1, 1e3},
	{"50MB", 1, 50e6},
	{"1GB", 1, 1e9},
	{"5GB", 1, 5e9},
	{"50000x1KB", 50_000, 1e3},
}

// BenchmarkDevnet times whole commands, process start and joining included, on a devnet of 50
// node processes. Each download is a new reader with no state, and is verified outside the timer.
//
//	go test ./cmd/lumen -run '^$' -bench 'Devnet/1GB/^get$' -benchtime 5x
func BenchmarkDevnet(b *testing.B) {
	for _, workload := range workloads {
		b.Run(workload.name, func(b *testing.B) {
			d := startDevnet(b, "--nodes", "50")
			createSource := func() {
				if workload.fileCount == 1 {
					d.writeRandomFile("source", workload.fileSize)
					return
				}
				for index := range workload.fileCount {
					d.writeRandomFile(fmt.Sprintf("source/%d/%d/%d/%d", index/5000, index/500%10, index/20%25, index), workload.fileSize)
				}
			}
			createSource()
			cid, expected := d.put("source"), d.hashTree("source")
			size := int64(workload.fileCount) * workload.fileSize
			for _, method := range listDownloadMethods(d, cid, workload.fileCount > 1) {
				b.Run(method.name, func(b *testing.B) {
					d.t = b
					b.SetBytes(size)
					for b.Loop() {
						b.StopTimer()
						// A virtual machine's first write to a free page can take four times as long as a
						// later one, which would be charged to whichever method runs first on tmpfs.
						d.writeRandomFile("copy", size)
						must(0, os.Remove(d.getPath("copy")))
						b.StartTimer()
						method.download()
						b.StopTimer()
						if d.hashTree("copy") != expected {
							b.Fatal("the copy differs from the source")
						}
						must(0, os.RemoveAll(d.getPath("copy")))
						b.StartTimer()
					}
				})
			}
			b.Run("put", func(b *testing.B) {
				d.t = b
				b.SetBytes(size)
				for b.Loop() {
					b.StopTimer()
					createSource()
					b.StartTimer()
					d.put("source")
				}
			})
		})
	}
}

type downloadMethod struct {
	name     string
	download func()
}

// listDownloadMethods returns the ways to download cid to "copy".
func listDownloadMethods(d *devnet, cid string, isDirectory bool) []downloadMethod {
	withClient := func(download func(*lumen.Client, lumen.CID) error) func() {
		return func() {
			client := must(lumen.NewClient(must(lumen.LoadNetwork(d.getPath("devnet/network.toml"))), lumen.ClientOptions{}))
			defer client.Close()
			must(0, download(client, must(lumen.ParseCID(cid))))
		}
	}
	return []downloadMethod{
		{"get", func() { d.run("get", cid, "--output", "copy") }},
		{"local-node", func() { d.run("get", cid, "--output", "copy", "--data-dir", d.nodes[len(d.nodes)-1].DataDirectory) }},
		{"gateway", func() {
			url, stop := d.startGateway()
			defer stop(syscall.SIGTERM)
			d.downloadWithCurl(url+"lumen/"+cid, isDirectory)
		}},
		{"api-get", withClient(func(client *lumen.Client, cid lumen.CID) error {
			_, err := client.GetPath(d.t.Context(), cid, d.getPath("copy"), lumen.GetOptions{})
			return err
		})},
		{"api-stream", withClient(func(client *lumen.Client, cid lumen.CID) error {
			view := client.FS(d.t.Context(), cid)
			if isDirectory {
				return os.CopyFS(d.getPath("copy"), view)
			}
			return copyFile(d.getPath("copy"), view)
		})},
	}
}

func copyFile(path string, view fs.FS) error {
	input, output := must(view.Open(".")), must(os.Create(path))
	defer input.Close()
	must(io.Copy(output, input))
	return output.Close()
}

// downloadWithCurl downloads url to "copy", a directory as a tar stream.
func (d *devnet) downloadWithCurl(url string, isDirectory bool) {
	script := `curl --silent --fail --noproxy '*' --output copy "$0"`
	if isDirectory {
		script = `mkdir copy && curl --silent --fail --noproxy '*' "$0?download" | tar -x -C copy --strip-components 1`
	}
	command := exec.Command("sh", "-c", script, url)
	command.Dir = d.home
	must(0, command.Run())
}

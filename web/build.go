// Command web builds the browser client's bundle into the directory that is its argument. The same source and Go
// version give the same bytes. It is a module of its own, so that users of the library do not inherit esbuild.
package main

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/evanw/esbuild/pkg/api"
)

const (
	moduleFileName = "client.bin"
	// buildIDPlaceholder stands for a hash of all files.
	buildIDPlaceholder = "BUILD_ID"
)

// inlinedPackages handle each datagram or byte. Inlining in the others would make the download a tenth larger.
var inlinedPackages = []string{
	"runtime", "internal/runtime/...", "internal/byteorder", "internal/bytealg", "internal/sync", "sync/...", "syscall/js", "time", "math/...", "encoding/binary",
	"crypto/...", "golang.org/x/crypto/...", "lukechampine.com/blake3/...", "filippo.io/...", "github.com/cloudflare/circl/...", "github.com/klauspost/...",
	"./internal/transport", "./internal/chunk", "./internal/fec",
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run . OUTPUT_DIRECTORY")
	}
	if err := buildBundle(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func buildBundle(outputDirectory string) error {
	files, err := buildPage()
	if err != nil {
		return err
	}
	module, err := compileModule()
	if err != nil {
		return err
	}
	hash := sha256.New()
	hash.Write(module)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		hash.Write(files[name])
	}
	for name, data := range files {
		files[name] = bytes.ReplaceAll(data, []byte(buildIDPlaceholder), fmt.Appendf(nil, "%.8x", hash.Sum(nil)))
	}
	files[moduleFileName] = module
	err = os.MkdirAll(outputDirectory, 0o755)
	for name, data := range files {
		// A concurrent go build may be reading an unchanged file.
		path := filepath.Join(outputDirectory, name)
		if existing, _ := os.ReadFile(path); !bytes.Equal(existing, data) {
			err = errors.Join(err, os.WriteFile(path, data, 0o644))
		}
	}
	return err
}

// runGo runs the go command in the main module, for js/wasm.
func runGo(arguments ...string) ([]byte, error) {
	command := exec.Command("go", append([]string{"-C", ".."}, arguments...)...)
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOWASM=", "GOFLAGS=", "GOEXPERIMENT=")
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("go %s: %w", arguments[0], err)
	}
	return output, nil
}

// buildPage returns the contents of every file except the module.
func buildPage() (map[string][]byte, error) {
	goRoot, err := runGo("env", "GOROOT")
	if err != nil {
		return nil, err
	}
	result := api.Build(api.BuildOptions{
		EntryPoints: []string{"src/index.html", "src/style.css", "src/page/main.ts", "src/workers/worker.ts", "src/workers/channel-worker.ts", "src/workers/service-worker.ts"},
		EntryNames:  "[name]", Outdir: "bundle", Loader: map[string]api.Loader{".html": api.LoaderCopy},
		Alias:  map[string]string{"wasm_exec": filepath.Join(strings.TrimSpace(string(goRoot)), "lib", "wasm", "wasm_exec.js")},
		Define: map[string]string{"BUILD_ID": `"` + buildIDPlaceholder + `"`},
		Bundle: true, Target: api.ES2022, MinifyWhitespace: true, LogLevel: api.LogLevelWarning,
	})
	if len(result.Errors) > 0 {
		return nil, fmt.Errorf("esbuild has reported %d errors", len(result.Errors))
	}
	files := make(map[string][]byte)
	for _, file := range result.OutputFiles {
		files[filepath.Base(file.Path)] = file.Contents
	}
	return files, nil
}

// compileModule returns the WebAssembly module in gzip, the only format that every browser decompresses for a script.
func compileModule() ([]byte, error) {
	directory, err := os.MkdirTemp("", "lumen-web")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "client.wasm")
	arguments := []string{"build", "-o", path, "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-gcflags=all=-l"}
	for _, pattern := range inlinedPackages {
		arguments = append(arguments, "-gcflags="+pattern+"=")
	}
	if _, err := runGo(append(arguments, "./internal/browser/wasm")...); err != nil {
		return nil, err
	}
	module, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression) // The level is valid.
	_, err = writer.Write(module)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

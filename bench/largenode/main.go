//go:build linux

// Command largenode measures the start and the idle cost of `lumen node` with millions of chunks, on an ext4
// image that is slowed to 100 requests a second. It needs Linux with FUSE, root, and
// namespaces of its own:
//
//	unshare --mount --net largenode --binary ./lumen --work-dir /dev/shm/largenode
//
// Five nodes hold every chunk, and share the files. The measured one has a provider table of the size that it would
// have among 100,000 nodes with 2 billion keys. The others have every record, so that its audits find nothing to do.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
)

type measurement struct {
	Binary   string        `required:"" type:"existingfile" help:"The lumen program."`
	WorkDir  string        `required:"" type:"path" help:"Directory for the image and the logs: 1.6 kB for each chunk. A later run with the same sizes reuses it."`
	Chunks   int           `default:"5000000" help:"Chunks of each node."`
	Records  int           `default:"5000000" help:"Provider records of the measured node."`
	IdleTime time.Duration `default:"5m" help:"Time over which the idle cost is measured, or 0 to skip that."`
	Flat     bool          `help:"Measure the upgrade from one directory of chunks instead."`

	cluster cluster
}

func main() {
	var m measurement
	kong.Parse(&m)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	m.cluster = cluster{binaryPath: m.Binary, recordLimit: m.Records}
	requireSuccess(errors.Join(os.MkdirAll(m.WorkDir, 0o700), os.Chdir(m.WorkDir)))
	for _, name := range []string{"XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME", "XDG_CACHE_HOME"} {
		requireSuccess(os.Setenv(name, m.WorkDir))
	}
	runCommand("ip", "link", "set", "lo", "up")
	// The voters' checkpoints end with the mount namespace.
	runCommand("mount", "--mkdir", "-t", "tmpfs", "-o", "mode=700", "tmpfs", "/dev/shm/lumen-0")
	if _, err := os.Stat(imagePath); errors.Is(err, fs.ErrNotExist) {
		m.createNetwork(ctx)
		m.fillNodes()
		unmountImage()
	}
	hardDisk := mountHardDisk()
	mountImage(slowImagePath)
	defer func() {
		m.cluster.stopNodes(syscall.SIGKILL)
		unmountImage()
		requireSuccess(hardDisk.Unmount())
	}()
	if m.Flat {
		m.measureUpgrade(ctx)
		return
	}
	m.measureStart(ctx, "start")
	m.cluster.stopNodes(syscall.SIGKILL)
	m.changeOldParts()
	m.measureStart(ctx, "start after a crash")
	if m.IdleTime > 0 {
		m.measureIdleCost(ctx)
	}
}

func (m *measurement) createNetwork(ctx context.Context) {
	const bytesPerFile, bytesPerRecord = 800, 200
	runCommand("truncate", "-s", strconv.Itoa(m.Chunks*bytesPerFile+m.Records*bytesPerRecord+1e9), imagePath)
	runCommand("mkfs.ext4", "-q", "-b", "4096", "-O", "inline_data", "-I", "512", "-N", strconv.Itoa(m.Chunks+10_000), imagePath)
	mountImage(imagePath)
	defer m.cluster.stopNodes(syscall.SIGTERM)
	runCommand(m.Binary, "network", "create", "--open", "--dir", "network")
	for index := range nodeCount {
		peer := runCommand(m.Binary, "id", "--data-dir", getDataDirectory(index), "--advertise", getAddress(index))
		runCommand(m.Binary, "network", "add-peer", "--network", networkPath, peer)
	}
	for index := range nodeCount {
		m.cluster.startNode(index)
	}
	sleep(ctx, 10*time.Second)
}

func (m *measurement) fillNodes() {
	getPath := func(index int, name string) string { return filepath.Join(m.WorkDir, getDataDirectory(index), name) }
	var holders []identity.PublicKey
	for index := range nodeCount {
		holders = append(holders, must(identity.LoadKeyPair(getPath(index, "node.key"))).Public())
		requireSuccess(os.RemoveAll(getPath(index, "records")))
	}
	keys := listSortedKeys(m.Chunks)
	requireSuccess(writeChunks(getPath(0, "chunks"), m.Chunks, m.Flat))
	requireSuccess(writeRecords(getPath(0, "records"), holders, keys[:min(m.Records/nodeCount, len(keys))]))
	requireSuccess(writeCoholders(getPath(0, "coholders.bin"), holders[1:], keys))
	if m.Flat {
		return
	}
	requireSuccess(writeRecords("records", holders, keys))
	for index := 1; index < nodeCount; index++ {
		requireSuccess(errors.Join(
			os.RemoveAll(getPath(index, "chunks")), os.Symlink(getPath(0, "chunks"), getPath(index, "chunks")),
			os.WriteFile(getPath(index, "store.toml"), must(os.ReadFile(getPath(0, "store.toml"))), 0o600),
			writeCoholders(getPath(index, "coholders.bin"), slices.Concat(holders[:index], holders[index+1:]), keys),
			linkFiles("records", getPath(index, "records")),
		))
	}
}

// changeOldParts outdates the saved listings of 4 parts, as handoffs just before a crash do.
func (m *measurement) changeOldParts() {
	files := chunkfile.NewDirectory(disk.OS, filepath.Join(getDataDirectory(0), "chunks"))
	for index := 0; index < m.Chunks; index += m.Chunks / 4 {
		entry := getEntry(index, m.Chunks, false)
		retired := entry
		retired.Retired = true
		requireSuccess(errors.Join(files.Rename(entry, retired), files.Rename(retired, entry)))
	}
}

// measureStart starts node 0 alone, with cold caches, and waits until it has found every chunk.
func (m *measurement) measureStart(ctx context.Context, name string) {
	unmountImage()
	mountImage(slowImagePath)
	startTime, startReads := time.Now(), countDiskReads()
	m.cluster.startNode(0)
	printStep := func(step string) {
		metrics := fetchMetrics(0)
		fmt.Printf("%s, %s: seconds=%.1f cpu_seconds=%.1f chunks=%.0f records=%.0f %v %s\n", name, step, time.Since(startTime).Seconds(),
			metrics["process_cpu_seconds_total"], metrics["lumen_stored_chunks"], metrics["lumen_provider_records"],
			countDiskReads().subtract(startReads), m.cluster.describeMemory(0))
	}
	waitUntil(ctx, func() bool { return fetchMetrics(0)["lumen_stored_chunks"] > 0 })
	printStep("serving")
	waitUntil(ctx, func() bool { return int(fetchMetrics(0)["lumen_stored_chunks"]) >= m.Chunks*99/100 })
	printStep("serving 99% of the chunks")
	m.readChunks(ctx, 1)
	waitUntil(ctx, func() bool { return int(fetchMetrics(0)["lumen_stored_chunks"]) == m.Chunks })
	printStep("serving all chunks")
	waitUntil(ctx, func() bool {
		metrics := fetchMetrics(0)
		return metrics["lumen_accepting_chunks"] > 0 && int(metrics["lumen_provider_records"]) >= min(m.Records, m.Chunks*nodeCount)
	})
	printStep("accepting chunks and records")
	m.readChunks(ctx, 200)
}

type discardWriter struct{}

func (discardWriter) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

// readChunks fails unless a client can read random chunks.
func (m *measurement) readChunks(ctx context.Context, readCount int) {
	client := must(lumen.NewClient(must(identity.LoadNetwork(networkPath)), lumen.ClientOptions{}))
	defer client.Close()
	var latencies []time.Duration
	for range readCount {
		startTime := time.Now()
		must(client.Get(ctx, manifest.CID{Key: chunk.Sum(makeChunk(rand.IntN(m.Chunks)))}, discardWriter{}, lumen.GetOptions{}))
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	fmt.Printf("%d reads: p50=%v p99=%v\n", readCount, latencies[readCount/2], latencies[readCount*99/100])
}

func (m *measurement) measureIdleCost(ctx context.Context) {
	for index := 1; index < nodeCount; index++ {
		m.cluster.startNode(index)
	}
	for index := range nodeCount {
		waitUntil(ctx, func() bool { return fetchMetrics(index)["lumen_caught_up"] > 0 })
	}
	sleep(ctx, 3*time.Minute) // Each node audits its records after a start.
	var before [nodeCount]map[string]float64
	for index := range before {
		before[index] = fetchMetrics(index)
	}
	startTime, startReads := time.Now(), countDiskReads()
	sleep(ctx, m.IdleTime)
	for index := range nodeCount {
		after := fetchMetrics(index)
		getRate := func(name string) float64 {
			return (after[name] - before[index][name]) / time.Since(startTime).Seconds()
		}
		fmt.Printf("idle node %d: records=%.0f queued=%.0f cpu_percent=%.2f sent_b_s=%.0f received_b_s=%.0f %s\n", index,
			after["lumen_provider_records"], after["lumen_repair_queued_chunks"], 100*getRate("process_cpu_seconds_total"),
			getRate("lumen_sent_bytes_total"), getRate("lumen_received_bytes_total"), m.cluster.describeMemory(index))
	}
	fmt.Printf("all idle nodes in %v: %v\n", m.IdleTime, countDiskReads().subtract(startReads))
	m.readChunks(ctx, 200)
}

func (m *measurement) measureUpgrade(ctx context.Context) {
	m.measureStart(ctx, "first start")
	sleep(ctx, time.Minute+m.IdleTime)
	movedCount := len(must(filepath.Glob(filepath.Join(getDataDirectory(0), "chunks", "parts", "*", "*-*"))))
	fmt.Printf("migration: moved_files=%d in about %v %s\n", movedCount, m.IdleTime, m.cluster.describeMemory(0))
	m.readChunks(ctx, 200)
	m.cluster.stopNodes(syscall.SIGKILL)
	m.measureStart(ctx, "start after a crash in the migration")
}

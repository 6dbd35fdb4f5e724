package catalog

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/voter"
)

var (
	filledDirectory  = flag.String("fill-devnet", "", "directory of the stopped devnet of TestFillDevnet; empty skips it")
	filledEntryCount = flag.Int("fill-entries", 5_000_000, "number of entries of TestFillDevnet")
)

// encodeLogRecord returns a record of the file that voter/statement_file.go specifies.
func encodeLogRecord(data []byte, info voter.StatementInfo) []byte {
	body := slices.Concat(info.Subject[:], info.Signer[:], binary.BigEndian.AppendUint64(nil, info.Edition), []byte{byte(info.Kind), info.Priority}, data)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	return slices.Concat(binary.BigEndian.AppendUint32(header, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))), body)
}

// TestFillDevnet appends signed entries to the logs of all nodes, so that `lumen catalog` can be timed at full size.
func TestFillDevnet(t *testing.T) {
	if *filledDirectory == "" {
		t.Skip("needs -fill-devnet")
	}
	network := must(identity.LoadNetwork(filepath.Join(*filledDirectory, "network.toml")))
	publisher := must(identity.LoadPublisher(filepath.Join(*filledDirectory, "publisher.key")))
	var logs [voter.ShardCount][]*bufio.Writer
	for _, directory := range must(filepath.Glob(filepath.Join(*filledDirectory, "nodes", "*"))) {
		for shard := range logs {
			file := must(os.OpenFile(filepath.Join(directory, fmt.Sprintf("statements-%x.log", shard)), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
			log := bufio.NewWriterSize(file, 1<<20)
			logs[shard] = append(logs[shard], log)
			t.Cleanup(func() {
				must(0, log.Flush())
				must(0, file.Close())
			})
		}
	}
	var signers sync.WaitGroup
	var logMutex sync.Mutex
	for first := range runtime.NumCPU() {
		signers.Go(func() {
			for index := first; index < *filledEntryCount; index += runtime.NumCPU() {
				name := fmt.Sprint("collection ", index)
				entry := Entry{Name: name, Edition: 1, CID: manifest.CID{Key: chunk.Sum([]byte(name))}, Size: int64(index), PublishedAt: getPublicationTime()}
				entry.Metadata = must(NewMetadata(map[string]string{"title": "The letters of " + name, "license": "CC0-1.0"}))
				signed := must(parseStatement(entry.sign(magicEntry2, network.ID, publisher)))
				info := signed.getInfo()
				record := encodeLogRecord(signed.signed, info)
				logMutex.Lock()
				for _, log := range logs[getShard(info.Subject)] {
					must(log.Write(record))
				}
				logMutex.Unlock()
			}
		})
	}
	signers.Wait()
}

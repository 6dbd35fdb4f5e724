package worker

import (
	"context"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/upload"
)

// acknowledgementLog records the saved chunks of one file.
type acknowledgementLog struct {
	start     time.Time
	injection string

	mutex   sync.Mutex // guards entries
	entries []Acknowledgement
}

// loggingSaver is a node as an ingest.EarlySaver whose saved chunks are logged.
type loggingSaver struct {
	log  *acknowledgementLog
	node *node.Node
}

func (s loggingSaver) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	return s.SaveChunkWhenReady(ctx, data, publisher, nil)
}

func (s loggingSaver) RaiseReplicaCount(ctx context.Context, key chunk.Key, count int) {
	s.node.RaiseReplicaCount(ctx, key, count)
}

// SaveChunkWhenReady hashes data itself, so that receipts for another chunk cannot pass.
func (s loggingSaver) SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error) {
	l := s.log
	key := blake3.Sum256(data)
	result, err := s.node.SaveChunkWhenReady(ctx, data, publisher, waitUntilReady)
	if err != nil {
		return result, err
	}
	entry := Acknowledgement{Time: trace.ToSeconds(time.Since(l.start)), Key: key[:], Size: len(data)}
	for _, receipt := range injectReceipts(result.Receipts, l.injection) {
		encoded, _ := receipt.MarshalBinary() // It never fails.
		entry.Receipts = append(entry.Receipts, encoded)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, entry)
	return result, nil
}

func (l *acknowledgementLog) getEntries() []Acknowledgement {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries
}

func (w *worker) uploadFile(m *member, job Job, content trace.Content) (history.Result, []Acknowledgement) {
	log := &acknowledgementLog{start: job.Scheduled, injection: w.init.Injection}
	isContent := make(map[chunk.Key]bool)
	options := ingest.PutOptions{Publisher: w.publisher, Network: w.network.ID, OnChunk: func(saved upload.Result) { isContent[saved.Key] = true }}
	_, err := ingest.PutReader(w.ctx, loggingSaver{log, m.node}, content, options)
	result := w.buildResult(job.Scheduled, err)
	var entries []Acknowledgement
	for _, entry := range log.getEntries() {
		if isContent[chunk.Key(entry.Key)] {
			entries = append(entries, entry)
		} else {
			result.ParityChunks = append(result.ParityChunks, history.SavedChunk{Time: entry.Time, Size: trace.Bytes(entry.Size)})
		}
	}
	return result, entries
}

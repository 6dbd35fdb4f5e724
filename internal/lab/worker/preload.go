package worker

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// seederWindow is the bytes that one seeder has in flight. A chunk weighs at least
	// minChunkWeight, which also bounds the number of small chunks.
	seederWindow   = 48 << 20
	minChunkWeight = 512 << 10
	// preloadAttemptCount covers refusals by a network that has only just formed.
	preloadAttemptCount = 3
)

// preloader spreads chunks over all seeders, so that a large file takes no longer than the others.
type preloader struct {
	worker *worker
	window *semaphore.Weighted
	// seeders is a queue that hands them out in turn.
	seeders chan *member
}

func (w *worker) preloadFiles(list []FilePart) {
	members := w.listMembers()
	p := preloader{worker: w, window: semaphore.NewWeighted(int64(len(members)) * seederWindow), seeders: make(chan *member, len(members))}
	for _, m := range members {
		p.seeders <- m
	}
	slices.SortStableFunc(list, func(a, b FilePart) int { return cmp.Compare(b.Size, a.Size) })
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	var uploads sync.WaitGroup
	for _, file := range list {
		reads.Go(func() error {
			uploads.Go(p.startFile(file))
			return nil
		})
	}
	_ = reads.Wait() // No function returns an error.
	uploads.Wait()
}

// startFile returns once every chunk of file is in flight. Its result waits for them and reports.
func (p *preloader) startFile(file FilePart) func() {
	w, log := p.worker, &acknowledgementLog{start: time.Now(), injection: p.worker.init.Injection}
	var saves errgroup.Group
	startSave := func(log *acknowledgementLog, data []byte) error {
		weight := int64(max(len(data), minChunkWeight))
		if err := p.window.Acquire(w.ctx, weight); err != nil {
			return err
		}
		data = bytes.Clone(data)
		saves.Go(func() error {
			defer p.window.Release(weight)
			return p.saveChunk(log, data)
		})
		return nil
	}
	_, readErr := splitFile(w.init.Seed, file, func(data []byte) error { return startSave(log, data) })
	if readErr == nil && file.Part == 0 && file.Size > chunk.MaxSize {
		// The promises are about the file's own chunks, so the history leaves parity out.
		readErr = p.buildParity(file, func(data []byte) error { return startSave(new(acknowledgementLog), data) })
	}
	return func() {
		err := cmp.Or(saves.Wait(), readErr)
		w.send(Event{Result: &Result{File: file.ID, Result: w.buildResult(log.start, err), Acknowledgements: log.getEntries()}})
	}
}

func (p *preloader) saveChunk(log *acknowledgementLog, data []byte) (err error) {
	for range preloadAttemptCount {
		seeder := <-p.seeders
		p.seeders <- seeder
		if _, err = (loggingSaver{log, seeder.node}).SaveChunk(p.worker.ctx, data, p.worker.publisher); err == nil {
			break
		}
		p.worker.logger.Warn("preload attempt failed", "node", seeder.spec.ID, "error", err)
	}
	return err
}

// buildParity passes to save the parity that an upload of the whole file would add.
func (p *preloader) buildParity(file FilePart, save func(data []byte) error) error {
	w := p.worker
	builder := parity.Builder{Save: save, Authorize: func(key chunk.Key) identity.Authorization { return w.publisher.Authorize(w.network.ID, key) }}
	// The last chunk is the root manifest, which is in no group.
	var last []byte
	_, err := splitFile(w.init.Seed, FilePart{File: file.File}, func(data []byte) error {
		err := builder.Add(chunk.Sum(last), last)
		last = append(last[:0], data...)
		return err
	})
	if err != nil {
		return err
	}
	lists, err := builder.Finish(last)
	for index := 0; index < len(lists) && err == nil; index++ {
		err = save(lists[index])
	}
	return err
}

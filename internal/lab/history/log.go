package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/lumen-archive/lumen/internal/disk"
)

// Log keeps a machine's history on disk, so that it survives a loss of power. Records are synced
// in the background, without delay, so that a slow disk cannot delay the workload.
type Log struct {
	file    *os.File
	wake    chan struct{}
	stopped chan struct{}

	mutex   sync.Mutex // guards pending and err
	pending []byte
	err     error
}

// OpenLog opens or creates the log at path, and returns the records that it holds. It discards the
// log from the first incomplete line on, which is what a loss of power leaves.
func OpenLog(path string) (*Log, *History, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	h, validSize := &History{}, 0
	for line := range bytes.Lines(data) {
		var record Record
		if line[len(line)-1] != '\n' || json.Unmarshal(line, &record) != nil {
			break
		}
		h.Add(record)
		validSize += len(line)
	}
	if validSize < len(data) {
		if err := os.Truncate(path, int64(validSize)); err != nil {
			return nil, nil, err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if err := disk.OS.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	log := &Log{file: file, wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	go log.writePending()
	return log, h, nil
}

// Append queues record. It must not be called after Close, which reports any failure.
func (l *Log) Append(record Record) {
	line, err := json.Marshal(record)
	l.mutex.Lock()
	l.pending, l.err = append(append(l.pending, line...), '\n'), cmp.Or(l.err, err)
	l.mutex.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Log) writePending() {
	defer close(l.stopped)
	for range l.wake {
		l.mutex.Lock()
		lines := l.pending
		l.pending = nil
		l.mutex.Unlock()
		_, err := l.file.Write(lines)
		err = cmp.Or(err, l.file.Sync())
		l.mutex.Lock()
		l.err = cmp.Or(l.err, err)
		l.mutex.Unlock()
	}
}

// Close writes the queued records.
func (l *Log) Close() error {
	close(l.wake)
	<-l.stopped
	return errors.Join(l.err, l.file.Close())
}

package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

const (
	// stopTimeout bounds an orderly exit, after which the process is killed.
	stopTimeout = 10 * time.Second
	// commandQueueSize keeps a slow or paused worker from blocking the runner.
	commandQueueSize = 1024
	logExcerptSize   = 2000
	// noNode is the node of a process that has several.
	noNode = -1
)

// message is an event of the worker that runs node.
type message struct {
	node  int
	event worker.Event
}

// launcher starts workers. It is safe for concurrent use.
type launcher struct {
	executable   string
	shared       *worker.Shared // nil unless the run is in virtual time
	init         worker.Init
	logDirectory string
	verifier     *checker.ReceiptVerifier
	messages     chan<- message
}

// processSpec describes one worker.
type processSpec struct {
	index, node int
	binary      string
	// threadCount is GOMAXPROCS, or 0 for all cores.
	threadCount int
}

func (s processSpec) getName() string {
	if s.node == noNode {
		return fmt.Sprintf("clients-%d", s.index)
	}
	return fmt.Sprintf("node-%d", s.node)
}

// process is a running worker. Its methods are safe for concurrent use.
type process struct {
	spec     processSpec
	child    child
	commands chan worker.Command
	// exited is closed after the last event has been passed on.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func (l *launcher) startProcess(spec processSpec) (*process, error) {
	logPath := filepath.Join(l.logDirectory, spec.getName()+".log")
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, errors.Join(err, logFile.Close())
	}
	started, input, output, err := l.startChild(spec, logFile)
	if err != nil {
		return nil, fmt.Errorf("start worker %s: %w", spec.getName(), err)
	}
	p := &process{spec: spec, child: started, commands: make(chan worker.Command, commandQueueSize), exited: make(chan struct{})}
	init := l.init
	init.Process, init.IsPinned = spec.index, init.IsPinned && spec.threadCount == 1
	p.send(worker.Command{Init: &init})
	go p.writeCommands(input)
	go l.readEvents(p, output, logPath, logOffset)
	return p, nil
}

func (p *process) send(command worker.Command) {
	select {
	case p.commands <- command:
	case <-p.exited:
	}
}

func (p *process) writeCommands(input io.Writer) {
	encoder := json.NewEncoder(input)
	for {
		select {
		case command := <-p.commands:
			_ = encoder.Encode(command) // It fails once the worker has exited, which readEvents reports.
		case <-p.exited:
			return
		}
	}
}

func (l *launcher) readEvents(p *process, output io.Reader, logPath string, logOffset int64) {
	defer close(p.exited)
	for decoder := json.NewDecoder(output); ; {
		var event worker.Event
		if decoder.Decode(&event) != nil {
			break
		}
		if result := event.Result; result != nil {
			for _, entry := range result.Acknowledgements {
				result.SavedChunks = append(result.SavedChunks, history.SavedChunk{
					Time: entry.Time, Size: trace.Bytes(entry.Size), Signers: l.verifier.FindSigners(entry.Key, entry.Size, entry.Receipts),
				})
			}
		}
		if event.Sample != nil && event.Sample.Counters[history.StorageSamples] > 0 {
			event.Sample.Counters[history.MemoryBytes] = int64(p.child.readMemory())
		}
		l.messages <- message{p.spec.node, event}
	}
	p.child.kill() // It has exited already, unless its output was malformed.
	err := p.child.wait()
	if !p.isExitExpected.Load() {
		l.reportError(p.spec.node, fmt.Errorf("worker %s exited (%w): %s", p.spec.getName(), err, readLogExcerpt(logPath, logOffset)))
	}
}

func (l *launcher) reportError(node int, err error) {
	l.messages <- message{node, worker.Event{Incident: &history.Incident{Kind: history.NodeError, Node: node, Count: 1, Detail: err.Error()}}}
}

// readLogExcerpt returns the start of a panic, or else the end of the log. Earlier processes wrote
// what precedes firstOffset.
func readLogExcerpt(path string, firstOffset int64) []byte {
	log, _ := os.ReadFile(path) // Without a log, the excerpt is empty.
	log = log[min(firstOffset, int64(len(log))):]
	start := max(len(log)-logExcerptSize, 0)
	offsets := []int{bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: "))}
	if offset := slices.Max(offsets); offset >= 0 {
		start = offset
	}
	return bytes.TrimSpace(log[start:min(start+logExcerptSize, len(log))])
}

func (p *process) kill() {
	p.isExitExpected.Store(true)
	p.child.kill()
	<-p.exited
}

// stop sends a command that ends the worker, and waits for that.
func (p *process) stop(command worker.Command) {
	p.isExitExpected.Store(true)
	timer := time.AfterFunc(stopTimeout, p.kill)
	defer timer.Stop()
	p.child.setPaused(false)
	p.send(command)
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

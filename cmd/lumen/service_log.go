package main

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

const maxQueuedLines, maxQueuedBytes = 8192, 2 << 20

// logFlushTimeout lets a supervisor restart a failed service whose log is blocked.
const logFlushTimeout = 10 * time.Second

// serviceLog never blocks its writers, which can hold locks that reads need. It drops lines while its queue is full.
type serviceLog struct {
	// A nil line ends the log. The channel stays open for goroutines that outlive the command.
	lines        chan []byte
	done         chan struct{}
	queuedBytes  atomic.Int64
	droppedCount atomic.Int64
}

// startServiceLog calls reportDrops once output has accepted all queued lines.
func startServiceLog(output io.Writer, reportDrops func(lineCount int64)) *serviceLog {
	l := &serviceLog{lines: make(chan []byte, maxQueuedLines), done: make(chan struct{})}
	go func() {
		defer close(l.done)
		for line := <-l.lines; line != nil; line = <-l.lines {
			_, _ = output.Write(line) // A service outlives the reader of its log.
			l.queuedBytes.Add(-int64(len(line)))
			if len(l.lines) == 0 && l.droppedCount.Load() > 0 {
				reportDrops(l.droppedCount.Swap(0))
			}
		}
	}()
	return l
}

func (l *serviceLog) Write(line []byte) (int, error) {
	if l.queuedBytes.Add(int64(len(line))) <= maxQueuedBytes {
		select {
		case l.lines <- append([]byte{}, line...):
			return len(line), nil
		default:
		}
	}
	l.queuedBytes.Add(-int64(len(line)))
	l.droppedCount.Add(1)
	return len(line), nil
}

// close waits for the queued lines, but after ctx has ended only for blockedWriteTimeout.
func (l *serviceLog) close(ctx context.Context) {
	go func() { l.lines <- nil }()
	select {
	case <-l.done:
	case <-ctx.Done():
	case <-time.After(logFlushTimeout):
	}
	select {
	case <-l.done:
	case <-time.After(blockedWriteTimeout):
	}
}

// useServiceLog replaces c.stderr, and returns the function that flushes it.
func (c *console) useServiceLog() (flush func(context.Context)) {
	if interruptible, isInterruptible := c.stderr.(interruptibleWriter); isInterruptible {
		c.stderr = interruptible.output // A blocked log must not end a clean stop.
	}
	logger := c.newLogger("warn")
	log := startServiceLog(c.stderr, func(lineCount int64) { logger.Warn("standard error was blocked", "dropped_lines", lineCount) })
	c.stderr = log
	return log.close
}

// reportServiceError is reportError with the log's timeouts for standard output, which can be the same pipe.
func (c *console) reportServiceError(ctx context.Context, err error) int {
	output := startServiceLog(c.stdout, func(int64) {})
	defer output.close(ctx)
	queued := *c
	queued.stdout = output
	return queued.reportError(err)
}

package main

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"
)

const (
	progressInterval = 250 * time.Millisecond
	// rateSampleCount intervals give the current rate. Chunks complete in bursts, so a shorter
	// average would jump.
	rateSampleCount = 20
)

// progress redraws one line on a terminal. Its zero value shows nothing.
type progress struct {
	doneBytes, totalBytes atomic.Int64
	// isVisible is false unless stderr is a terminal.
	isVisible bool
	stopped   chan struct{}
	drawing   sync.WaitGroup
}

func (c *console) startProgress(verb string) *progress {
	file, isFile := c.stderr.(interruptibleWriter)
	p := &progress{stopped: make(chan struct{}), isVisible: isFile && !c.isQuiet && term.IsTerminal(int(file.output.Fd()))}
	if p.isVisible {
		p.drawing.Go(func() { p.draw(file, verb) })
	}
	return p
}

func (p *progress) update(doneBytes, totalBytes int64) {
	p.doneBytes.Store(doneBytes)
	p.totalBytes.Store(totalBytes)
}

// stop erases the line.
func (p *progress) stop() {
	close(p.stopped)
	p.drawing.Wait()
}

func (p *progress) draw(terminal io.Writer, verb string) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	samples, width := []int64{0}, 0
	for {
		select {
		case <-p.stopped:
			fmt.Fprintf(terminal, "\r%*s\r", width, "")
			return
		case <-ticker.C:
		}
		samples = append(samples[max(0, len(samples)-rateSampleCount):], p.doneBytes.Load())
		done := samples[len(samples)-1]
		rate := float64(done-samples[0]) / (float64(len(samples)-1) * progressInterval.Seconds())
		line := formatProgress(verb, done, p.totalBytes.Load(), rate)
		fmt.Fprintf(terminal, "\r%-*s", width, line)
		width = len(line)
	}
}

func formatProgress(verb string, doneBytes, totalBytes int64, rate float64) string {
	line := verb + " " + formatSize(doneBytes)
	if totalBytes > 0 {
		line += fmt.Sprintf(" of %s (%.0f%%)", formatSize(totalBytes), 100*float64(doneBytes)/float64(totalBytes))
	}
	if rate >= 1 {
		line += ", " + formatSize(int64(rate)) + "/s"
		if seconds := float64(totalBytes-doneBytes) / rate; seconds > 0 && seconds < 1e7 {
			line += fmt.Sprintf(", %v left", time.Duration(seconds+1)*time.Second)
		}
	}
	return line
}

package main

import (
	"context"
	"os"
	"time"
)

// blockedWriteTimeout is how long a write may block after an interruption.
const blockedWriteTimeout = 2 * time.Second

// interruptibleWriter ends the process if a write stays blocked after ctx has ended, since a write
// to a full pipe cannot be canceled.
type interruptibleWriter struct {
	ctx    context.Context
	output *os.File
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	done := make(chan struct{})
	defer close(done)
	defer context.AfterFunc(w.ctx, func() {
		select {
		case <-done:
		case <-time.After(blockedWriteTimeout):
			os.Exit(interruptedExitCode)
		}
	})()
	return w.output.Write(data)
}

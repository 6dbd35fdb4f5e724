package store

import (
	"context"
	"time"
)

const (
	// A background task sleeps idleFactor times as long as it has worked, which leaves it a tenth of the disk's time.
	idleFactor = 9
	// maxIdleTime keeps a stall of the disk or the process from being multiplied.
	maxIdleTime = 10 * time.Second
)

// ComputeIdleTime returns how long a background task leaves the disk to others after using it for busyTime.
func ComputeIdleTime(busyTime time.Duration) time.Duration {
	return min(idleFactor*busyTime, maxIdleTime)
}

// pacer limits the share of time that one task spends on the disk.
type pacer struct{ busySince time.Time }

func newPacer() *pacer { return &pacer{busySince: time.Now()} }

// yieldDisk follows each step of the task. It returns false if ctx ends.
func (p *pacer) yieldDisk(ctx context.Context) bool {
	if idleTime := ComputeIdleTime(time.Since(p.busySince)); idleTime > 0 {
		sleep(ctx, idleTime)
	}
	p.busySince = time.Now()
	return ctx.Err() == nil
}

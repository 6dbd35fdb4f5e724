package diskem

import (
	"sync"
	"time"
)

// busyMeter measures the time in which at least one operation is in progress, stalls included.
type busyMeter struct {
	mutex       sync.Mutex
	activeCount int
	updatedAt   time.Time
	total       time.Duration
}

// begin returns the function that ends the operation.
func (m *busyMeter) begin() func() {
	m.update(1)
	return func() { m.update(-1) }
}

func (m *busyMeter) update(activeChange int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.activeCount > 0 {
		m.total += now.Sub(m.updatedAt)
	}
	m.updatedAt = now
	m.activeCount += activeChange
	return m.total
}

// GetBusyTime returns the time so far in which the disk had an open, read, write or sync in progress.
func (d *Disk) GetBusyTime() time.Duration { return d.busy.update(0) }

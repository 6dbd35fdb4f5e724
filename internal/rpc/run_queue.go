package rpc

import (
	"fmt"
	"io/fs"
	"os"
	"runtime"
)

// RunQueueMeter measures how many threads compete with this process for a core. Unlike the lateness of
// packets, that shows a saturated host also to a process with little work.
type RunQueueMeter struct {
	proc      fs.FS
	coreCount int
	// These are the totals of the process's threads at the last measurement, in nanoseconds.
	runTime, waitTime int64
}

// NewRunQueueMeter returns a meter that reports 0 on other systems than Linux.
func NewRunQueueMeter() *RunQueueMeter {
	return &RunQueueMeter{proc: os.DirFS("/proc"), coreCount: runtime.NumCPU()}
}

// MeasureLength returns the lower of two overestimates. The host's runnable threads include those on
// cores that the process cannot use, and its wait per unit of work is long behind even one busy thread.
func (m *RunQueueMeter) MeasureLength() float64 {
	var average float64
	var runnableCount int
	m.scanFile("loadavg", "%f %f %f %d", &average, &average, &average, &runnableCount)
	if runnableCount <= m.coreCount {
		return 0
	}
	return min(float64(runnableCount)/float64(m.coreCount), m.measureWaitRatio())
}

func (m *RunQueueMeter) measureWaitRatio() float64 {
	previous := *m
	m.runTime = 0
	m.waitTime = 0
	threads, _ := fs.ReadDir(m.proc, "self/task")
	for _, thread := range threads {
		var runTime, waitTime int64
		m.scanFile("self/task/"+thread.Name()+"/schedstat", "%d %d", &runTime, &waitTime)
		m.runTime += runTime
		m.waitTime += waitTime
	}
	// The totals fall when a thread exits.
	if m.runTime <= previous.runTime {
		return 0
	}
	return float64(max(m.waitTime-previous.waitTime, 0)) / float64(m.runTime-previous.runTime)
}

// scanFile leaves the values that it cannot read unchanged.
func (m *RunQueueMeter) scanFile(name, format string, values ...any) {
	contents, _ := fs.ReadFile(m.proc, name)
	_, _ = fmt.Sscanf(string(contents), format, values...)
}

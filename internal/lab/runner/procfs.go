package runner

import (
	"fmt"
	"math/big"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// cpuTimes has the idle time of the usable cores, which the kernel measures. It only samples busy time at
// its own ticks, and so misses most of the work that the emulator's aligned alarms start.
type cpuTimes struct {
	idle      time.Duration
	coreCount int
}

// readCPUTimes returns zeros on systems without /proc.
func readCPUTimes() cpuTimes {
	text, _ := os.ReadFile("/proc/stat")
	return parseCPUTimes(string(text), strings.Join(readProcFields("/proc/self/status", "Cpus_allowed:"), ""))
}

// parseCPUTimes counts the cores of affinityMask, which is hexadecimal with commas.
func parseCPUTimes(stat, affinityMask string) (times cpuTimes) {
	// A core's columns, after its label, are user, nice, system, idle and iowait.
	const idleColumn, ioWaitColumn, unit = 4, 5, 10 * time.Millisecond
	var affinity big.Int
	affinity.SetString(strings.ReplaceAll(affinityMask, ",", ""), 16)
	for line := range strings.Lines(stat) {
		label, _, _ := strings.Cut(line, " ")
		core, err := strconv.Atoi(strings.TrimPrefix(label, "cpu"))
		if err != nil || affinity.Bit(core) == 0 {
			continue
		}
		if fields := strings.Fields(line); len(fields) > ioWaitColumn {
			idle, _ := strconv.ParseInt(fields[idleColumn], 10, 64)
			ioWait, _ := strconv.ParseInt(fields[ioWaitColumn], 10, 64)
			times.idle += time.Duration(idle+ioWait) * unit
			times.coreCount++
		}
	}
	return times
}

// readAnonymousMemory returns 0 on systems without /proc.
func readAnonymousMemory(pid int) trace.Bytes {
	fields := readProcFields(fmt.Sprintf("/proc/%d/status", pid), "RssAnon:")
	if len(fields) == 0 {
		return 0
	}
	kibibytes, _ := strconv.ParseInt(fields[0], 10, 64)
	return trace.Bytes(kibibytes << 10)
}

// readProcFields returns the fields after label, on the first line that starts with it.
func readProcFields(path, label string) []string {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, label); ok {
			return strings.Fields(rest)
		}
	}
	return nil
}

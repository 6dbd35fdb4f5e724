//go:build linux

// Package rig is what the one-machine benchmarks share: pinned processes, a devnet with verifiable
// content, network namespaces with a delay line, and a table of results.
package rig

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Cores is a list of CPU numbers.
type Cores []int

// GetAllowedCores returns the CPU affinity of the calling thread.
func GetAllowedCores() (cores Cores, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("sched_getaffinity: %w", err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// String returns the list as taskset reads it.
func (c Cores) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")
}

// PinProcess moves every thread of this process to c.
func (c Cores) PinProcess() error {
	if output, err := exec.Command("taskset", "-apc", c.String(), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset %v: %w: %s", c, err, output)
	}
	return nil
}

// Host is where a process runs.
type Host struct {
	Cores Cores
	// Namespace names a network namespace. If it is empty, the process uses that of its parent.
	Namespace string
}

// Command prepares a process on h that ends with this one, and shares its standard error.
func (h Host) Command(program string, arguments ...string) *exec.Cmd {
	wrapper := []string{"taskset", "-c", h.Cores.String(), program}
	if h.Namespace != "" {
		wrapper = append([]string{"nsenter", "--net=/run/netns/" + h.Namespace}, wrapper...)
	}
	command := exec.Command(wrapper[0], append(wrapper[1:], arguments...)...)
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command
}

// StopProcess terminates a started command, and waits for it.
func StopProcess(command *exec.Cmd) {
	_ = command.Process.Signal(syscall.SIGTERM) // Fails only if it has exited.
	_ = command.Wait()                          // Reports the signal.
}

// GetCPUTime returns the user and kernel time of running processes.
func GetCPUTime(processIDs ...int) (total time.Duration) {
	const schedulerClock = 2 // CPUCLOCK_SCHED in MAKE_PROCESS_CPUCLOCK of Linux.
	for _, processID := range processIDs {
		var value unix.Timespec
		_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &value) // A process that has exited counts as 0.
		total += time.Duration(value.Nano())
	}
	return total
}

// GetExitedCPUTime returns the user and kernel time of a command that has been waited for.
func GetExitedCPUTime(command *exec.Cmd) time.Duration {
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}

// WaitUntil polls check until it returns nil, and returns its last error after timeout.
func WaitUntil(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

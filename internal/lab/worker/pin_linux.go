package worker

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// pinProcess binds every thread to one of the allowed cores. Later threads inherit the binding.
func pinProcess(ordinal int) error {
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core, remaining := 0, ordinal%allowed.Count(); selected.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if remaining == 0 {
				selected.Set(core)
			}
			remaining--
		}
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		err = errors.Join(err, unix.SchedSetaffinity(id, &selected))
	}
	return err
}

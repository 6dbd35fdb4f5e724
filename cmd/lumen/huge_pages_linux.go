package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages for the next size bytes of the heap, which many distributions give only on
// request. The advice outlasts the buffer, and the runtime reuses the lowest addresses first. No page becomes resident here.
func adviseHugePages(size int) {
	// The runtime would end the process if the kernel refused the mapping.
	probe, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // It fails if the kernel has no huge pages.
	debug.FreeOSMemory()
}

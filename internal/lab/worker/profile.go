package worker

import (
	"errors"
	"os"
	"runtime/pprof"
)

func (w *worker) startProfile(prefix string) error {
	file, err := os.Create(prefix + ".cpu.pprof") // Written without buffering, and closed on exit.
	if err != nil {
		return err
	}
	w.profilePrefix = prefix
	return pprof.StartCPUProfile(file)
}

func (w *worker) stopProfile() error {
	if w.profilePrefix == "" {
		return nil
	}
	pprof.StopCPUProfile()
	file, err := os.Create(w.profilePrefix + ".heap.pprof")
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}

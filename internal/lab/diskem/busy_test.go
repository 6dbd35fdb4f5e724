package diskem

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBusyTimeCountsOverlappingOperationsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		emulated, err := Open(Config{SkipHostSync: true, Conditions: Conditions{SyncLatency: time.Second}})
		if err != nil {
			t.Fatal(err)
		}
		directory := t.TempDir()
		var syncs sync.WaitGroup
		for range 3 {
			syncs.Go(func() { _ = emulated.SyncDirectory(directory) })
		}
		syncs.Wait()
		time.Sleep(time.Minute)
		if busyTime := emulated.GetBusyTime(); busyTime != time.Second {
			t.Errorf("busy time is %v, expected 1s", busyTime)
		}
	})
}

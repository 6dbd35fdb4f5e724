package upload

import (
	"sync"
	"time"
)

// sampleTTL is how long a sample remains evidence of the state of the uplink and of the network.
const sampleTTL = 30 * time.Second

// maxFilter keeps the highest sample for sampleTTL. It is safe for concurrent use.
type maxFilter[T ~int64] struct {
	mu        sync.Mutex
	highest   T
	expiresAt time.Time
}

func (f *maxFilter[T]) addSample(sample T, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if sample >= f.highest || now.After(f.expiresAt) {
		f.highest = sample
		f.expiresAt = now.Add(sampleTTL)
	}
}

// getMax returns 0 if there is no recent sample. An expired one lasts a further sampleTTL, until the next arrives.
func (f *maxFilter[T]) getMax(now time.Time) T {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.After(f.expiresAt.Add(sampleTTL)) {
		return 0
	}
	return f.highest
}

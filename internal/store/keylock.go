package store

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// keyLocks serializes the changes to each chunk. Its locks are held during I/O, so they are
// channels: under testing/synctest, time does not advance while a goroutine waits for a mutex.
type keyLocks struct {
	mutex    sync.Mutex                  // Guards held and isClosed.
	held     map[chunk.Key]chan struct{} // Closed on unlock.
	isClosed bool
	holders  sync.WaitGroup
}

func (l *keyLocks) lock(key chunk.Key) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for unlocked := l.held[key]; unlocked != nil; unlocked = l.held[key] {
		l.mutex.Unlock()
		<-unlocked
		l.mutex.Lock()
	}
	if l.isClosed {
		return ErrClosed
	}
	if l.held == nil {
		l.held = map[chunk.Key]chan struct{}{}
	}
	l.held[key] = make(chan struct{})
	l.holders.Add(1)
	return nil
}

func (l *keyLocks) unlock(key chunk.Key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.held[key])
	delete(l.held, key)
	l.holders.Done()
}

// close refuses new locks and waits for those that are held. It reports whether it was first.
func (l *keyLocks) close() bool {
	l.mutex.Lock()
	wasClosed := l.isClosed
	l.isClosed = true
	l.mutex.Unlock()
	l.holders.Wait()
	return !wasClosed
}

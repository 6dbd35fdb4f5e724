package server

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// fakeStore has the same data under every key, and takes delay for each read of blocks.
type fakeStore struct {
	data, hashes []byte
	delay        time.Duration
	// damagedBlock is 0 for none.
	damagedBlock         int
	readCount, readBytes atomic.Int64
}

func createFakeStore(delay time.Duration) *fakeStore {
	s := &fakeStore{data: make([]byte, chunk.MaxSize-100), delay: delay}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.data)
	_, s.hashes = chunk.HashBlocks(s.data)
	return s
}

func (s *fakeStore) ReadBlocks(_ chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	time.Sleep(s.delay)
	data, err := chunkfile.CopyBlocks(s.data, first, count, buffer)
	s.readCount.Add(1)
	s.readBytes.Add(int64(len(data)))
	if s.damagedBlock >= max(first, 1) && s.damagedBlock < first+count {
		return data[:(s.damagedBlock-first)*chunk.BlockSize], store.ErrCorrupt
	}
	return data, err
}

func (s *fakeStore) ReadHashes(chunk.Key) ([]byte, error) { return s.hashes, nil }

func (s *fakeStore) ReadAuthorization(chunk.Key) (identity.Authorization, error) {
	return identity.Authorization{}, nil
}

// readRange checks the body of a successful read against its header.
func (s *fakeStore) readRange(t *testing.T, d *diskReader, get wire.Get) (blockCount uint16, err error) {
	t.Helper()
	read := &rangeRead{get: &get, data: &wire.Data{Size: uint32(len(s.data))}}
	body, err := read.readFrom(d.openChunk(read, func(load func()) { go load() }), nil)
	blockBytes, hashBytes := read.getLayout()
	expected := append(bytes.Clone(s.data[int(get.FirstBlock)*chunk.BlockSize:][:blockBytes]), s.hashes[:hashBytes]...)
	if err == nil && !bytes.Equal(body, expected) {
		t.Fatalf("%+v: the body has %d bytes, expected %d other ones", get, len(body), len(expected))
	}
	return get.BlockCount, err
}

// createWarmReader returns a reader that has learned the store's delay.
func (s *fakeStore) createWarmReader(t *testing.T) *diskReader {
	d := newDiskReader(s)
	for range 20 {
		_, _ = s.readRange(t, d, wire.Get{BlockCount: 1, Hashes: true})
	}
	s.readCount.Store(0)
	s.readBytes.Store(0)
	return d
}

func TestOnlyASlowDiskIsReadAheadAndEachByteOnce(t *testing.T) {
	const rangeBlocks = 5
	for delay, expectedReadCount := range map[time.Duration]int64{0: 52, 10 * time.Millisecond: 4} {
		synctest.Test(t, func(t *testing.T) {
			s := createFakeStore(delay)
			d := s.createWarmReader(t)
			for first := uint16(0); int(first) < chunk.CountBlocks(len(s.data)); first += rangeBlocks {
				if count, err := s.readRange(t, d, wire.Get{FirstBlock: first, BlockCount: rangeBlocks}); err != nil || count != rangeBlocks {
					t.Fatalf("block %d: got %d blocks, error %v", first, count, err)
				}
			}
			if s.readCount.Load() != expectedReadCount || s.readBytes.Load() != int64(len(s.data)) {
				t.Errorf("delay %v: %d reads of %d bytes, expected %d", delay, s.readCount.Load(), s.readBytes.Load(), expectedReadCount)
			}
			_, _ = s.readRange(t, d, wire.Get{BlockCount: 1, Hashes: true})
			if s.readCount.Load() == expectedReadCount {
				t.Error("a check of the replica was answered from memory")
			}
		})
	}
}

func TestExtentsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := createFakeStore(10 * time.Millisecond)
		d := s.createWarmReader(t)
		for index := range byte(2 * maxExtentCount) {
			_, _ = s.readRange(t, d, wire.Get{Key: chunk.Key{index}, BlockCount: 1})
		}
		for _, expected := range []int{maxExtentCount, 0} {
			d.mu.Lock()
			if count := d.extents.Len(); count != expected {
				t.Errorf("%d extents are in memory, expected %d", count, expected)
			}
			d.mu.Unlock()
			time.Sleep(2 * extentTTL)
		}
	})
}

func TestDamagedReplicaServesEveryGoodBlock(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := createFakeStore(delay)
			s.damagedBlock = 10
			d := s.createWarmReader(t)
			for first, expectedCount := range map[uint16]uint16{0: 8, 6: 4, 10: 0, 11: 8} {
				count, err := s.readRange(t, d, wire.Get{FirstBlock: first, BlockCount: 8})
				if expectedCount == 0 && !errors.Is(err, store.ErrCorrupt) || expectedCount > 0 && (err != nil || count != expectedCount) {
					t.Errorf("delay %v, block %d: got %d blocks and error %v, expected %d blocks", delay, first, count, err, expectedCount)
				}
			}
		})
	}
}

func TestReadDuringAStallFailsAtOnceAndItsRetryNeedsNoDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := createFakeStore(3 * time.Second)
		d := newDiskReader(s)
		go func() { _, _ = s.readRange(t, d, wire.Get{BlockCount: 1}) }()
		time.Sleep(time.Second)
		for _, expected := range []error{errNotReady, nil} {
			start := time.Now()
			if _, err := s.readRange(t, d, wire.Get{FirstBlock: 70, BlockCount: 4, Hashes: true}); !errors.Is(err, expected) || time.Since(start) > 0 {
				t.Errorf("the read ended with %v after %v, expected %v at once", err, time.Since(start), expected)
			}
			time.Sleep(4 * time.Second)
		}
	})
}

func TestReadWithAMaxDelayFailsAtOnceBehindAShortStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := createFakeStore(300 * time.Millisecond)
		d := newDiskReader(s)
		go func() { _, _ = s.readRange(t, d, wire.Get{BlockCount: 1}) }()
		time.Sleep(50 * time.Millisecond)
		start := time.Now()
		for _, get := range []wire.Get{{BlockCount: 1, MaxDelayMs: 30}, {Hashes: true, MaxDelayMs: 30}} {
			if _, err := s.readRange(t, d, get); !errors.Is(err, errNotReady) || time.Since(start) > 0 {
				t.Errorf("%+v ended with %v after %v, expected errNotReady at once", get, err, time.Since(start))
			}
		}
		if _, err := s.readRange(t, d, wire.Get{BlockCount: 1}); err != nil {
			t.Errorf("a read without MaxDelayMs ended with %v, expected it to wait", err)
		}
	})
}

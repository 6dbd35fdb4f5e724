package diskem

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"sync/atomic"
)

type file struct {
	disk         *Disk
	inner        *os.File
	handle       string // the journal's hard link to the file, if it is writable
	isAppending  bool
	position     int64        // of the next Write; guarded by the journal's mutex, and unused without one
	writtenBytes atomic.Int64 // by Write
}

func (f *file) describeTransfer(offset int64, byteCount int) access {
	return access{position: position{f.inner.Name(), offset}, byteCount: byteCount}
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.disk.busy.begin()()
	count, err := f.inner.ReadAt(buffer, offset)
	if ratio := f.disk.waitForDevice(f.describeTransfer(offset, count)).ReadCorruptionRatio; ratio > 0 && count > 0 {
		f.disk.mutex.Lock()
		defer f.disk.mutex.Unlock()
		if f.disk.random.Float64() < ratio {
			buffer[f.disk.random.IntN(count)] ^= 1 << f.disk.random.IntN(8)
		}
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.write(&offset, offset, data, func() (int, error) { return f.inner.WriteAt(data, offset) })
}

func (f *file) Write(data []byte) (int, error) {
	offset := &f.position
	if f.isAppending {
		offset = new(int64(math.MaxInt64)) // overwrites nothing
	}
	return f.write(offset, f.writtenBytes.Add(int64(len(data)))-int64(len(data)), data, func() (int, error) {
		count, err := f.inner.Write(data)
		if f.handle != "" {
			f.position += int64(count)
		}
		return count, err
	})
}

func (f *file) write(offset *int64, deviceOffset int64, data []byte, apply func() (int, error)) (count int, err error) {
	defer f.disk.busy.begin()()
	if f.disk.waitForDevice(f.describeTransfer(deviceOffset, len(data))).Full {
		return 0, newFullError("write", f.inner.Name())
	}
	err = f.disk.journal.changeContents(f.handle, offset, int64(len(data)), func() (err error) {
		count, err = apply()
		return err
	})
	return count, err
}

func (f *file) Truncate(size int64) error {
	f.disk.waitForDevice(access{})
	return f.truncate(size)
}

func (f *file) truncate(size int64) error {
	return f.disk.journal.changeContents(f.handle, &size, math.MaxInt64, func() error { return f.inner.Truncate(size) })
}

func (f *file) Stat() (fs.FileInfo, error) { return f.inner.Stat() }

func (f *file) Sync() error {
	info, err := f.inner.Stat()
	if err != nil {
		return err
	}
	return f.disk.sync(info, f.inner.Sync)
}

func (f *file) Close() error {
	err := f.inner.Close()
	if f.handle != "" {
		err = errors.Join(err, os.Remove(f.handle))
	}
	return err
}

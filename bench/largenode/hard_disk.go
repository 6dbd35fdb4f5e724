//go:build linux

package main

import (
	"context"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// Every request costs a seek, even if it continues the previous one.
	seekTime       = 10 * time.Millisecond
	bytesPerSecond = 150e6

	imagePath     = "ext4.img"
	slowImagePath = "hard-disk/" + imagePath
)

// slowFile is a FUSE file that serves one request at a time, at the speed of a hard disk.
type slowFile struct {
	fs.Inode
	file *os.File

	mutex     sync.Mutex
	busyUntil time.Time
}

// mountHardDisk makes slowImagePath a slow view of imagePath.
func mountHardDisk() *fuse.Server {
	root, slow := new(fs.Inode), &slowFile{file: must(os.OpenFile(imagePath, os.O_RDWR, 0))}
	requireSuccess(os.MkdirAll("hard-disk", 0o700))
	return must(fs.Mount("hard-disk", root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild(imagePath, root.NewPersistentInode(ctx, slow, fs.StableAttr{}), false)
		},
	}))
}

func (f *slowFile) waitForDisk(byteCount int) {
	f.mutex.Lock()
	delay := max(time.Until(f.busyUntil), 0) + seekTime + time.Duration(byteCount)*time.Second/bytesPerSecond
	f.busyUntil = time.Now().Add(delay)
	f.mutex.Unlock()
	time.Sleep(delay)
}

func (f *slowFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (f *slowFile) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode = 0o600
	attributes.Size = uint64(must(f.file.Stat()).Size())
	return fs.OK
}

func (f *slowFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.waitForDisk(len(buffer))
	count, _ := f.file.ReadAt(buffer, offset) // The loop device fails a short read.
	return fuse.ReadResultData(buffer[:count]), fs.OK
}

func (f *slowFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	f.waitForDisk(len(data))
	count, err := f.file.WriteAt(data, offset)
	return uint32(count), fs.ToErrno(err)
}

func (f *slowFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	f.waitForDisk(0)
	return fs.OK
}

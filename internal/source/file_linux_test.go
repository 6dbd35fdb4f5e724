package source

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestChangeThroughSharedMappingIsDetected(t *testing.T) {
	file := must(os.OpenFile(filestest.Tree{"a": "file:old old"}.Create(t)+"/a", os.O_RDWR, 0))
	defer file.Close()
	mapping := must(syscall.Mmap(int(file.Fd()), 0, 7, syscall.PROT_WRITE, syscall.MAP_SHARED))
	defer func() { must(0, syscall.Munmap(mapping)) }()
	copy(mapping, "one one") // Only the first write to a clean page updates the times.
	source := must(NewFile(file))
	must(source.Read(make([]byte, 3)))
	copy(mapping, "two two")
	if _, err := io.ReadAll(source); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func (f *File) GetStableInode() uint64 { return f.getStableInode() }

func (f *File) HasVersionOf(other *File) bool { return f.version == other.version }

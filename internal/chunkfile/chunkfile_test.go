package chunkfile

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

func writeChunk(t testing.TB, directory *Directory, data []byte) Entry {
	t.Helper()
	key, hashes := chunk.HashBlocks(data)
	entry := Entry{Key: key, Size: int32(len(data))}
	if err := directory.Write(entry, Contents{Data: data, Hashes: hashes, Authorization: []byte("auth")}); err != nil {
		t.Fatal(err)
	}
	return entry
}

func TestFormatIsStable(t *testing.T) {
	path := t.TempDir()
	entry := writeChunk(t, NewDirectory(disk.OS, path), bytes.Repeat([]byte{1}, chunk.BlockSize+1))
	image, err := os.ReadFile(filepath.Join(path, entry.Key.String()+"-16385"))
	const expected = "e16e8b1070ed7698f5e8b039e21f22194fa515a0181c761ee7c4148b115e9c17"
	if actual := chunk.Sum(image).String(); err != nil || actual != expected {
		t.Errorf("file hash %s, %v; expected %s", actual, err, expected)
	}
}

// countingFS counts open files. It is not safe for concurrent use.
type countingFS struct {
	disk.FS
	openCount int
}

type countedFile struct {
	disk.File
	owner *countingFS
}

func (c *countingFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	file, err := c.FS.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	c.openCount++
	return countedFile{file, c}, nil
}

func (f countedFile) Close() error {
	f.owner.openCount--
	return f.File.Close()
}

func TestOpenFilesAreBoundedAndClosed(t *testing.T) {
	fileSystem := &countingFS{FS: disk.OS}
	directory := NewDirectory(fileSystem, t.TempDir())
	var entry Entry
	for index := range 2 * maxHandleCount {
		entry = writeChunk(t, directory, []byte(strconv.Itoa(index)))
		if _, err := directory.ReadBlocks(entry, 0, 1, nil); err != nil {
			t.Fatal(err)
		}
	}
	if err := directory.Remove(entry); err != nil || fileSystem.openCount != maxHandleCount-1 {
		t.Errorf("%d open files, %v; expected %d", fileSystem.openCount, err, maxHandleCount-1)
	}
	if directory.CloseFiles(); fileSystem.openCount != 0 {
		t.Errorf("%d open files after CloseFiles", fileSystem.openCount)
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(File{Entry: Entry{Key: chunk.Key{0xab}, Size: 10, Retired: true}}.formatName())
	f.Add(File{Kind: ReplicaCountMarker, ReplicaCount: 7}.formatName())
	f.Fuzz(func(t *testing.T, name string) {
		if entry, ok := parseName(name); ok && entry.formatName() != name {
			t.Fatalf("%q parsed as %q", name, entry.formatName())
		}
	})
}

func FuzzRead(f *testing.F) {
	data := []byte("chunk")
	directory := NewDirectory(disk.OS, f.TempDir())
	entry := writeChunk(f, directory, data)
	image, _ := os.ReadFile(directory.getPath(entry))
	f.Add(image)
	f.Fuzz(func(t *testing.T, image []byte) {
		if err := os.WriteFile(directory.getPath(entry), image, 0o600); err != nil {
			t.Fatal(err)
		}
		if contents, err := directory.Read(entry); !errors.Is(err, ErrCorrupt) && !bytes.Equal(contents.Data, data) {
			t.Fatalf("read %q, %v", contents.Data, err)
		}
	})
}

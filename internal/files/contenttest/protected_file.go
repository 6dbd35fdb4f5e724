package contenttest

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/parity"
)

// GetProtectedData returns 15 chunks, which get two parity chunks.
var GetProtectedData = sync.OnceValue(func() []byte { return filestest.MakeData(14*chunk.MaxSize+70_000, 8) })

// ProtectedFile is a stored file with one parity group.
type ProtectedFile struct {
	*filestest.Store
	Data  []byte
	CID   manifest.CID
	Lists []parity.Ref
	List  *parity.List
	parity.Group
}

func PutProtectedFile(t *testing.T) ProtectedFile {
	f := ProtectedFile{Store: filestest.NewFailingStore(), Data: GetProtectedData()}
	f.CID = PutBytes(t, f.Store, f.Data).CID
	for ref, list := range files.NewResolver(f, 0).NewListScan(f.CID, true).FindLists(t.Context()) {
		f.Lists = append(f.Lists, ref)
		f.List = list
	}
	f.Group = f.List.Groups[0]
	f.BlockCount.Store(0)
	return f
}

func (f ProtectedFile) RemoveAll(refs ...parity.Ref) {
	for _, ref := range refs {
		f.Remove(ref.Key)
	}
}

// Download returns how long GetTo takes with a readable output.
func (f ProtectedFile) Download(t *testing.T) time.Duration {
	t.Helper()
	start, destination := time.Now(), make(filestest.MemoryFile, len(f.Data))
	if _, err := output.GetTo(t.Context(), f, f.CID, filestest.ReadableFile{MemoryFile: destination}, output.GetOptions{}); err != nil || !bytes.Equal(destination, f.Data) {
		t.Fatalf("the download failed or differs: %v", err)
	}
	return time.Since(start)
}

// BuildPagedParity returns a builder with so many members that its list needs pages.
func BuildPagedParity() (*filestest.Store, *parity.Builder) {
	store := new(filestest.Store)
	builder := parity.Builder{Authorize: func(chunk.Key) identity.Authorization { return nil }, Save: func(data []byte) error {
		store.Add(data)
		return nil
	}}
	builder.AddProtectedFile(1 << 40)
	for index := range 65 * parity.MaxMemberCount {
		data := fmt.Append(nil, "member ", index)
		must(0, builder.Add(store.Add(data), data))
	}
	return store, &builder
}

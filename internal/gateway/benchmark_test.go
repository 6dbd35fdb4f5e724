package gateway

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/output"
)

var compareRunCount = flag.Int("compare", 0, "runs of TestCompareWithGet for each file size")

type memoryFile []byte

func (f memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	return copy(f[offset:], data), nil
}

// TestCompareWithGet is a benchmark in virtual time, which testing.B does not offer. It alternates
// get and the gateway, each as a new reader on a 50 Mbit/s link with 3% loss.
//
//	go test ./internal/gateway -run CompareWithGet -v -compare 5
func TestCompareWithGet(t *testing.T) {
	if *compareRunCount == 0 {
		t.Skip("needs -compare")
	}
	getOptions := func(uplinkBits int64, roundTrip time.Duration) nodetest.Options {
		return nodetest.Options{Link: netem.NewLink(uplinkBits, 50e6, roundTrip, 0.03)}
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 40, func(index int) nodetest.Options {
			return getOptions(5e6<<(index%4), time.Duration(20+index*37%200)*time.Millisecond)
		})
		writer := cluster.AddClient(getOptions(100e6, 100*time.Millisecond))
		for _, size := range []int{1e3, 20e6, 100e6} {
			data := cluster.MakeData(size)
			result, err := ingest.PutReader(t.Context(), writer, bytes.NewReader(data), ingest.PutOptions{Publisher: cluster.Publisher})
			if err != nil {
				t.Fatal(err)
			}
			measure := func(download func(files.Fetcher) []byte) time.Duration {
				time.Sleep(5 * time.Second)
				start, reader := time.Now(), cluster.AddClient(getOptions(10e6, 100*time.Millisecond))
				if !bytes.Equal(download(reader), data) {
					t.Fatal("the download differs from the source")
				}
				return time.Since(start).Round(time.Millisecond)
			}
			var getTimes, gatewayTimes []time.Duration
			for range *compareRunCount {
				getTimes = append(getTimes, measure(func(fetcher files.Fetcher) []byte {
					file := make(memoryFile, size)
					_, _ = output.GetTo(t.Context(), fetcher, result.CID, file, output.GetOptions{}) // measure checks the output.
					return file
				}))
				gatewayTimes = append(gatewayTimes, measure(func(fetcher files.Fetcher) []byte {
					return sendRequest(New(Config{Resolver: files.NewResolver(fetcher, 0)}), http.MethodGet, "/lumen/"+result.CID.String()).Body.Bytes()
				}))
			}
			t.Logf("%d bytes: get %v, gateway %v", size, getTimes, gatewayTimes)
		}
	})
}

// BenchmarkSmallFile measures the gateway's own cost of a request for a file in a large tree.
func BenchmarkSmallFile(b *testing.B) {
	const fileCount = 5000
	formatName := func(index int) string { return fmt.Sprintf("%d/%d/%d", index/500, index/20%25, index) }
	store, contents := new(filestest.Store), map[string]string{}
	for index := range fileCount {
		contents[formatName(index)] = fmt.Sprintf("%1000d", index)
	}
	root, handler := putTree(b, store, contents), New(Config{Resolver: files.NewResolver(store, 0)})
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if response := sendRequest(handler, http.MethodGet, root+"/"+formatName(index%fileCount)); response.Body.Len() != 1000 {
			b.Fatal(response.Body)
		}
	}
}

// BenchmarkTree measures the cost of reading 50,000 small files, apart from the network and the disk.
func BenchmarkTree(b *testing.B) {
	store, contents := new(filestest.Store), map[string]string{}
	for index := range 50_000 {
		contents[fmt.Sprintf("%d/%d/%d/%d", index/5000, index/500%10, index/20%25, index)] = fmt.Sprintf("%1000d", index)
	}
	root := putTree(b, store, contents)
	b.Run("archive", func(b *testing.B) {
		for b.Loop() {
			response := httptest.NewRecorder()
			response.Body = nil
			New(Config{Resolver: files.NewResolver(store, 0)}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, root+"/?download", nil))
			if contentType := response.Header().Get("Content-Type"); contentType != "application/x-tar" {
				b.Fatalf("Content-Type is %q, expected a tar archive", contentType)
			}
		}
	})
	b.Run("fs", func(b *testing.B) {
		cid, err := manifest.ParseCID(path.Base(root))
		for err == nil && b.Loop() {
			view := files.NewResolver(store, 0).FS(b.Context(), cid)
			err = fs.WalkDir(view, ".", func(name string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					_, err = fs.ReadFile(view, name)
				}
				return err
			})
		}
		if err != nil {
			b.Fatal(err)
		}
	})
}

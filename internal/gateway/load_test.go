package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// loadStore serves a file of distinct chunks, which all have the same bytes, so that a test needs no memory for it.
// Each fetch takes a round trip and, if there is a downlink, its turn on that.
type loadStore struct {
	filestest.Store
	downlink                 *rate.Limiter
	fetchedBytes, fetchCount atomic.Int64
	// unavailableIndex is a chunk whose holders do not answer, or -1.
	unavailableIndex int
	target           string
}

var getChunkData = sync.OnceValue(func() []byte { return generateData(chunk.MaxSize) })

func makeChunkKey(index int) chunk.Key { return chunk.Key{0xff, byte(index >> 8), byte(index)} }

func newLoadStore(chunkCount int) *loadStore {
	s, file := &loadStore{unavailableIndex: -1}, &manifest.Manifest{Type: manifest.TypeFile}
	for index := range chunkCount {
		link := manifest.Link{CID: manifest.CID{Key: makeChunkKey(index)}, Size: chunk.MaxSize}
		file.Parts = append(file.Parts, manifest.Content{Link: link, Size: chunk.MaxSize})
	}
	s.target = "/lumen/" + filestest.AddManifest(&s.Store, file).CID.String() + "?filename=a.mp4"
	return s
}

func (s *loadStore) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	results := make(chan download.Result, 1)
	go func() {
		rpc.Sleep(ctx, filestest.TestRoundTrip)
		switch {
		case request.Size != chunk.MaxSize:
			results <- <-s.Store.StartFetch(ctx, request)
		case request.Key == makeChunkKey(s.unavailableIndex):
			request.OnMissing()
			rpc.Sleep(ctx, download.DefaultTimeout)
			results <- download.Result{Err: download.ErrTimeout}
		default:
			results <- s.transferRange(ctx, request)
		}
	}()
	return results
}

func (s *loadStore) transferRange(ctx context.Context, request download.Request) download.Result {
	s.fetchCount.Add(1)
	offset, end := request.GetRange(chunk.MaxSize)
	for start := offset; start < end; start += chunk.BlockSize {
		if s.downlink != nil {
			rpc.Sleep(ctx, s.downlink.ReserveN(time.Now(), chunk.BlockSize).Delay())
		}
		if ctx.Err() != nil {
			return download.Result{Err: ctx.Err()}
		}
		s.fetchedBytes.Add(chunk.BlockSize)
		block := request.Buffer[start-offset:][:chunk.BlockSize]
		copy(block, getChunkData()[start:])
		request.OnBlock(download.Block{ChunkSize: chunk.MaxSize, Index: start / chunk.BlockSize, Data: block})
	}
	return download.Result{Data: request.Buffer}
}

// pacedClient is a connection whose buffers take 256 KiB, and whose peer reads rate bytes a second.
type pacedClient struct {
	*httptest.ResponseRecorder
	ctx               context.Context
	rate              float64
	offset, byteCount int64
	// The peer has read everything at drainedAt.
	drainedAt, answeredAt time.Time
	hasWrongBytes         bool
}

func (c *pacedClient) WriteHeader(status int) {
	c.answeredAt = time.Now()
	c.ResponseRecorder.WriteHeader(status)
}

func (c *pacedClient) Write(data []byte) (int, error) {
	if c.Code >= http.StatusBadRequest {
		return len(data), nil
	}
	c.hasWrongBytes = c.hasWrongBytes || !bytes.HasPrefix(getChunkData()[(c.offset+c.byteCount)%chunk.MaxSize:], data)
	c.drainedAt = time.Now().Add(max(time.Until(c.drainedAt), 0) + time.Duration(float64(len(data))/c.rate*1e9))
	if !rpc.Sleep(c.ctx, time.Until(c.drainedAt)-time.Duration(256<<10/c.rate*1e9)) {
		return 0, c.ctx.Err()
	}
	c.byteCount += int64(len(data))
	return len(data), nil
}

// readPaced requests length bytes from offset on, or all if length is 0, until ctx ends.
func readPaced(ctx context.Context, t *testing.T, handler http.Handler, target string, offset, length int64, byteRate float64) (c *pacedClient) {
	c = &pacedClient{ResponseRecorder: httptest.NewRecorder(), ctx: ctx, rate: byteRate, offset: offset}
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	if length > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	}
	defer func() {
		if err, _ := recover().(error); c.hasWrongBytes || err != nil && (ctx.Err() == nil || !errors.Is(err, http.ErrAbortHandler)) {
			t.Errorf("the response at offset %d has wrong bytes, or failed: %v", offset, err)
		}
	}()
	handler.ServeHTTP(c, request)
	return c
}

// runClients starts count clients, each in a chunk of its own, and returns a function that waits for duration to pass.
func runClients(t *testing.T, handler http.Handler, store *loadStore, count int, byteRate float64, duration time.Duration) (wait func() []*pacedClient) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	clients := make([]*pacedClient, count)
	var requests sync.WaitGroup
	for index := range clients {
		requests.Go(func() {
			clients[index] = readPaced(ctx, t, handler, store.target, int64(index)*chunk.MaxSize, 0, byteRate)
		})
	}
	return func() []*pacedClient {
		defer cancel()
		requests.Wait()
		return clients
	}
}

func newLoadGateway(store *loadStore, memoryLimit int) http.Handler {
	return New(Config{Resolver: files.NewMemory(memoryLimit).NewResolver(store, 0)})
}

func TestSlowClientsAllProgressAndFetchLittleMoreThanTheyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, byteRate, duration = 200, 16e3, time.Minute
		store := newLoadStore(clientCount)
		var sentBytes int64
		for index, client := range runClients(t, newLoadGateway(store, 48<<20), store, clientCount, byteRate, duration)() {
			if sentBytes += client.byteCount; client.byteCount < byteRate*int64(duration.Seconds()) {
				t.Fatalf("client %d has status %d and %d bytes", index, client.Code, client.byteCount)
			}
		}
		if ratio := float64(store.fetchedBytes.Load()) / float64(sentBytes); ratio > 1.15 {
			t.Errorf("fetched %.2f bytes for each byte sent, expected at most 1.15", ratio)
		}
	})
}

func TestSeekFetchesLittleMoreThanThePlayerReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newLoadStore(100)
		client := runClients(t, newLoadGateway(store, 512<<20), store, 1, 500e3, 2*time.Second)()[0]
		if fetchedBytes := store.fetchedBytes.Load(); fetchedBytes > 3<<20 || client.byteCount < 900e3 {
			t.Errorf("fetched %d bytes for %d, expected at most 3 MiB", fetchedBytes, client.byteCount)
		}
	})
}

func TestSlowClientsDoNotSlowAFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fastRate, length = 50e6, 200 << 20
		store := newLoadStore(200)
		handler := newLoadGateway(store, 64<<20)
		defer runClients(t, handler, store, 100, 50e3, 15*time.Second)()
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		client := readPaced(t.Context(), t, handler, store.target, 100*chunk.MaxSize, length, fastRate)
		if elapsed := time.Since(startTime); client.byteCount != length || elapsed.Seconds() > 1.25*length/fastRate {
			t.Errorf("%d bytes took %v, expected at most 1.25 times the client's own limit", client.byteCount, elapsed)
		}
	})
}

func TestReadAheadCoversTheBandwidthDelayProduct(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteRate, length = 1.25e9, 1 << 30
		store, startTime := newLoadStore(256), time.Now()
		readPaced(t.Context(), t, newLoadGateway(store, 512<<20), store.target, 0, length, byteRate)
		if elapsed := time.Since(startTime); elapsed.Seconds() > length/byteRate+4*filestest.TestRoundTrip.Seconds() {
			t.Errorf("1 GiB at 10 Gbit/s took %v, expected at most 4 round trips more than the client's own limit", elapsed)
		}
	})
}

func TestDownloadOf20MBIsRequestedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, startTime := newLoadStore(5), time.Now()
		readPaced(t.Context(), t, newLoadGateway(store, 512<<20), store.target, 0, 5*chunk.MaxSize, 1e12)
		if roundTripCount := time.Since(startTime) / filestest.TestRoundTrip; roundTripCount > 2 {
			t.Errorf("took %d round trips, expected one for the manifest and one for the data", roundTripCount)
		}
	})
}

func TestConsecutiveRangesAreReadAhead(t *testing.T) {
	for byteRate, maxFetchedBytes := range map[float64]int64{1e9: 8 * chunk.MaxSize, 100e3: 5 << 20} {
		synctest.Test(t, func(t *testing.T) {
			const rangeSize = 256 << 10
			store, rangeCount := newLoadStore(8), int64(128)
			store.downlink = rate.NewLimiter(12.5e6, chunk.BlockSize)
			if byteRate < 1e6 {
				rangeCount = 16
			}
			handler, startTime := newLoadGateway(store, 512<<20), time.Now()
			for index := range rangeCount {
				time.Sleep(time.Until(readPaced(t.Context(), t, handler, store.target, index*rangeSize, rangeSize, byteRate).drainedAt))
			}
			slowdown := time.Since(startTime).Seconds() / (float64(rangeCount*rangeSize) / min(byteRate, 12.5e6))
			time.Sleep(time.Minute)
			if fetchedBytes := store.fetchedBytes.Load(); slowdown > 1.4 || fetchedBytes > maxFetchedBytes {
				t.Errorf("at %.0f bytes/s: slowdown %.2f and %d bytes fetched, expected at most 1.4 and %d", byteRate, slowdown, fetchedBytes, maxFetchedBytes)
			}
		})
	}
}

func TestUnavailableContentDelaysNoOtherRequest(t *testing.T) {
	for _, maxRequests := range []int{0, 128} {
		synctest.Test(t, func(t *testing.T) {
			store := newLoadStore(400)
			store.unavailableIndex = 0
			handler := New(Config{Resolver: files.NewMemory(files.MinMemoryLimit).NewResolver(store, 0), MaxRequests: maxRequests})
			var crawler sync.WaitGroup
			defer crawler.Wait()
			for index := range int64(399) {
				crawler.Go(func() {
					if status := readPaced(t.Context(), t, handler, store.target, 0, 0, 1e9).Code; status != http.StatusGatewayTimeout {
						t.Errorf("status %d for the unavailable chunk, expected 504", status)
					}
				})
				startTime := time.Now()
				client := readPaced(t.Context(), t, handler, store.target, (index+1)*chunk.MaxSize, 1000, 1e9)
				if elapsed := time.Since(startTime); client.byteCount != 1000 || index > 0 && elapsed > filestest.TestRoundTrip {
					t.Fatalf("request %d has status %d after %v", index, client.Code, elapsed)
				}
			}
		})
	}
}

func TestOverloadIsRefusedPromptlyAndSparesShortResponses(t *testing.T) {
	for name, test := range map[string]struct {
		memoryLimit                        int
		downlink                           *rate.Limiter
		clientRate                         float64
		minAdmittedCount, maxAdmittedCount int
	}{
		"memory":    {files.MinMemoryLimit, nil, 16e3, 100, 128},
		"bandwidth": {512 << 20, rate.NewLimiter(2.5e6, chunk.BlockSize), 1e6, 128, 400},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newLoadStore(1000)
				store.downlink = test.downlink
				handler, small, startTime := newLoadGateway(store, test.memoryLimit), putFile(t, &store.Store, []byte("small")), time.Now()
				wait := runClients(t, handler, store, 1000, test.clientRate, 20*time.Second)
				time.Sleep(10 * time.Second)
				if response := sendRequest(handler, http.MethodGet, small); response.Body.String() != "small" {
					t.Errorf("a small file has status %d", response.Code)
				}
				admittedCount := 0
				for index, client := range wait() {
					if delay := client.answeredAt.Sub(startTime); client.byteCount >= 64<<10 {
						admittedCount++
					} else if client.Code != http.StatusTooManyRequests || delay > 3*time.Second {
						t.Fatalf("client %d has status %d after %v, and %d bytes", index, client.Code, delay, client.byteCount)
					}
				}
				if admittedCount < test.minAdmittedCount || admittedCount > test.maxAdmittedCount {
					t.Errorf("admitted %d clients, expected %d to %d", admittedCount, test.minAdmittedCount, test.maxAdmittedCount)
				}
			})
		})
	}
}

func TestCrowdOfFastClientsTakesTurnsWithLargeRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, linkRate, duration = 200, 40e6, 12 * time.Second
		store := newLoadStore(clientCount)
		store.downlink = rate.NewLimiter(linkRate, chunk.BlockSize)
		clients := runClients(t, newLoadGateway(store, 48<<20), store, clientCount, 1e9, duration)()
		for index, client := range clients {
			if fairBytes := linkRate * duration.Seconds() / clientCount; float64(client.byteCount) < 0.7*fairBytes {
				t.Fatalf("client %d has %d bytes, expected about %.0f", index, client.byteCount, fairBytes)
			}
		}
		if meanSize := store.fetchedBytes.Load() / store.fetchCount.Load(); meanSize < 200e3 {
			t.Errorf("a fetch has %d bytes on average, expected at least 200 kB", meanSize)
		}
	})
}

func TestRetriesOfManyRefusedClientsAreSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule retrySchedule
		countsByDelay := make(map[int]int)
		for range 30_000 {
			countsByDelay[schedule.chooseDelaySeconds()]++
		}
		if len(countsByDelay) != 20 || countsByDelay[1] != maxRetryRate || countsByDelay[19] != maxRetryRate {
			t.Errorf("got %v, expected %d refusals for each delay of 1 to 19 s, and the rest at 20 s", countsByDelay, maxRetryRate)
		}
		time.Sleep(maxRetryDelay)
		if delay := schedule.chooseDelaySeconds(); delay != 1 {
			t.Errorf("the delay is %d s after the overload, expected 1", delay)
		}
	})
}

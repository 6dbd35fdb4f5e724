package carrier

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"golang.org/x/sync/semaphore"
	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/udp"
)

type readOnlyConn struct {
	io.Reader
	io.WriteCloser
}

func receiveAll(stream *Stream) (datagrams [][]byte, err error) {
	err = stream.Receive(func(trains []udp.Train) {
		for _, train := range trains {
			datagrams = slices.AppendSeq(datagrams, slices.Chunk(bytes.Clone(train.Data), train.SegmentSize))
		}
	})
	return datagrams, err
}

func TestStreamPreservesDatagrams(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		near, far := net.Pipe()
		sender := NewStream(near)
		var expected [][]byte
		for index := range rapid.IntRange(1, 10).Draw(t, "trainCount") {
			train := udp.Train{SegmentSize: rapid.SampledFrom([]int{40, 1232, MaxDatagramSize}).Draw(t, "segmentSize")}
			for offset := range rapid.IntRange(1, 20_000).Draw(t, "size") {
				train.Data = append(train.Data, byte(offset*7+index))
			}
			if dropCount := sender.Send(train); dropCount != 0 {
				t.Fatalf("dropped %d datagrams", dropCount)
			}
			expected = slices.AppendSeq(expected, slices.Chunk(train.Data, train.SegmentSize))
		}
		go func() {
			sender.writer.Wait()
			_ = sender.Close()
		}()
		received, err := receiveAll(NewStream(far))
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(received, expected, bytes.Equal) {
			t.Fatalf("received %d datagrams and %v, expected the %d that were sent", len(received), err, len(expected))
		}
	})
}

func TestStalledStreamsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sharedCount, datagramsPerBlock = maxQueuedBlocks + 4, BlockSize / (lengthSize + 1000)
		shared := semaphore.NewWeighted(sharedCount)
		var streams []*Stream
		for _, expectedBlocks := range []int{maxQueuedBlocks, 6, 1} {
			near, _ := net.Pipe()
			stream := NewStream(near)
			stream.SharedBlocks = shared
			streams = append(streams, stream)
			queuedCount := 1000 - stream.Send(udp.Train{Data: make([]byte, 1000*1000), SegmentSize: 1000})
			if queuedCount != expectedBlocks*datagramsPerBlock {
				t.Errorf("queued %d datagrams, expected %d blocks of %d", queuedCount, expectedBlocks, datagramsPerBlock)
			}
		}
		for _, stream := range streams {
			_ = stream.Close()
		}
		if !shared.TryAcquire(sharedCount) {
			t.Error("closed streams still hold shared blocks")
		}
	})
}

// FuzzStream compares Receive, whole and one byte at a time, with a naive parser.
func FuzzStream(f *testing.F) {
	f.Add([]byte{0, 1, 'a', 0, 1, 'b', 0, 2, 'c', 'd', 0, 9})
	f.Add([]byte{0, 1, 'a', 0, 0})
	f.Add([]byte{0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		var expected [][]byte
		for data := input; len(data) >= 2; {
			size := int(binary.BigEndian.Uint16(data))
			if size == 0 || size > min(maxFrameSize, len(data)-2) {
				break
			}
			expected = append(expected, data[2:][:size])
			data = data[2+size:]
		}
		for _, reader := range []io.Reader{bytes.NewReader(input), iotest.OneByteReader(bytes.NewReader(input))} {
			if received, _ := receiveAll(NewStream(readOnlyConn{Reader: reader})); !slices.EqualFunc(received, expected, bytes.Equal) {
				t.Fatalf("received %x, expected %x", received, expected)
			}
		}
	})
}

//go:build linux

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/bench/internal/rig"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/udp"
)

// The roofline's sender reads a file, hashes its blocks, encrypts them and sends trains. The receiver decrypts and
// hashes. There are no ACKs, so the rate is that of the slower side, and a faster sender's excess is dropped.
const (
	rooflineDatagramSize = 1472
	rooflineHeaderSize   = 8
	rooflinePayloadSize  = rooflineDatagramSize - rooflineHeaderSize - 16
	// rooflineRangeSize is the unit of reading and hashing.
	rooflineRangeSize = 16 * chunk.BlockSize
)

// The key and the nonce are constant, since only their cost matters.
var rooflineNonce = make([]byte, 12)

func newRooflineCipher() cipher.AEAD {
	// The constructors fail only for other key sizes.
	block, _ := aes.NewCipher(make([]byte, 32))
	aead, _ := cipher.NewGCM(block)
	return aead
}

// hashBlocks has the cost of verifying the blocks of data.
func hashBlocks(data []byte) {
	for block := range slices.Chunk(data, chunk.BlockSize) {
		chunk.VerifyBlock(chunk.Key{}, nil, 0, block)
	}
}

func sendRoofline(content *rig.Content) error {
	file, err := os.Open(content.Path)
	if err != nil {
		return err
	}
	conn, err := udp.Listen(netip.MustParseAddrPort(streamAddress))
	if err != nil {
		return err
	}
	fmt.Println()
	request, err := conn.Read()
	if err != nil {
		return err
	}
	aead, plaintext, datagrams := newRooflineCipher(), make([]byte, rooflineRangeSize), make([]byte, udp.MaxTrainSize)
	train := udp.Train{Address: request[0].Address, Data: datagrams[:0], SegmentSize: rooflineDatagramSize}
	for offset := 0; ; offset = (offset + rooflineRangeSize) % (len(content.Data) - rooflineRangeSize) {
		if _, err := file.ReadAt(plaintext, int64(offset)); err != nil {
			return err
		}
		hashBlocks(plaintext)
		for payload := range slices.Chunk(plaintext, rooflinePayloadSize) {
			start := len(train.Data)
			train.Data = aead.Seal(datagrams[:start+rooflineHeaderSize], rooflineNonce, payload, rooflineNonce[:rooflineHeaderSize])
			if len(payload) < rooflinePayloadSize || len(train.Data)+rooflineDatagramSize > len(datagrams) {
				if err := conn.Write([]udp.Train{train}); err != nil {
					return err
				}
				train.Data = datagrams[:0]
			}
		}
	}
}

// receiveRoofline returns the count of authenticated payload bytes.
func receiveRoofline(content *rig.Content) (byteCount int, err error) {
	conn, err := udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	if err == nil {
		err = conn.Write([]udp.Train{{Address: netip.MustParseAddrPort(streamAddress), Data: []byte{0}}})
	}
	if err != nil {
		return 0, err
	}
	time.AfterFunc(maxStreamDuration, func() { _ = conn.Close() })
	aead, plaintext := newRooflineCipher(), make([]byte, 0, rooflineRangeSize+rooflinePayloadSize)
	for byteCount < len(content.Data) {
		trains, err := conn.Read()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		for _, train := range trains {
			for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
				if plaintext, err = aead.Open(plaintext, rooflineNonce, datagram[rooflineHeaderSize:], datagram[:rooflineHeaderSize]); err != nil {
					return 0, err
				}
				if len(plaintext) >= rooflineRangeSize {
					hashBlocks(plaintext[:rooflineRangeSize])
					byteCount += len(plaintext)
					plaintext = plaintext[:0]
				}
			}
		}
	}
	return byteCount, nil
}

// measureWrite is the limit of `get` on this file system. A file takes one write at a time, so more cores do not help.
func (b *benchmark) measureWrite() ([]rig.Figure, error) {
	path := filepath.Join(b.Directory, "output")
	defer os.Remove(path)
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	startTime, cpuStart := time.Now(), rig.GetCPUTime(os.Getpid())
	for piece := range slices.Chunk(b.Content.Data, chunk.MaxSize) {
		if _, err := file.Write(piece); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return rig.DescribeTransfer(len(b.Content.Data), time.Since(startTime), rig.GetCPUTime(os.Getpid())-cpuStart), file.Close()
}

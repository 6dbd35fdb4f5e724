//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	// protocolRoofline does only the work that a transfer cannot avoid, and protocolFile only writes the output.
	protocolRoofline = "roofline"
	protocolFile     = "write-only"
	protocolTLS      = "tcp-tls-bbr"
	protocolQUIC     = "quic-go"

	streamAddress = "127.0.0.1:4790"
	// maxStreamDuration ends a slow transfer early.
	maxStreamDuration = 3 * time.Second
)

// measureStream runs one sender and one receiver of protocol. The peer gets as many cores as the process under test.
func (b *benchmark) measureStream(c benchmarkCase, protocol string) ([]rig.Figure, error) {
	if protocol == protocolFile {
		return b.measureWrite()
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	senderHost, receiverHost := b.getNearHost(b.peerCores[:c.coreCount]), b.getTestedHost(c)
	if c.isSender {
		senderHost, receiverHost = receiverHost, senderHost
	}
	arguments := []string{"stream", protocol, b.Content.Path, strconv.Itoa(len(b.Content.Data))}
	sender := senderHost.Command(executable, append(arguments, "--send")...)
	senderOutput, err := sender.StdoutPipe()
	if err == nil {
		err = sender.Start()
	}
	if err != nil {
		return nil, err
	}
	defer rig.StopProcess(sender)
	if _, err := bufio.NewReader(senderOutput).ReadString('\n'); err != nil {
		return nil, fmt.Errorf("wait for the sender to listen: %w", err)
	}
	senderStart := rig.GetCPUTime(sender.Process.Pid)
	output, err := receiverHost.Command(executable, arguments...).Output()
	if err != nil {
		return nil, err
	}
	var byteCount int
	var duration, testedTime time.Duration
	_, err = fmt.Sscan(string(output), &byteCount, &duration, &testedTime)
	peerTime := rig.GetCPUTime(sender.Process.Pid) - senderStart
	if c.isSender {
		testedTime, peerTime = peerTime, testedTime
	}
	return append(rig.DescribeTransfer(byteCount, duration, testedTime), rig.DescribeCost("s/GB of peers", byteCount, peerTime)), err
}

// streamCommand is one side of a transfer of the content. The sender prints a line once it listens, and runs until it
// is terminated. The receiver prints the count of verified bytes, the duration and its CPU time.
type streamCommand struct {
	Protocol    string `arg:""`
	ContentPath string `arg:""`
	Size        int    `arg:""`
	Send        bool
}

func (c *streamCommand) Run() error {
	content, err := rig.OpenContent(c.ContentPath, c.Size)
	if err != nil {
		return err
	}
	if c.Send {
		send := map[string]func(*rig.Content) error{protocolRoofline: sendRoofline, protocolTLS: sendTLS, protocolQUIC: sendQUIC}[c.Protocol]
		if err := send(content); err != nil {
			return err
		}
		time.Sleep(time.Hour) // The receiver may need retransmissions.
		return nil
	}
	receive := map[string]func(*rig.Content) (int, error){protocolRoofline: receiveRoofline, protocolTLS: receiveTLS, protocolQUIC: receiveQUIC}[c.Protocol]
	startTime, cpuStart := time.Now(), rig.GetCPUTime(os.Getpid())
	byteCount, err := receive(content)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	fmt.Println(byteCount, int64(time.Since(startTime)), int64(rig.GetCPUTime(os.Getpid())-cpuStart))
	return nil
}

// newTLSConfig has a self-signed certificate, which the other side does not check.
func newTLSConfig() *tls.Config {
	// These calls fail only for other arguments.
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	return &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"stream"}, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}}
}

// writeStream ignores errors, because a receiver leaves after maxStreamDuration.
func writeStream(stream io.WriteCloser, content *rig.Content) {
	_, _ = stream.Write(content.Data)
	_ = stream.Close()
}

func sendTLS(content *rig.Content) error {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}), err)
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp4", streamAddress)
	if err != nil {
		return err
	}
	fmt.Println()
	connection, err := listener.Accept()
	if err == nil {
		writeStream(tls.Server(connection, newTLSConfig()), content)
	}
	return err
}

func receiveTLS(content *rig.Content) (int, error) {
	connection, err := tls.Dial("tcp4", streamAddress, newTLSConfig())
	if err == nil {
		err = connection.SetReadDeadline(time.Now().Add(maxStreamDuration))
	}
	if err != nil {
		return 0, err
	}
	return rig.VerifyPrefix(connection, content.Data)
}

const quicWindow = 128 << 20

var quicConfig = &quic.Config{
	InitialStreamReceiveWindow: quicWindow, MaxStreamReceiveWindow: quicWindow,
	InitialConnectionReceiveWindow: quicWindow, MaxConnectionReceiveWindow: quicWindow,
}

func sendQUIC(content *rig.Content) error {
	listener, err := quic.ListenAddr(streamAddress, newTLSConfig(), quicConfig)
	if err != nil {
		return err
	}
	fmt.Println()
	connection, err := listener.Accept(context.Background())
	if err != nil {
		return err
	}
	stream, err := connection.OpenUniStream()
	if err == nil {
		writeStream(stream, content)
	}
	return err
}

func receiveQUIC(content *rig.Content) (int, error) {
	connection, err := quic.DialAddr(context.Background(), streamAddress, newTLSConfig(), quicConfig)
	if err != nil {
		return 0, err
	}
	stream, err := connection.AcceptUniStream(context.Background())
	if err == nil {
		err = stream.SetReadDeadline(time.Now().Add(maxStreamDuration))
	}
	if err != nil {
		return 0, err
	}
	return rig.VerifyPrefix(stream, content.Data)
}

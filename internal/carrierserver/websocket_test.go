package carrierserver

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
)

// scriptedConn reads input, and records what is written.
type scriptedConn struct {
	net.Conn
	input  *bytes.Reader
	output bytes.Buffer
}

func (c *scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *scriptedConn) Write(data []byte) (int, error)  { return c.output.Write(data) }
func (c *scriptedConn) Close() error                    { return nil }

func FuzzUpgrade(f *testing.F) {
	const request = "GET /lumen HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	f.Add([]byte(request + "\r\n"))
	f.Add([]byte(request + "Padding: " + strings.Repeat("x", maxUpgradeRequestSize) + "\r\n\r\n"))
	f.Add([]byte("CONNECT other:80 HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		conn := &scriptedConn{input: bytes.NewReader(input)}
		socket, err := upgradeConnection(conn)
		if readSize, _ := conn.input.Seek(0, io.SeekCurrent); readSize > maxUpgradeRequestSize {
			t.Errorf("read %d bytes, expected at most %d", readSize, maxUpgradeRequestSize)
		}
		if isUpgraded := strings.HasPrefix(conn.output.String(), "HTTP/1.1 101 "); isUpgraded != (err == nil) {
			t.Errorf("responded %q with error %v", conn.output.String(), err)
		}
		if err == nil {
			_ = socket.CloseNow()
		}
	})
}

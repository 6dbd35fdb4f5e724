//go:build js && wasm

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"syscall/js"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/carrierpool"
)

// recordHeaderSize is as in web/src/workers/channels.ts, which describes a batch.
const recordHeaderSize = 14

// dialer implements carrierpool.Dialer with the worker's data channels.
type dialer struct {
	// host has the functions dial, send and close.
	host  js.Value
	batch []byte

	mu         sync.Mutex
	sendBuffer js.Value
	lastID     int
	channels   map[int]*channel
}

// channel implements carrierpool.Carrier.
type channel struct {
	dialer   *dialer
	id       int
	receiver carrierpool.Receiver
	// opened receives the outcome of the dial, and is nil afterwards. The dialer's mutex guards the field.
	opened chan error
}

func newDialer() *dialer {
	return &dialer{channels: make(map[int]*channel), sendBuffer: uint8Array.New(carrier.MaxDatagramSize)}
}

func (d *dialer) Dial(ctx context.Context, target carrierpool.Target, receiver carrierpool.Receiver) (_ carrierpool.Carrier, err error) {
	opened := make(chan error, 1)
	d.mu.Lock()
	d.lastID++
	c := &channel{dialer: d, id: d.lastID, receiver: receiver, opened: opened}
	d.channels[c.id] = c
	d.mu.Unlock()
	d.host.Call("dial", c.id, carrier.FormatAnswer(target.Address, target.Carriers))
	select {
	case err = <-opened:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// finishDial passes err to the dial of id, unless that has ended. It then returns the open channel, if there is one.
func (d *dialer) finishDial(id int, err error) *channel {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := d.channels[id]
	if c == nil || c.opened == nil {
		return c
	}
	c.opened <- err
	c.opened = nil
	return nil
}

func (d *dialer) handleOpen(id int) { d.finishDial(id, nil) }

func (d *dialer) handleClose(id int, reason string) {
	err := errors.New(reason)
	if c := d.finishDial(id, err); c != nil {
		c.receiver.Fail(err)
	}
}

// handleBatch delivers the datagrams of array. clockTime is the present time by the clock of its records.
func (d *dialer) handleBatch(array js.Value, clockTime float64) {
	now := time.Now()
	d.batch = append(d.batch[:0], make([]byte, array.Length())...)
	js.CopyBytesToGo(d.batch, array)
	for rest := d.batch; len(rest) > 0; {
		id := int(binary.BigEndian.Uint32(rest))
		ageMilliseconds := clockTime - math.Float64frombits(binary.BigEndian.Uint64(rest[4:]))
		end := recordHeaderSize + int(binary.BigEndian.Uint16(rest[12:]))
		d.mu.Lock()
		c := d.channels[id]
		d.mu.Unlock()
		if c != nil {
			c.receiver.Deliver(rest[recordHeaderSize:end], now.Add(-time.Duration(ageMilliseconds*float64(time.Millisecond))))
		}
		rest = rest[end:]
	}
}

func (c *channel) Send(datagram []byte) {
	d := c.dialer
	d.mu.Lock()
	defer d.mu.Unlock()
	d.host.Call("send", c.id, d.sendBuffer, js.CopyBytesToJS(d.sendBuffer, datagram))
}

func (c *channel) Close() error {
	d := c.dialer
	d.mu.Lock()
	delete(d.channels, c.id)
	d.mu.Unlock()
	d.host.Call("close", c.id)
	return nil
}

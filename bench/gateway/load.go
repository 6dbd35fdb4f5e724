//go:build linux

package main

// This file is the load generator. It runs as a process of its own, in the server's network namespace.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/bench/internal/rig"
)

const (
	rangeSize = 64 << 10
	// A client with a rate limit has the receive buffer of a path with this RTT, and does not make up for a longer stall.
	clientRoundTrip  = 50 * time.Millisecond
	minReceiveBuffer = 32 << 10
)

var errWrongBytes = errors.New("the response differs from the source")

// pattern is what a client requests.
type pattern string

const (
	// streamPattern reads whole random files. The first starts at a random offset, so that clients are out of step.
	streamPattern pattern = "stream"
	// uncachedPattern divides the content among the clients. Each takes the part that was read longest ago, so the
	// cache never helps, as it would where the clients of one file catch up with each other.
	uncachedPattern pattern = "uncached"
	// scanPattern reads all files in order.
	scanPattern pattern = "scan"
	// rangePattern reads random ranges of rangeSize bytes.
	rangePattern pattern = "range"
	// smallPattern reads random small files.
	smallPattern pattern = "small"
)

// clientGroup is closed-loop clients, each with one connection.
type clientGroup struct {
	Count   int
	Pattern pattern
	// The clients' rates, in bits a second, are spread evenly on a logarithmic scale. Zero is no limit.
	MinRate, MaxRate float64
	// FileCount, if not zero, restricts the clients to the first files.
	FileCount int
}

// loadPlan is the argument of the load generator. The clients start during the first half of WarmUp.
type loadPlan struct {
	Address, ContentPath string
	LargeURLs, SmallURLs []string
	LargeSize            int
	Groups               []clientGroup
	WarmUp, MeasuredTime time.Duration
}

// clientReport covers the measured time.
type clientReport struct {
	Group                                int
	Rate                                 float64
	ByteCount, RefusedCount, FailedCount int
	// ResponseSeconds has the time to the status line of each response, and ServedCount counts those with content.
	ResponseSeconds []float32
	ServedCount     int
}

type loadCommand struct{}

// Run reads a loadPlan, prints a line at each end of the measured time, and then a []clientReport.
func (loadCommand) Run() error {
	var plan loadPlan
	if err := json.NewDecoder(os.Stdin).Decode(&plan); err != nil {
		return err
	}
	content, err := rig.OpenContent(plan.ContentPath, len(plan.LargeURLs)*plan.LargeSize)
	if err != nil {
		return err
	}
	start := time.Now().Add(plan.WarmUp)
	end := start.Add(plan.MeasuredTime)
	var clients errgroup.Group
	var partSequence atomic.Int64
	var reports []*clientReport
	for groupIndex, group := range plan.Groups {
		for index := range group.Count {
			c := &client{plan: &plan, group: group, source: content.Data, start: start, end: end, partSequence: &partSequence}
			c.Group = groupIndex
			if group.MinRate > 0 {
				c.Rate = group.MinRate * math.Pow(group.MaxRate/group.MinRate, (float64(index)+0.5)/float64(group.Count))
			}
			reports = append(reports, &c.clientReport)
			clients.Go(c.sendRequests)
		}
	}
	for _, boundary := range []time.Time{start, end} {
		time.Sleep(time.Until(boundary))
		fmt.Println()
	}
	return errors.Join(clients.Wait(), json.NewEncoder(os.Stdout).Encode(reports))
}

type client struct {
	clientReport
	plan       *loadPlan
	group      clientGroup
	source     []byte
	start, end time.Time
	// partSequence counts the requests of uncachedPattern, for all clients.
	partSequence *atomic.Int64

	conn   net.Conn
	reader *bufio.Reader
	buffer []byte
}

// request names a URL, its Range or "", and the expected body.
type request struct {
	url, byteRange string
	expected       []byte
}

func (c *client) chooseRequest(sequence int) request {
	if c.group.Pattern == smallPattern {
		index := rand.IntN(len(c.plan.SmallURLs))
		return request{url: c.plan.SmallURLs[index], expected: getSmallFile(c.source, index)}
	}
	if c.group.Pattern == uncachedPattern {
		return c.chooseUncachedPart()
	}
	fileCount, size := len(c.plan.LargeURLs), c.plan.LargeSize
	if c.group.FileCount > 0 {
		fileCount = c.group.FileCount
	}
	index := rand.IntN(fileCount)
	if c.group.Pattern == scanPattern {
		index = sequence % fileCount
	}
	url, file, offset := c.plan.LargeURLs[index], c.source[index*size:][:size], rand.IntN(size-rangeSize)
	switch {
	case c.group.Pattern == rangePattern:
		return request{url, fmt.Sprintf("%d-%d", offset, offset+rangeSize-1), file[offset:][:rangeSize]}
	case c.group.Pattern == streamPattern && sequence == 0:
		return request{url, fmt.Sprintf("%d-", offset), file[offset:]}
	}
	return request{url: url, expected: file}
}

func (c *client) chooseUncachedPart() request {
	fileCount, fileSize := len(c.plan.LargeURLs), c.plan.LargeSize
	partCount, sequence := (c.group.Count+fileCount-1)/fileCount, int(c.partSequence.Add(1))
	// Parts descend, so that none continues another.
	index, partSize := sequence%fileCount, fileSize/partCount
	offset := (partCount - 1 - sequence/fileCount%partCount) * partSize
	return request{c.plan.LargeURLs[index], fmt.Sprintf("%d-%d", offset, offset+partSize-1), c.source[index*fileSize+offset:][:partSize]}
}

// sendRequests fails only for wrong bytes.
func (c *client) sendRequests() error {
	time.Sleep(rand.N(c.plan.WarmUp/2 + 1))
	for sequence := 0; time.Now().Before(c.end); {
		retryDelay, err := c.sendRequest(c.chooseRequest(sequence))
		switch {
		case errors.Is(err, errWrongBytes):
			return err
		case err != nil:
			c.addIfMeasured(&c.FailedCount, 1)
			c.disconnect()
			retryDelay = time.Second
		case retryDelay == 0:
			sequence++
		}
		time.Sleep(min(retryDelay, time.Until(c.end)))
	}
	return nil
}

func (c *client) isMeasuring() bool {
	now := time.Now()
	return now.After(c.start) && now.Before(c.end)
}

func (c *client) addIfMeasured(counter *int, count int) {
	if c.isMeasuring() {
		*counter += count
	}
}

func (c *client) connect() (err error) {
	dialer := net.Dialer{Deadline: c.end, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			if size := max(int(c.Rate/8*clientRoundTrip.Seconds()), minReceiveBuffer); c.Rate > 0 {
				_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, size) // The kernel clamps it.
			}
		})
	}}
	if c.conn, err = dialer.Dial("tcp", c.plan.Address); err != nil {
		return err
	}
	c.reader = bufio.NewReader(c.conn)
	return c.conn.SetDeadline(c.end)
}

func (c *client) disconnect() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

func (c *client) sendRequest(next request) (retryDelay time.Duration, err error) {
	startTime := time.Now()
	if c.conn == nil {
		if err := c.connect(); err != nil {
			return 0, err
		}
	}
	header := "GET " + next.url + " HTTP/1.1\r\nHost: 127.0.0.1\r\n"
	if next.byteRange != "" {
		header += "Range: bytes=" + next.byteRange + "\r\n"
	}
	if _, err := io.WriteString(c.conn, header+"\r\n"); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if time.Now().After(c.start) { // A request that the end interrupts counts with its time so far.
		c.ResponseSeconds = append(c.ResponseSeconds, float32(time.Since(startTime).Seconds()))
	}
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.Close {
		defer c.disconnect()
	}
	switch {
	case response.StatusCode == http.StatusTooManyRequests:
		c.addIfMeasured(&c.RefusedCount, 1)
		seconds, err := strconv.Atoi(response.Header.Get("Retry-After"))
		return time.Duration(seconds) * time.Second, err
	case response.StatusCode >= http.StatusMultipleChoices:
		return 0, fmt.Errorf("%s has status %d", next.url, response.StatusCode)
	case response.ContentLength != int64(len(next.expected)):
		return 0, fmt.Errorf("%w: %s has %d bytes, expected %d", errWrongBytes, next.url, response.ContentLength, len(next.expected))
	}
	c.addIfMeasured(&c.ServedCount, 1)
	return 0, c.readBody(response.Body, next)
}

func (c *client) readBody(body io.Reader, sent request) error {
	if c.buffer == nil {
		size := 256 << 10
		if c.Rate > 0 {
			size = min(max(int(c.Rate/8*clientRoundTrip.Seconds()), 4<<10), size)
		}
		c.buffer = make([]byte, size)
	}
	dueAt := time.Now()
	for expected := sent.expected; len(expected) > 0; {
		count, err := body.Read(c.buffer)
		if !bytes.HasPrefix(expected, c.buffer[:count]) {
			return fmt.Errorf("%w: %s, range %q, %d bytes before the end", errWrongBytes, sent.url, sent.byteRange, len(expected))
		}
		c.addIfMeasured(&c.ByteCount, count)
		if expected = expected[count:]; err != nil && len(expected) > 0 {
			return err
		}
		if c.Rate > 0 {
			dueAt = dueAt.Add(max(time.Since(dueAt)-clientRoundTrip, 0) + time.Duration(float64(count)*8e9/c.Rate))
			time.Sleep(min(time.Until(dueAt), time.Until(c.end)))
		}
	}
	return nil
}

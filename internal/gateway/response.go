package gateway

import (
	"bufio"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// A client that takes longer than writeTimeout for each writeSize bytes is disconnected, which frees
	// its read-ahead. A paused video player resumes with a range request.
	writeTimeout = time.Minute
	writeSize    = 256 << 10
	// maxWriteCredit bounds the time that a client saves up by being faster. It needs some, because TCP
	// reports a steady reader's progress in steps of several writeSize.
	maxWriteCredit = 4 * writeTimeout
)

// response holds back the status and header until the first byte of the body, so that a failure
// to fetch that byte is reported as an error status, and none of the file's headers are cached.
type response struct {
	writer http.ResponseWriter
	// conn may be nil.
	conn      *batchingConn
	header    http.Header
	status    int
	isStarted bool
	sentBytes int64
	// cacheControl, if set, replaces that of a response that is no error.
	cacheControl string
	// The response starts only once more than heldSize bytes are written, or the body is complete.
	heldSize int
	held     []byte
	// writeCredit is how long the next write may block.
	writeCredit time.Duration
	// ticket is nil for a request that needs no admission.
	ticket *ticket
}

func newResponse(writer http.ResponseWriter) *response {
	return &response{writer: writer, header: make(http.Header, 8), status: http.StatusOK, writeCredit: writeTimeout}
}

// admit returns request with a context that preemption ends.
func (r *response) admit(admission *admission, request *http.Request) (*http.Request, error) {
	ticket, ctx, err := admission.admit(request.Context(), request.RemoteAddr)
	if err != nil {
		return nil, err
	}
	r.ticket = ticket
	return request.WithContext(ctx), nil
}

func (r *response) releaseTicket() {
	if r.ticket != nil {
		r.ticket.release()
	}
}

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = status }

func (r *response) Write(data []byte) (int, error) {
	if !r.isStarted && len(r.held)+len(data) <= r.heldSize {
		r.held = append(r.held, data...)
		return len(data), nil
	}
	if err := r.sendHeld(); err != nil {
		return 0, err
	}
	return r.sendBody(data)
}

func (r *response) sendHeld() (err error) {
	if len(r.held) > 0 {
		_, err = r.sendBody(r.held)
		r.held = nil
	}
	return err
}

func (r *response) sendBody(data []byte) (count int, err error) {
	if !r.isStarted && r.ticket != nil {
		if err := r.ticket.markStarted(); err != nil {
			return 0, err
		}
	}
	r.sendHeader()
	controller := http.NewResponseController(r.writer)
	for part := range slices.Chunk(data, writeSize) {
		deadline := time.Now().Add(r.writeCredit)
		_ = controller.SetWriteDeadline(deadline) // Fails only if the write does.
		var written int
		err := r.conn.runBatch(func() (err error) {
			if written, err = r.writer.Write(part); err != nil {
				return err
			}
			return controller.Flush() // The next bytes may be a round trip away.
		})
		r.writeCredit = min(time.Until(deadline)+writeTimeout*time.Duration(written)/writeSize, maxWriteCredit)
		count += written
		r.sentBytes += int64(written)
		if err != nil {
			return count, err
		}
	}
	if r.conn == nil { // In HTTP/2, a deadline would end the stream between two writes.
		_ = controller.SetWriteDeadline(time.Time{})
	}
	return count, nil
}

// sendHeader starts the response, once.
func (r *response) sendHeader() {
	if r.isStarted {
		return
	}
	r.isStarted = true
	if r.cacheControl != "" {
		r.header.Set("Cache-Control", r.cacheControl)
	}
	// Even a missing chunk may be uploaded a moment later.
	if r.status >= http.StatusBadRequest {
		r.header.Set("Cache-Control", "no-store")
	}
	maps.Copy(r.writer.Header(), r.header)
	r.writer.WriteHeader(r.status)
}

// byteCounter measures a body instead of sending it.
type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

var generatedWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeSize/4) }}

// sendGenerated sends the body that generate writes, such that a client detects its truncation,
// even if this process is killed. HTTP/1.0 has no chunked encoding, and wget takes a connection that
// closes inside a chunk for the end. For those, generate is first called with a *byteCounter, to state the length.
func sendGenerated(w *response, r *http.Request, generate func(io.Writer) error) error {
	if r.Method == http.MethodHead {
		return nil
	}
	if !r.ProtoAtLeast(1, 1) || isWget(r) {
		var length byteCounter
		if err := generate(&length); err != nil {
			return err
		}
		w.Header().Set("Content-Length", strconv.FormatInt(int64(length), 10))
	}
	output := generatedWriters.Get().(*bufio.Writer)
	output.Reset(w)
	defer generatedWriters.Put(output)
	defer output.Reset(nil)
	if err := generate(output); err != nil {
		if w.isStarted {
			_ = output.Flush() // The body ends where generate left it, and not at an arbitrary byte.
		}
		return err
	}
	return output.Flush()
}

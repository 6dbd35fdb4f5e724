package worker

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// answerTimeout is how long a request may stay open before it counts as unanswered.
	answerTimeout = 10 * time.Second
	// transferTimeout replaces it for requests whose answer follows the transfer of a chunk, which
	// takes 34 s at 1 Mbit/s and may wait behind others. It runs from the last byte that the
	// request's body has gained, since a caller that is still sending awaits no answer.
	transferTimeout = 2 * time.Minute
)

// transferTypes are named, not numbered, because some belong to other packages of the protocol.
var transferTypes = map[string]bool{"STORE": true, "RELAY": true, "FORWARD": true, "PUSH_COPY": true, "REPAIR": true}

type openRequest struct {
	messageType      transport.MessageType
	since            time.Duration // on the observer's clock
	receivedBytes    int
	getReceivedBytes func() int
}

type messageTotal struct{ count, bytes int64 }

// observer records what a node receives, and whether it answers. It sits on the receive side, so it
// does not depend on the send path that it checks.
type observer struct {
	version    int
	advertised transport.TypeSet
	injection  string

	mutex sync.Mutex // guards the fields below
	// clock advances only while the process runs, so a pause is not taken for a missing answer.
	clock        time.Duration
	messages     map[transport.MessageType]messageTotal
	unadvertised map[transport.MessageType]int
	requestCount int64
	openRequests map[int64]openRequest
}

func newObserver(version int, injection string) *observer {
	return &observer{
		version: version, advertised: wire.GetTypes(version), injection: injection, messages: map[transport.MessageType]messageTotal{},
		unadvertised: map[transport.MessageType]int{}, openRequests: map[int64]openRequest{},
	}
}

func (o *observer) ObserveMessage(messageType transport.MessageType, size int, decodable bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	total := o.messages[messageType]
	o.messages[messageType] = messageTotal{count: total.count + 1, bytes: total.bytes + int64(size)}
	if !decodable || !o.advertised.Has(messageType) {
		o.unadvertised[messageType]++
	}
}

func (o *observer) ObserveRequest(messageType transport.MessageType, getReceivedBytes func() int) func(transport.Outcome) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.requestCount++
	id := o.requestCount
	o.openRequests[id] = openRequest{messageType: messageType, since: o.clock, getReceivedBytes: getReceivedBytes}
	if o.injection == injectUnansweredRequest && messageType == wire.TypeFindNode {
		return func(transport.Outcome) {}
	}
	return func(transport.Outcome) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		delete(o.openRequests, id)
	}
}

func (o *observer) addCounters(counters history.Counters) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	counters[history.Requests] += o.requestCount
	for messageType, total := range o.messages {
		counters[history.MessagePrefix+wire.GetTypeName(messageType)] += total.count
		counters[history.MessageBytesPrefix+wire.GetTypeName(messageType)] += total.bytes
	}
}

// recordProgress restarts the clock of each transfer whose body has grown. It calls the transport
// without the mutex, which the transport's callbacks take.
func (o *observer) recordProgress() {
	o.mutex.Lock()
	requests := maps.Clone(o.openRequests)
	o.mutex.Unlock()
	for id, request := range requests {
		if !transferTypes[wire.GetTypeName(request.messageType)] {
			continue
		}
		receivedBytes := request.getReceivedBytes()
		o.mutex.Lock()
		if _, isOpen := o.openRequests[id]; isOpen && receivedBytes > request.receivedBytes {
			request.receivedBytes = receivedBytes
			request.since = o.clock
			o.openRequests[id] = request
		}
		o.mutex.Unlock()
	}
}

// takeIncidents advances the clock by elapsed, and returns the incidents that are new.
func (o *observer) takeIncidents(elapsed time.Duration) []history.Incident {
	o.recordProgress()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.clock += elapsed
	var incidents []history.Incident
	for messageType, count := range o.unadvertised {
		incidents = append(incidents, history.Incident{
			Kind: history.UnadvertisedMessage, Count: count,
			Detail: fmt.Sprintf("version %d received %s", o.version, wire.GetTypeName(messageType)),
		})
	}
	clear(o.unadvertised)
	unanswered := map[transport.MessageType]int{}
	for id, request := range o.openRequests {
		if o.clock-request.since > getAnswerTimeout(request.messageType) {
			unanswered[request.messageType]++
			delete(o.openRequests, id)
		}
	}
	for messageType, count := range unanswered {
		incidents = append(incidents, history.Incident{
			Kind: history.UnansweredRequest, Count: count,
			Detail: fmt.Sprintf("%s had no answer within %v", wire.GetTypeName(messageType), getAnswerTimeout(messageType)),
		})
	}
	return incidents
}

func getAnswerTimeout(messageType transport.MessageType) time.Duration {
	if transferTypes[wire.GetTypeName(messageType)] {
		return transferTimeout
	}
	return answerTimeout
}

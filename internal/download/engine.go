package download

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// These bound what the engine remembers between fetches.
const (
	maxPathCount        = 1024
	maxRouteSearchCount = 512
	// maxHintCount covers one chunk for each stream of a busy gateway.
	maxHintCount = 4096
)

// action is I/O that the engine asks of its driver.
type action interface{ perform(*Downloader) }

type (
	// sendRequest starts an exchange, whose receive methods take the response.
	sendRequest struct{ exchange *exchange }
	// cancelRequest ends an exchange: at once, or after a dial's timeout if mayLinger is set.
	cancelRequest struct {
		exchange  *exchange
		mayLinger bool
	}
	// findRoute searches for an address or a further relay of a node, for engine.receiveSearchResult. It returns
	// one of fallbackRelays only if it finds no other route.
	findRoute struct {
		id                          identity.NodeID
		knownRelays, fallbackRelays []identity.NodeID
		skippedIDs                  []identity.NodeID
	}
	// connectDirectly tries for a direct session with a relayed node, for engine.receiveSession.
	connectDirectly struct{ contact wire.Contact }
	// confirmAbsence calls Config.ConfirmAbsence, for fetch.receiveAbsence.
	confirmAbsence struct{ fetch *fetch }
	// deliverResult ends a fetch.
	deliverResult struct {
		fetch  *fetch
		result Result
	}
)

// hostState is what the driver measures of the node at each tick.
type hostState struct {
	// roundTrip is the typical RTT to another node.
	roundTrip time.Duration
	// timeoutMargin is positive while answers wait for the process's CPU. dialDelay is the wait of a
	// new dial, and includes it.
	timeoutMargin, dialDelay time.Duration
	arrivals                 arrivals
	// rateLimit and capDebt are the state of the transport.DownloadCap.
	rateLimit int64
	capDebt   time.Duration
}

func (h hostState) isCPUBound() bool { return h.timeoutMargin > 0 }

// engine is the state machine of all of a node's fetches. It has no lock, clock or I/O: the driver
// passes each event and its time to the engine, a fetch or an exchange, and then calls step.
type engine struct {
	network
	controls Controls

	downlink downlink
	// isDownlinkFull says that the last step ended for lack of downlink, not of sources.
	isDownlinkFull bool
	streams        streamQueue
	// overheadBudget is how many bytes may be hedged or relayed.
	overheadBudget float64
	// alwaysOnRate is about the highest rate that always-on holders have recently offered.
	alwaysOnRate float64
	// fetchCount is the sequence number of the latest fetch.
	fetchCount uint64
	// leaders has the fetch that is looking up each key.
	leaders map[chunk.Key]*fetch
	hints   *simplelru.LRU[chunk.Key, hint]
}

func newEngine(self identity.NodeID, directory directory, config Config) *engine {
	return &engine{
		network:        newNetwork(self, directory, config),
		controls:       config.Controls,
		downlink:       newDownlink(),
		overheadBudget: initialOverheadBudget,
		leaders:        make(map[chunk.Key]*fetch),
		hints:          newLRU[chunk.Key, hint](maxHintCount),
	}
}

func (e *engine) isIdle() bool { return len(e.streams.all) == 0 }

// resume must precede the first fetch after idle time.
func (e *engine) resume(now time.Time, host hostState) {
	e.host = host
	e.downlink.resume(now, host.arrivals, host.roundTrip)
	e.downlink.observeCap(now, host.rateLimit, host.capDebt)
}

// addFetch starts a valid request.
func (e *engine) addFetch(now time.Time, request Request) *fetch {
	request.Timeout = cmp.Or(request.Timeout, DefaultTimeout)
	f := newFetch(now, e, request)
	e.fetchCount++
	f.sequence = e.fetchCount
	if e.streams.byID[request.Stream] == nil {
		e.streams.add(&stream{id: request.Stream, startedAt: now})
	}
	e.streams.byID[request.Stream].addFetch(f)
	e.downlink.demandBytes += float64(f.getMissingBytes())
	e.downlink.isSeeking = request.Length > 0 && request.Length < request.Size
	e.downlink.followingBytes = float64(f.stream.followingBytes)
	f.stream.updateDeadlines(now, e.downlink.getRate())
	f.startIfDue(now)
	return f
}

func (e *engine) removeFetch(f *fetch) {
	f.stream.fetches = slices.DeleteFunc(f.stream.fetches, func(other *fetch) bool { return other == f })
	if len(f.stream.fetches) == 0 {
		e.streams.remove(f.stream)
	}
}

func (e *engine) listFetches() (fetches []*fetch) {
	for _, s := range e.streams.all {
		fetches = append(fetches, s.fetches...)
	}
	return fetches
}

// tick applies the passage of time to the fetches whose turn it is.
func (e *engine) tick(now time.Time, host hostState) {
	e.host = host
	e.downlink.selectPath(e.directory.UsesStreams())
	e.downlink.observeArrivals(now, host.arrivals)
	e.downlink.observeCap(now, host.rateLimit, host.capDebt)
	if host.isCPUBound() {
		e.downlink.gain = min(e.downlink.gain, 1) // More outstanding bytes would only wait longer to be read.
	}
	var fetches []*fetch
	for _, s := range e.streams.listDueForTick() {
		s.updateDeadlines(now, e.downlink.getRate())
		s.updateForecast(now)
		fetches = append(fetches, s.fetches...)
	}
	for _, f := range fetches {
		if f.phase != phaseDone {
			f.tick(now)
		}
	}
}

// step fills the downlink, and returns the actions since the last step. They are valid until the next event.
func (e *engine) step(now time.Time) []action {
	e.assignRanges(now)
	actions := e.actions
	e.actions = e.actions[:0]
	return actions
}

package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
)

// exitTimeout bounds the wait for canceled jobs to report.
const exitTimeout = 3 * time.Second

type worker struct {
	init      Init
	shared    *Shared // nil in a process of its own
	network   *identity.Network
	publisher *identity.Publisher
	controls  node.Controls
	links     *netem.Network
	logger    *slog.Logger
	// ctx ends when the worker is about to exit.
	ctx                         context.Context
	jobs                        sync.WaitGroup
	deliveredBytes, hedgedBytes atomic.Int64
	profilePrefix               string

	outputMutex sync.Mutex
	output      *json.Encoder

	mutex   sync.Mutex // guards the fields below
	members map[int]*member
	// retired holds the counters of closed members, and reported the totals of the latest sample.
	retired, reported history.Counters
	reportedLateness  netem.Histogram
	hasStorageNode    bool
}

// Run follows the commands of input until it ends. It does not close its nodes unless told to, so
// the process must exit afterwards.
func Run(input io.Reader, output, logOutput io.Writer) error {
	return run(nil, input, output, logOutput)
}

func run(shared *Shared, input io.Reader, output, logOutput io.Writer) error {
	decoder := json.NewDecoder(input)
	var first Command
	if err := decoder.Decode(&first); err != nil || first.Init == nil {
		return errors.Join(errors.New("the first command must be init; lumen-lab run starts workers itself"), err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	w, err := newWorker(ctx, *first.Init, shared, output, logOutput)
	if err == nil && shared != nil {
		defer w.release()
	}
	defer cancel()
	if err != nil {
		return err
	}
	go w.sendSamples()
	for {
		var command Command
		if err := decoder.Decode(&command); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("read command: %w", err)
		}
		if err := w.handleCommand(command); err != nil {
			return err
		}
		if command.Stop || command.Exit {
			break
		}
	}
	cancel()
	return w.finish()
}

func newWorker(ctx context.Context, init Init, shared *Shared, output, logOutput io.Writer) (*worker, error) {
	if init.ProtocolVersion != ProtocolVersion || len(init.Machines.Addresses) == 0 {
		return nil, fmt.Errorf("the runner has protocol version %d and %d machines, expected version %d and a machine",
			init.ProtocolVersion, len(init.Machines.Addresses), ProtocolVersion)
	}
	w := &worker{
		init: init, shared: shared, ctx: ctx, output: json.NewEncoder(output), members: map[int]*member{},
		retired: history.Counters{}, reported: history.Counters{},
		logger: slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: init.LogLevel})),
	}
	if init.IsPinned {
		if err := pinProcess(init.Process / len(init.Machines.Addresses)); err != nil {
			return nil, fmt.Errorf("pin the process to a core: %w", err)
		}
	}
	// Not strict: the runner has checked the controls, and this binary may be older.
	if len(init.Controls) > 0 {
		if err := json.Unmarshal(init.Controls, &w.controls); err != nil {
			return nil, fmt.Errorf("controls: %w", err)
		}
	}
	network, root := trace.DeriveNetwork(init.Seed)
	for _, peer := range init.Bootstrap {
		network.Bootstrap = append(network.Bootstrap, identity.BootstrapPeer{
			Key: trace.DeriveNodeKey(init.Seed, peer.Node).Public(), Address: netip.AddrPortFrom(peer.Address, netem.DefaultPort).String(),
		})
	}
	w.network = network
	var err error
	if w.publisher, err = identity.IssuePublisher(network, root, "testbed"); err != nil {
		return nil, err
	}
	var fabric *netem.Fabric
	if shared != nil {
		fabric = &shared.Fabric
	}
	w.links, err = openLinks(init, fabric)
	return w, err
}

// CheckHeader reports a control or an injected violation that this binary does not know.
func CheckHeader(header trace.Header) error {
	if len(header.Controls) > 0 {
		if err := trace.DecodeStrict(header.Controls, &node.Controls{}); err != nil {
			return fmt.Errorf("controls: %w", err)
		}
	}
	return checkInjection(header.Injection)
}

func (w *worker) handleCommand(command Command) error {
	switch {
	case command.Start != nil:
		startTime := time.Now()
		started, err := w.startMember(*command.Start)
		if err != nil {
			return err
		}
		go w.reportJoin(started, startTime)
	case command.Configure != nil:
		if configured := w.findMember(command.Configure.Node); configured != nil {
			return configured.setConditions(*command.Configure)
		}
	case command.Job != nil:
		w.startJob(*command.Job)
	case command.Preload != nil:
		w.jobs.Go(func() { w.preloadFiles(command.Preload) })
	case command.Drain:
		go w.drainMembers()
	case command.Profile != "":
		return w.startProfile(command.Profile)
	case command.Stop:
		for _, stopped := range w.listMembers() {
			w.closeMember(stopped)
		}
	}
	return nil
}

func (w *worker) send(event Event) {
	w.outputMutex.Lock()
	defer w.outputMutex.Unlock()
	_ = w.output.Encode(event) // It fails only when the runner is gone, and then the input ends too.
}

func (w *worker) sendNodeError(id int, err error) {
	w.send(Event{Incident: &history.Incident{Kind: history.NodeError, Node: id, Count: 1, Detail: err.Error()}})
}

func (w *worker) drainMembers() {
	for _, drained := range w.listMembers() {
		if err := drained.node.Drain(w.ctx, 0); err != nil {
			if w.ctx.Err() == nil {
				w.sendNodeError(drained.spec.ID, fmt.Errorf("drain: %w", err))
			}
			return
		}
	}
	w.send(Event{Drained: true})
}

func (w *worker) finish() error {
	finished := make(chan struct{})
	go func() {
		w.jobs.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(exitTimeout):
	}
	w.sendSample(0)
	return w.stopProfile()
}

package records

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// statusTimeout is added to 4 round trips, which cover a handshake and a loss.
	statusTimeout = 1500 * time.Millisecond
	// backgroundRate is the mean traffic of each periodic task while it changes nothing, in bytes per second.
	backgroundRate = 200
	// callOverhead is about the size of the packet headers and acknowledgements of one call.
	callOverhead = 300
)

func (s *Service) handleNeighbor(request *rpc.Request, message *wire.Neighbor) {
	if message.HandoverSequence != nil {
		s.Endpoint.Table.SetHandoverSequence(request.Caller.ID, *message.HandoverSequence)
	}
	if !s.isReachable() {
		request.Reply(&wire.Neighbor{})
		return
	}
	isEmpty := s.Table.IsLoaded() && s.Table.CountRecords() == 0
	table := s.Table.GetStatus()
	status := &wire.NeighborStatus{
		Active: s.GetCopiedRegion(), Leaving: s.isLeaving.Load(), Empty: isEmpty, Full: table.IsFull, Format: wire.RecordFormat,
		GapSpan: s.getGapSpan(), ReportsGaps: true,
	}
	if message.ListAbsent {
		status.Absent = s.listAbsentHolders(false).ListTags()
	}
	request.Reply(&wire.Neighbor{Status: status})
}

// neighbor is another node's table, and its status.
type neighbor struct {
	reconcile.Peer
	wire.NeighborStatus
}

// getCompleteRegion returns the keys for which the table should have every record.
func (n *neighbor) getCompleteRegion() keyspace.Set {
	if n.Full {
		return nil
	}
	return n.Active.Subtract(n.GapSpan)
}

// trafficMeter is a reconcile.Caller that counts the bytes of one task.
type trafficMeter struct {
	endpoint                   *rpc.Endpoint
	byteCount, changedKeyCount atomic.Int64
}

// CallWithBody implements reconcile.Caller.
func (m *trafficMeter) CallWithBody(
	ctx context.Context, target wire.Contact, message transport.Message, reply wire.Message, maxResponseBody int,
) (transport.Response, error) {
	response, err := m.endpoint.CallWithBody(ctx, target, message, reply, maxResponseBody)
	m.byteCount.Add(int64(callOverhead + len(message.Header) + len(message.Body) + len(response.Header) + len(response.Body)))
	if len(response.Body) > transport.SegmentSize {
		// A longer wait would pass for a peer that makes no progress.
		m.endpoint.Transport.DownloadCap.WaitAtMost(ctx, progressTimeout/2)
	}
	return response, err
}

// logTask logs the cost of a task that began at startTime, with previousCount records in the table.
func (s *Service) logTask(name string, meter *trafficMeter, startTime time.Time, previousCount int) {
	s.Logger.Debug("provider records maintained", "task", name, "bytes", meter.byteCount.Load(), "changed_keys", meter.changedKeyCount.Load(),
		"table_growth", s.Table.CountRecords()-previousCount, "peers", s.Endpoint.Table.CountLive(), "duration", time.Since(startTime))
}

// getRepeatDelay returns how long to wait before repeating a task, so that it stays within backgroundRate.
// Differences that last, as with a full table, therefore cost time and not traffic.
func (s *Service) getRepeatDelay(meter *trafficMeter, minDelay time.Duration) time.Duration {
	// The traffic for a key that has been changed will not recur.
	const bytesPerChange = 2 << 10
	delay := time.Duration((meter.byteCount.Load()-meter.changedKeyCount.Load()*bytesPerChange)/backgroundRate) * time.Second
	return s.addJitter(min(max(delay, minDelay), s.AuditInterval))
}

// fetchStatus returns nil if the node does not answer, or keeps no records.
func (m *trafficMeter) fetchStatus(ctx context.Context, contact wire.Contact, request *wire.Neighbor) *neighbor {
	load := m.endpoint.Transport.GetLoad()
	timeout := statusTimeout + 4*m.endpoint.Table.EstimateRoundTrip(contact.ID)
	timeout += load.DialDelay + load.AnswerDelay + m.endpoint.GetTimeoutMargin()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var answer wire.Neighbor
	_, err := m.CallWithBody(ctx, contact, wire.Encode(request), &answer, 0)
	if err != nil || answer.Status == nil {
		return nil
	}
	return &neighbor{Peer: reconcile.Peer{Caller: m, Contact: contact}, NeighborStatus: *answer.Status}
}

func (s *Service) listClosest(target identity.NodeID, count int) []wire.Contact {
	return s.Endpoint.Table.FindClosest(routing.Query{Target: target, Count: count})
}

// listNeighbors returns the live nodes that can share keys with this one, and some more.
func (s *Service) listNeighbors() []wire.Contact {
	return s.listClosest(s.Endpoint.Self.ID, 5*routing.NeighborhoodSize)
}

// computeRegion returns the keys for which the node id is among the width closest of nodes and itself.
func computeRegion(id identity.NodeID, nodes []wire.Contact, width int) keyspace.Set {
	positions := make([]uint64, len(nodes))
	for index, contact := range nodes {
		positions[index] = keyspace.GetPosition(contact.ID)
	}
	return keyspace.ComputeRegion(keyspace.GetPosition(id), positions, width)
}

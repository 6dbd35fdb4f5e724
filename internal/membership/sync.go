package membership

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A reachable node pulls changes from partnerCount random peers, so that a change reaches 12,000
	// nodes in about 13 hops. The others pass nothing on, and need only one partner.
	partnerCount = 2
	// A request names the records of the last knownAge, up to maxKnownCount, because the other
	// partner has often sent them already.
	knownAge, maxKnownCount = 10 * time.Second, 256
	syncInterval            = 3 * time.Second
	// Nobody pulls from a client, so its delay affects only itself.
	clientSyncInterval = 10 * time.Second
	// A partner is replaced after minPartnerLifetime at first, and less often as the table settles.
	minPartnerLifetime, maxPartnerLifetime = 4 * time.Second, 10 * time.Minute
	// partnerOverlap is how far a new partner goes back, to cover changes that it had before the old
	// partner did.
	partnerOverlap = 45 * time.Second
	// maxCatchUp is the longest gap that is closed by changes and not by a whole table.
	maxCatchUp = routing.MaxChangeAge - partnerOverlap
	// minBulkInterval limits how often a table that lacks nodes is fetched whole.
	minBulkInterval = 20 * time.Second
	syncTimeout     = time.Minute
	// maxSyncBytes bounds the answers in memory: a few whole tables, or many sets of changes.
	maxSyncBytes = 2 * transport.MaxBodySize
	// snapshotEntryCost is the memory that one node takes while a snapshot is built.
	snapshotEntryCost = 200
	// snapshotPartLength nodes have about 750 kB, which pass 128 kbit/s within syncTimeout. A released build gets one answer,
	// and keeps at most releasedTableLength.
	snapshotPartLength, releasedTableLength = 16 << 10, 24_000
)

var errBulkNotDue = errors.New("a whole table was fetched recently")

// tableSync keeps the wide routing table of protocol version 3.
type tableSync struct {
	service *Service
	gate    *rpc.Gate
	// Cursors are nanoseconds since startTime, plus a random base so that those of an earlier run
	// are out of range.
	startTime  time.Time
	cursorBase uint64
	nextBulkAt atomic.Int64 // Nanoseconds since startTime.
	role       syncRole
}

func newTableSync(service *Service) *tableSync {
	s := &tableSync{
		service: service, gate: rpc.NewGate(maxSyncBytes, transport.MaxBodySize),
		startTime: time.Now(), cursorBase: service.Random.Uint64()>>1 + 1,
	}
	if service.isStorageNode() {
		rpc.Handle(service.Endpoint, s.handleSyncTable)
	}
	return s
}

func (s *tableSync) handleSyncTable(request *rpc.Request, message *wire.SyncTable) {
	now, table := time.Now(), s.service.Endpoint.Table
	var since time.Time
	if offset := message.Cursor - s.cursorBase; message.Cursor != 0 && offset <= uint64(now.Sub(s.startTime)) {
		since = s.startTime.Add(time.Duration(offset) - 1)
	} else if message.Cursor != 0 {
		request.Reply(&wire.Reject{Reason: wire.ReasonInvalid, Detail: "unknown cursor"})
		return
	} else if message.MaxAgeMs != 0 {
		since = now.Add(-time.Duration(message.MaxAgeMs) * time.Millisecond)
	}
	liveCount, cost := table.CountLive(), transport.SegmentSize
	if since.IsZero() || now.Sub(since) > routing.MaxChangeAge {
		since, cost = time.Time{}, min(max(snapshotEntryCost*liveCount, cost), transport.MaxBodySize)
	} else if s.isLeaf() {
		request.Reply(wire.NewBusy(maxPartnerLifetime))
		return
	}
	release := s.gate.Acquire(request.Caller.ID, cost)
	if release == nil {
		request.Reply(wire.NewBusy(syncInterval))
		return
	}
	request.Go(func() {
		changes, next := s.listRequested(message, since, rpc.GetRecord(request.Session))
		body := changes.EncodeBody()
		// The size of the changes is known only now, and can be that of the whole table.
		if len(body) > cost {
			release()
			if release = s.gate.Acquire(request.Caller.ID, min(len(body), transport.MaxBodySize)); release == nil {
				request.Reply(wire.NewBusy(syncInterval))
				return
			}
		}
		header := &wire.Table{Cursor: s.cursorBase + uint64(now.Sub(s.startTime)), LiveCount: uint32(liveCount), Next: next}
		answer := wire.EncodeWithBody(header, body, transport.ClassMaintenance)
		answer.Release = release
		request.Send(answer)
	})
}

// listRequested returns the changes after since or, if that is zero, a snapshot and the position of its next part.
func (s *tableSync) listRequested(message *wire.SyncTable, since time.Time, caller identity.Record) (changes wire.TableChanges, next uint64) {
	table := s.service.Endpoint.Table
	// A storage node passes alternate addresses on. A client needs them only without IPv4.
	includesAlternates := caller.Weight > 0 || caller.Families == identity.FamilyIPv6
	switch {
	case since.IsZero() && message.First != nil:
		changes.Snapshot, next = table.GetSnapshot(*message.First, snapshotPartLength, includesAlternates)
	case since.IsZero():
		changes.Snapshot, _ = table.GetSnapshot(0, releasedTableLength, includesAlternates)
	case message.IsCompact:
		changes = table.ListCompactChanges(since, includesAlternates)
	default:
		changes = table.ListChanges(since)
	}
	changes.Records = omitKnown(changes.Records, message.Known)
	return changes, next
}

func omitKnown(records []identity.SignedRecord, tags []byte) []identity.SignedRecord {
	isKnown := make(map[wire.RecordTag]bool)
	for ; len(tags) >= wire.RecordTagSize; tags = tags[wire.RecordTagSize:] {
		isKnown[wire.RecordTag(tags)] = true
	}
	return slices.DeleteFunc(records, func(signed identity.SignedRecord) bool { return isKnown[wire.GetRecordTag(signed)] })
}

// listKnown returns the tags of the records that have arrived in the last maxAge.
func (s *tableSync) listKnown(maxAge time.Duration) (tags []byte) {
	records := s.service.Endpoint.Table.ListChanges(time.Now().Add(-maxAge)).Records
	for _, signed := range records[:min(len(records), maxKnownCount)] {
		tag := wire.GetRecordTag(signed)
		tags = append(tags, tag[:]...)
	}
	return tags
}

func (s *tableSync) mayBePulledFrom() bool {
	return s.service.isStorageNode() && s.service.hasAddress() && !s.isLeaf()
}

// isLeaf reports whether the node leaves the passing on of changes to distributors.
func (s *tableSync) isLeaf() bool {
	if !s.role.hasDistributors.Load() {
		return false
	}
	record, _ := s.service.Endpoint.Self.GetRecord()
	return !record.Address.IsValid() || !isDistributor(wire.NewContact(record))
}

// countPartners returns how many partners the node needs now.
func (s *tableSync) countPartners() int {
	if s.mayBePulledFrom() {
		return partnerCount
	}
	return 1
}

// run follows one partner after another until ctx ends, whenever the node needs more than
// partnerIndex partners.
func (s *tableSync) run(ctx context.Context, partnerIndex int) {
	table := s.service.Endpoint.Table
	var syncedAt time.Time
	var deficit deficitTimer
	interval := clientSyncInterval
	if s.service.isStorageNode() {
		interval = syncInterval
	}
	for lifetime := minPartnerLifetime; s.service.Endpoint.Throttle.Wait(ctx, s.service.addJitter(300*time.Millisecond)); {
		if partnerIndex >= s.countPartners() {
			syncedAt = time.Now() // The first partner keeps the table up to date.
			rpc.Sleep(ctx, interval)
			continue
		}
		if !table.IsSynced() || time.Since(syncedAt) > maxCatchUp {
			startTime := time.Now()
			if s.fetchWholeTable(ctx) != nil && !table.IsSynced() {
				continue
			}
			// The first part of the table is as old as the fetch.
			syncedAt = time.Now().Add(-min(time.Since(startTime), maxCatchUp/2))
		}
		s.role.updateRole(table)
		partners := table.SampleContacts(1, s.role.isPartner)
		if len(partners) == 0 {
			rpc.Sleep(ctx, syncInterval)
			continue
		}
		maxAge := time.Since(syncedAt) + partnerOverlap
		request := wire.SyncTable{MaxAgeMs: uint32(maxAge.Milliseconds()), Known: s.listKnown(maxAge)}
		for endTime := time.Now().Add(lifetime); time.Now().Before(endTime) && partnerIndex < s.countPartners(); {
			if request.Cursor != 0 && s.countPartners() > 1 {
				request.Known = s.listKnown(knownAge)
			}
			request.IsCompact = s.isLeaf() && s.isCompleteSource(partners[0])
			reply, recordCount, err := s.pull(ctx, partners[0], request)
			if err != nil {
				break
			}
			// A new partner would send the records again, since a request cannot name them all.
			if recordCount > maxKnownCount/2 && time.Until(endTime) < 2*partnerOverlap {
				endTime = time.Now().Add(2 * partnerOverlap)
			}
			syncedAt, request = time.Now(), wire.SyncTable{Cursor: reply.Cursor}
			if deficit.isPersistent(table.CountLive(), int(reply.LiveCount), syncedAt) {
				_ = s.fetchWholeTable(ctx) // The next round tries again.
			}
			s.service.Endpoint.Throttle.Wait(ctx, interval)
		}
		lifetime = min(2*lifetime, maxPartnerLifetime)
	}
}

// deficitTimer tells a table that lacks nodes from one that is only ahead of, or behind, its
// partner's. After a mass failure or join, all nodes would otherwise fetch whole tables at once.
type deficitTimer struct{ startTime time.Time }

func (t *deficitTimer) isPersistent(liveCount, partnerLiveCount int, now time.Time) bool {
	if partnerLiveCount <= liveCount+liveCount/20+5 {
		t.startTime = time.Time{}
		return false
	}
	if t.startTime.IsZero() {
		t.startTime = now
	}
	return partnerLiveCount > 2*liveCount || now.Sub(t.startTime) > partnerOverlap
}

func isWidePeer(peer routing.Peer) bool { return peer.IsLive() && peer.Version >= 3 }

// needsCarriers reports whether this node dials carriers, or lists contacts to callers that do.
func (s *tableSync) needsCarriers() bool {
	record, _ := s.service.Endpoint.Self.GetRecord()
	return record.Carriers.HasWebRTC() || s.service.Endpoint.UsesCarriers()
}

// isCompleteSource reports whether the snapshots of source have every field that this node needs. a5fea08 clears the
// carriers in contacts, and keeps them only in signed records.
func (s *tableSync) isCompleteSource(source wire.Contact) bool {
	return source.Carriers.HasWebRTC() || !s.needsCarriers()
}

// fetchWholeTable takes the table of an always-on node if there is one, to spare home uplinks. That of an earlier
// release lacks the nodes' spaces.
func (s *tableSync) fetchWholeTable(ctx context.Context) error {
	table := s.service.Endpoint.Table
	isPreferred := func(peer routing.Peer) bool { return isWidePeer(peer) && s.isCompleteSource(peer.Contact) }
	sources := table.SampleContacts(1, func(peer routing.Peer) bool { return isPreferred(peer) && peer.AlwaysOn && peer.Space.IsKnown() })
	if s.needsCarriers() {
		sources = append(sources, table.SampleContacts(1, isPreferred)...)
	}
	sources = append(sources, table.SampleContacts(1, func(peer routing.Peer) bool { return isWidePeer(peer) && peer.AlwaysOn })...)
	sources = append(sources, table.SampleContacts(1, isWidePeer)...)
	now, dueAt := int64(time.Since(s.startTime)), s.nextBulkAt.Load()
	// No other fetch starts while this one runs.
	if len(sources) == 0 || now < dueAt || !s.nextBulkAt.CompareAndSwap(dueAt, math.MaxInt64) {
		return errBulkNotDue
	}
	if err := s.pullParts(ctx, sources[0]); err != nil {
		s.nextBulkAt.Store(int64(time.Since(s.startTime) + syncInterval))
		return err
	}
	s.nextBulkAt.Store(now + int64(minBulkInterval))
	return nil
}

func (s *tableSync) pullParts(ctx context.Context, source wire.Contact) error {
	const maxPartCount = routing.WideBucketWidth/snapshotPartLength + 1
	var first uint64
	for range maxPartCount {
		reply, _, err := s.pull(ctx, source, wire.SyncTable{First: &first})
		if err != nil || reply.Next == 0 {
			return err
		}
		first = reply.Next
	}
	return fmt.Errorf("the table of %s has more than %d parts", source.ID, maxPartCount)
}

func (s *tableSync) pull(ctx context.Context, partner wire.Contact, request wire.SyncTable) (reply wire.Table, recordCount int, err error) {
	endpoint := s.service.Endpoint
	endpoint.Transport.DownloadCap.Wait(ctx, 0)
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	response, err := endpoint.CallWithBody(ctx, partner, wire.Encode(&request), &reply, transport.MaxBodySize)
	if err != nil {
		return reply, 0, err
	}
	var changes wire.TableChanges
	if err := changes.DecodeBody(response.Body); err != nil {
		return reply, 0, err
	}
	isUsable := func(contact wire.Contact) bool {
		return contact.Weight > 0 && rpc.IsDialable(contact.Address, response.Session.Address.Addr())
	}
	if isWholeTable := request.Cursor == 0 && request.MaxAgeMs == 0; isWholeTable && reply.Next == 0 {
		endpoint.Table.MergeSnapshot(changes.Snapshot, isUsable)
	} else {
		endpoint.Table.MergeContacts(changes.Snapshot, isUsable)
	}
	endpoint.Table.MergeRecords(endpoint.Self.Network, changes.Records, s.mayBePulledFrom(), func(record *identity.Record) bool {
		return record.Weight > 0 && rpc.IsRecordDialable(record, response.Session.Address.Addr())
	})
	for _, report := range changes.Unresponsive {
		endpoint.Table.MergeUnresponsive(report)
	}
	return reply, len(changes.Records), nil
}

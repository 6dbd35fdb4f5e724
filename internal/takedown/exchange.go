package takedown

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxListedCount is the number of own IDs up to which a range is compared by its IDs, and not by its branches.
	maxListedCount = 256
	// maxPushCount statements exceed MaxWholeSize. A peer that lacks so much pulls it from one node, and is sent none.
	maxPushCount = MaxWholeSize / 256
	// minCallProgress is how many bytes a call must receive in each exchangeTimeout to continue.
	minCallProgress = 32 << 10
)

var (
	errExchangeIncomplete = errors.New("the peer has further statements")
	errInvalidAnswer      = errors.New("the peer's answer does not match the request")
)

// exchange reconciles a part of a set with one peer: it pulls what the set lacks, and then pushes what the peer lacks.
type exchange struct {
	service *Service
	peer    wire.Contact
	// local has the set, to which merge adds statements.
	local *storage
	merge func([]Signed) error
	// No call begins after deadline. A later exchange goes on from what this one has merged.
	deadline time.Time
	// isWhole means that the peer runs a5fea08, which has no TAKEDOWN_QUERY.
	isWhole bool
	// absent has IDs that the peer lacks.
	absent []Hash
	// needsConfirmation makes the exchange push absent even if isPeerPulling, which is from the peer's last answer.
	needsConfirmation, isPeerPulling bool
}

func (s *Service) newExchange(peer wire.Contact, local *storage, merge func([]Signed) error) *exchange {
	return &exchange{service: s, peer: peer, local: local, merge: merge, deadline: time.Now().Add(exchangeTimeout)}
}

// exchangeStatements reconciles the node's whole set with that of peer, but pushes no backlog to a peer that is pulling.
func (s *Service) exchangeStatements(ctx context.Context, peer wire.Contact) (hasPeerAll bool, err error) {
	return s.reconcileSet(ctx, peer, false)
}

// confirmStatements is exchangeStatements for Publish, which needs peer to save the statements now.
func (s *Service) confirmStatements(ctx context.Context, peer wire.Contact) (hasPeerAll bool, err error) {
	return s.reconcileSet(ctx, peer, true)
}

func (s *Service) reconcileSet(ctx context.Context, peer wire.Contact, needsConfirmation bool) (hasPeerAll bool, err error) {
	x := s.newExchange(peer, s.storage, func(statements []Signed) error {
		err := s.mergeStatements(statements)
		if s.set.getUnsealedSize() > MaxWholeSize/2 {
			s.writer.Flush(ctx) // The disk paces a long transfer.
		}
		return err
	})
	x.needsConfirmation = needsConfirmation
	err = x.pullRange(ctx, selector{})
	if errors.Is(err, transport.ErrUnadvertised) && s.getSummary().size <= MaxWholeSize {
		x.isWhole = true
		err = x.pullSelection(ctx, selector{})
	}
	if err != nil {
		return false, err
	}
	s.peerDigests.recordMerge(peer.ID, s.getSummary().digest)
	s.markSyncedUnlessBehind()
	return x.pushAbsent(ctx)
}

// pullRange descends into the branches whose digests differ.
func (x *exchange) pullRange(ctx context.Context, selected selector) error {
	idCount, digests := x.local.set.summarizeRange(selected)
	if idCount <= maxListedCount || selected.Depth == maxDepth {
		return x.pullSelection(ctx, selected)
	}
	answer, err := x.call(ctx, bundle{Selector: selected})
	if err != nil {
		return err
	}
	if len(answer.BranchDigests) != branchCount {
		return errInvalidAnswer
	}
	for index, peerDigest := range answer.BranchDigests {
		switch branch := selected.getBranch(index); {
		case peerDigest == digests[index]:
		case peerDigest != 0:
			if err := x.pullRange(ctx, branch); err != nil {
				return err
			}
		case len(x.absent) <= maxPushCount:
			x.absent = append(x.absent, x.local.set.listIDs(branch)...)
		}
	}
	return nil
}

// pullSelection lists the selected IDs to the peer.
func (x *exchange) pullSelection(ctx context.Context, selected selector) error {
	known := x.local.set.listIDs(selected)
	last, err := x.pullPages(ctx, bundle{Selector: selected, Known: known})
	if err == nil && len(x.absent) <= maxPushCount {
		x.absent = append(x.absent, x.listAbsent(known, last)...)
	}
	return err
}

// pullPages merges the pages of the answer to request, and returns the last one.
func (x *exchange) pullPages(ctx context.Context, request bundle) (bundle, error) {
	request.PageSize = pageSize
	for {
		answer, err := x.call(ctx, request)
		if err != nil || !answer.HasMore {
			return answer, err
		}
		if len(answer.Statements) == 0 {
			return bundle{}, errInvalidAnswer
		}
		if x.isWhole {
			request.Known = slices.Clone(request.Known)
			for _, signed := range answer.Statements {
				request.Known = append(request.Known, signed.getID())
			}
			slices.SortFunc(request.Known, compareHashes)
		} else {
			request.After = new(answer.Statements[len(answer.Statements)-1].getID())
		}
		x.service.cappedCount.Add(1)
		x.service.Endpoint.Transport.DownloadCap.Wait(ctx, 0)
		x.service.cappedCount.Add(-1)
	}
}

// listAbsent returns those of ids, which the request has listed as Known, that the sender of answer has not saved.
func (x *exchange) listAbsent(ids []Hash, answer bundle) []Hash {
	return slices.DeleteFunc(slices.Clone(ids), func(id Hash) bool {
		if x.isWhole {
			_, isSaved := slices.BinarySearchFunc(answer.Known, id, compareHashes)
			return isSaved
		}
		_, isAbsent := slices.BinarySearchFunc(answer.Absent, id, compareHashes)
		return !isAbsent
	})
}

// pushAbsent ends at the first page of which the peer saves nothing, or when more than a page remains for a peer that is pulling.
func (x *exchange) pushAbsent(ctx context.Context) (hasPeerAll bool, _ error) {
	absentSize := 0
	for _, id := range x.absent {
		r, _ := x.local.set.findRecord(id)
		absentSize += int(r.size)
	}
	if absentSize > MaxWholeSize {
		return false, nil
	}
	for hasPeerAll = true; len(x.absent) > 0; {
		pushed := x.takeAbsentPage()
		if len(x.absent) > 0 && x.isPeerPulling && !x.needsConfirmation {
			return false, nil
		}
		statements, err := pushed.readStatements(x.local)
		if err != nil {
			return false, err
		}
		request := bundle{Statements: statements, Known: slices.SortedFunc(slices.Values(pushed.ids), compareHashes)}
		if x.isWhole {
			request.Known = x.local.set.listIDs(selector{})
			request.PageSize = pageSize
		}
		answer, err := x.call(ctx, request)
		if err != nil {
			return false, err
		}
		unsavedCount := len(x.listAbsent(pushed.ids, answer))
		if unsavedCount > 0 && unsavedCount == len(pushed.ids) {
			return false, nil
		}
		hasPeerAll = hasPeerAll && unsavedCount == 0
	}
	return hasPeerAll, nil
}

func (x *exchange) takeAbsentPage() page {
	taken := page{sizeLimit: pageSize}
	for ; len(x.absent) > 0; x.absent = x.absent[1:] {
		if r, isFound := x.local.set.findRecord(x.absent[0]); isFound && !taken.addRecord(r) {
			break
		}
	}
	return taken
}

// call merges the statements of the answer. It fails if one does not fit, since the set then lacks it.
func (x *exchange) call(ctx context.Context, request bundle) (bundle, error) {
	if time.Now().After(x.deadline) {
		return bundle{}, errExchangeIncomplete
	}
	var header wire.Message = &wire.TakedownQuery{}
	if x.isWhole {
		header = &wire.Takedowns{}
	}
	answer, err := x.service.callPeer(ctx, x.peer, header, request)
	if err != nil {
		return bundle{}, err
	}
	x.isPeerPulling = answer.IsPulling
	return answer, ignoreRevoked(x.merge(answer.Statements))
}

// callPeer returns peer's answer to request. One call at a time may outlast exchangeTimeout while it makes
// progress, because a single statement can take longer on a slow link.
func (s *Service) callPeer(ctx context.Context, peer wire.Contact, header wire.Message, request bundle) (bundle, error) {
	var receivedBytes atomic.Int64
	var answer []byte
	done := make(chan error, 1)
	exchange := s.Endpoint.Start(peer, transport.Call{
		Message: request.encodeMessage(header), MaxResponseBody: maxBundleSize,
		OnProgress: func(count int) {
			receivedBytes.Store(int64(count))
			if count > transport.SegmentSize { // A peer that repeats short answers makes no progress.
				s.progressTime.Store(new(time.Now()))
			}
		},
		OnDone: func(response transport.Response, err error) {
			answer = response.Body
			done <- rpc.Decode(response, err, header)
		},
	})
	defer context.AfterFunc(ctx, exchange.Cancel)()
	isExtended := false
	for {
		requiredBytes := receivedBytes.Load() + minCallProgress
		select {
		case err := <-done:
			if isExtended {
				s.hasExtendedCall.Store(false)
			}
			if err != nil {
				return bundle{}, err
			}
			return decodeBundle(answer)
		case <-time.After(exchangeTimeout):
		}
		isExtended = isExtended || s.hasExtendedCall.CompareAndSwap(false, true)
		if !isExtended || receivedBytes.Load() < requiredBytes {
			exchange.Cancel()
		}
	}
}

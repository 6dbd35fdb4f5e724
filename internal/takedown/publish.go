package takedown

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ErrUnconfirmed means that too few nodes answered Publish. The statements may still spread.
var ErrUnconfirmed = errors.New("too few nodes confirmed the takedowns, which may be in force on this side of a partition alone")

// errUpgradeRequired is ErrTooLarge in a network whose nodes could not copy a larger set.
var errUpgradeRequired = fmt.Errorf("while most nodes run a release that keeps only %d bytes of takedowns, upgrade them first: %w", maxSmallSize, ErrTooLarge)

// exchangeFunc is exchangeStatements, or the same for a part of the set.
type exchangeFunc func(context.Context, wire.Contact) (hasPeerAll bool, err error)

// Publish gives statements of subject, which may be none, to this node's neighbors, the voters, and the bootstrap peers, which
// new readers ask. Once most neighbors and voters have saved them, it returns the takedowns of subject that are in force.
func (s *Service) Publish(ctx context.Context, subject Hash, statements ...Signed) (Active, error) {
	recipients, err := s.FindRecipients(ctx)
	var pongs []peerPong
	if err == nil {
		pongs, err = s.collectPongs(ctx, recipients.Targets)
	}
	if err != nil {
		return Active{}, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	// A revoked moderator learns of that here. Nodes would only leave its statement out.
	for _, pong := range pongs {
		if s.MergeRevocations(ctx, pong.peer) {
			break
		}
	}
	setSize := max(s.getSummary().size, int(min(s.peerSizes.getMedian(), MaxSetSize)))
	if err := s.checkNetworkSpace(statements, setSize, pongs); err != nil {
		return Active{}, err
	}
	if !s.usesLookups() {
		if err := s.mergeStatements(statements); err != nil {
			return Active{}, err
		}
	}
	local, exchangeWith := s.storage, exchangeFunc(s.confirmStatements)
	if setSize > MaxWholeSize || s.usesLookups() {
		defer s.lookups.forgetAll()
		if local, exchangeWith, err = s.prepareSubjectExchange(subject, statements); err != nil {
			return Active{}, err
		}
	}
	if len(statements) > 0 {
		recipients = recipients.IncludeVoters()
	}
	if err := s.confirmWith(ctx, recipients, exchangeWith); err != nil {
		return Active{}, err
	}
	active, err := local.findActive(subject)
	active.SetSize = max(active.SetSize, setSize)
	return active, err
}

// checkNetworkSpace takes the size of the network's set, and the pongs of the recipients.
func (s *Service) checkNetworkSpace(statements []Signed, setSize int, pongs []peerPong) error {
	added := slices.DeleteFunc(slices.Clone(statements), func(signed Signed) bool {
		_, isKnown := s.set.findNumber(signed.getID())
		return isKnown
	})
	if err := checkSpace(added, setSize, MaxTakedownsSize); err != nil {
		return err
	}
	upgraded := slices.DeleteFunc(slices.Clone(pongs), func(pong peerPong) bool { return pong.TakedownSize == nil })
	if 2*len(upgraded) <= len(pongs) && checkSpace(added, setSize, maxSmallSize) != nil {
		return errUpgradeRequired
	}
	return nil
}

// prepareSubjectExchange returns a set in memory that has statements, and the exchange of all that have their subject.
func (s *Service) prepareSubjectExchange(subject Hash, statements []Signed) (*storage, exchangeFunc, error) {
	local := &storage{set: newSet(MaxSetSize, s.Authorizer.GetRevocationSet())}
	merge := func(received []Signed) error { return local.set.merge(received, s.certificates) }
	return local, func(ctx context.Context, peer wire.Contact) (bool, error) {
		x := s.newExchange(peer, local, merge)
		x.needsConfirmation = true
		if err := x.pullSelection(ctx, selector{Subject: &subject}); err != nil {
			return false, err
		}
		return x.pushAbsent(ctx)
	}, merge(statements)
}

func (s *Service) confirmWith(ctx context.Context, recipients lookup.Recipients, exchangeWith exchangeFunc) error {
	var bootstrap sync.WaitGroup
	defer bootstrap.Wait()
	bootstrapCtx, cancel := context.WithCancel(ctx)
	startTime := time.Now()
	defer func() { time.AfterFunc(getStragglerTimeout(startTime), cancel) }()
	bootstrap.Go(func() { exchangeWithAll(bootstrapCtx, s.listOtherBootstrapPeers(recipients.Targets), 0, exchangeWith) })
	excludedCount, confirmedCount := exchangeWithAll(ctx, recipients.Targets, recipients.MarginCount, exchangeWith)
	if confirmedCount < recipients.CountRequired(excludedCount) {
		return fmt.Errorf("%w: %d of %d, and %d more cannot keep them", ErrUnconfirmed, confirmedCount, recipients.ExpectedCount-excludedCount, excludedCount)
	}
	return nil
}

func (s *Service) listOtherBootstrapPeers(excluded []wire.Contact) []wire.Contact {
	return slices.DeleteFunc(s.Finder.SampleBootstrapPeers(routing.NeighborhoodSize), func(peer wire.Contact) bool {
		return slices.ContainsFunc(excluded, func(other wire.Contact) bool { return other.ID == peer.ID })
	})
}

// cannotKeepSet reports whether err is that of a peer whose release or quota excludes it from the exchange.
func cannotKeepSet(err error) bool {
	return errors.Is(err, rpc.ErrOutdated) || errors.Is(err, transport.ErrUnadvertised) || rpc.IsRejected(err, wire.ReasonUnsupported)
}

// exchangeWithAll returns the number of peers that cannot keep the set, and of those that then have all of this node's statements.
func exchangeWithAll(ctx context.Context, peers []wire.Contact, marginCount int, exchangeWith exchangeFunc) (excludedCount, confirmedCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	var excluded, confirmed atomic.Int64
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			hasPeerAll, err := exchangeWith(ctx, peer)
			if cannotKeepSet(err) {
				excluded.Add(1)
			}
			if hasPeerAll {
				confirmed.Add(1)
			}
			// The majority passes the statements on, so the others get only a short time.
			if 2*(confirmed.Load()-int64(marginCount)) > int64(len(peers))-excluded.Load() {
				time.AfterFunc(getStragglerTimeout(startTime), cancel)
			}
		})
	}
	calls.Wait()
	return int(excluded.Load()), int(confirmed.Load())
}

// getStragglerTimeout returns how long to wait for further answers, once a round has its majority.
func getStragglerTimeout(startTime time.Time) time.Duration {
	return pollHedgeDelay + time.Since(startTime)
}

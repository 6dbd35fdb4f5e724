package takedown

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ErrUnconfirmed means that too few nodes answered Publish. The statements may still spread.
var ErrUnconfirmed = errors.New("too few nodes confirmed the takedowns")

// Publish adds statements, and exchanges all that this node has with its neighbors and the bootstrap
// peers, which new readers ask. It returns nil once most neighbors that keep takedowns have saved them.
func (s *Service) Publish(ctx context.Context, statements ...Signed) error {
	recipients, err := s.FindRecipients(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	// A revoked moderator learns of that here. Nodes would only leave its statement out.
	for _, peer := range recipients.Responsive {
		if s.MergeRevocations(ctx, peer) {
			break
		}
	}
	if err := s.getSet().checkSpace(statements); err != nil {
		return err
	}
	if err := s.mergeStatements(statements); err != nil {
		return err
	}
	var bootstrap sync.WaitGroup
	defer bootstrap.Wait()
	bootstrapCtx, cancel := context.WithCancel(ctx)
	startTime := time.Now()
	defer func() { time.AfterFunc(getStragglerTimeout(startTime), cancel) }()
	bootstrap.Go(func() { s.exchangeWithAll(bootstrapCtx, s.listOtherBootstrapPeers(recipients.Responsive)) })
	capableCount, confirmedCount := s.exchangeWithAll(ctx, recipients.Responsive)
	legacyCount := len(recipients.Responsive) - capableCount
	if expectedCount := recipients.ExpectedCount - legacyCount; 2*confirmedCount <= expectedCount {
		return fmt.Errorf("%w: %d of %d, and %d more run a release without takedowns", ErrUnconfirmed, confirmedCount, expectedCount, legacyCount)
	}
	return nil
}

func (s *Service) listOtherBootstrapPeers(excluded []wire.Contact) []wire.Contact {
	return slices.DeleteFunc(s.Finder.SampleBootstrapPeers(routing.NeighborhoodSize), func(peer wire.Contact) bool {
		return slices.ContainsFunc(excluded, func(other wire.Contact) bool { return other.ID == peer.ID })
	})
}

// exchangeWithAll returns the number of peers that keep takedowns, and of those that then have all of this node's.
func (s *Service) exchangeWithAll(ctx context.Context, peers []wire.Contact) (capableCount, confirmedCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	var legacy, confirmed atomic.Int64
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			hasPeerAll, err := s.exchangeStatements(ctx, peer)
			if errors.Is(err, transport.ErrUnadvertised) {
				legacy.Add(1)
			}
			if hasPeerAll {
				confirmed.Add(1)
			}
			// The majority passes the statements on, so the others get only a short time.
			if 2*confirmed.Load() > int64(len(peers))-legacy.Load() {
				time.AfterFunc(getStragglerTimeout(startTime), cancel)
			}
		})
	}
	calls.Wait()
	return len(peers) - int(legacy.Load()), int(confirmed.Load())
}

// getStragglerTimeout returns how long to wait for further answers, once a round has its majority.
func getStragglerTimeout(startTime time.Time) time.Duration {
	return pollHedgeDelay + time.Since(startTime)
}

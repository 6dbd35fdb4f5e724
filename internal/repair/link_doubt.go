package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
)

const (
	// absenceTTL is how long a check reuses the confirmed failure of a holder, and maxAbsenceCount bounds those.
	absenceTTL      = time.Minute
	maxAbsenceCount = 4096
)

// surveyChunk starts from the provider records of key. An outage of this node's own link looks like a failure of
// holders, so at fullDepth such a failure counts only if it repeats between two lookups that succeed.
func (s *surveyor) surveyChunk(ctx context.Context, key chunk.Key, depth surveyDepth) (*survey, error) {
	first, err := s.surveyOnce(ctx, key, depth)
	if err != nil {
		return nil, err
	}
	isInDoubt := depth == fullDepth && (len(first.holders) == 0 || slices.ContainsFunc(first.holders, isUnconfirmedFailure))
	if isInDoubt || (len(first.holders) > 0 && len(first.listContacts(Unreachable)) == len(first.holders)) {
		err = s.locator.checkOwnLink(ctx, key)
	}
	if err != nil || !isInDoubt {
		return first, err
	}
	repeated, err := s.surveyOnce(ctx, key, depth)
	if err != nil || !slices.ContainsFunc(repeated.holders, isUnconfirmedFailure) {
		return repeated, err
	}
	if err := s.locator.checkOwnLink(ctx, key); err != nil {
		return nil, err
	}
	for index, holder := range repeated.holders {
		switch firstIndex := first.findHolder(holder.contact.Key); {
		case !isUnconfirmedFailure(holder) || firstIndex < 0:
		case first.holders[firstIndex].status == Unreachable:
			s.absences.Add(holder.contact.ID, time.Now())
		default: // Another outage may have begun during the repetition.
			repeated.holders[index] = first.holders[firstIndex]
		}
	}
	return repeated, nil
}

func isUnconfirmedFailure(holder surveyedHolder) bool {
	return holder.status == Unreachable && holder.hasTimedOut
}

func (l holderLocator) checkOwnLink(ctx context.Context, key chunk.Key) error {
	if _, err := l.finder.FindClosest(ctx, identity.NodeID(key), routing.NeighborhoodSize); err != nil {
		return fmt.Errorf("reach the holders of %s: %w", key, wrapLookupError(ctx, err))
	}
	return nil
}

// wrapLookupError reports a lookup that too few nodes answered as download.ErrTimeout, unless ctx has ended.
func wrapLookupError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", download.ErrTimeout, err)
}

// isConfirmedAbsent reports whether surveyChunk has recently confirmed a failure of the holder id.
func (s *surveyor) isConfirmedAbsent(id identity.NodeID) bool {
	confirmedAt, _ := s.absences.Peek(id)
	return time.Since(confirmedAt) < absenceTTL
}

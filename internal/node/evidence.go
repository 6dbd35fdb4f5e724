package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// evidenceTimeout bounds isSaved, while a writer waits for the answer to its STORE.
const evidenceTimeout = 8 * time.Second

// markQuorum is the part of voter.Service that reads and writes the marks of saved keys.
type markQuorum interface {
	FindMark(ctx context.Context, key chunk.Key) (bool, error)
	FindMarkOrDenial(ctx context.Context, key chunk.Key) (isMarked, hasDenial bool, err error)
	WriteMark(ctx context.Context, key chunk.Key, authorization identity.Authorization) error
}

// saveEvidence decides, and records, whether a chunk was saved. That matters once its publisher is revoked.
type saveEvidence struct {
	voters         markQuorum
	authorizer     *identity.Authorizer
	confirmReplica func(ctx context.Context, key chunk.Key, candidate wire.Contact) error
	bindContext    func(context.Context) (context.Context, context.CancelFunc)
	logger         *slog.Logger
}

// isSaved decides whether a revoked publisher's chunk was saved before the revocation. Voters take no
// mark from a revoked publisher and never deny a saved chunk, so their denial is final. A mark is only
// a prefix of the key, so it suffices for a repair, but not for an upload. Otherwise a holder has to
// confirm its replica, which also works while all voters are down. A voter's denial outweighs that claim,
// even without a quorum. No block is requested: it may be withheld, and the STORE has all of them.
func (e saveEvidence) isSaved(ctx context.Context, sender wire.Contact, message *wire.Store) (bool, error) {
	ctx, unbind := e.bindContext(ctx)
	defer unbind()
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	var confirmation errgroup.Group
	confirmation.Go(func() error { return e.confirmReplica(ctx, message.Key, sender) })
	switch isMarked, hasDenial, err := e.voters.FindMarkOrDenial(ctx, message.Key); {
	case err == nil && (!isMarked || message.IsRepair):
		return isMarked, nil
	case err != nil && hasDenial:
		return false, err
	}
	err := confirmation.Wait()
	return err == nil, err
}

// isAbandoned reports whether the publisher of key is revoked and the voters deny it, so that no node accepts it.
func (e saveEvidence) isAbandoned(ctx context.Context, key chunk.Key, authorization identity.Authorization) bool {
	ctx, unbind := e.bindContext(ctx)
	defer unbind()
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	if !errors.Is(e.authorizer.Verify(key, authorization), identity.ErrRevoked) {
		return false
	}
	isMarked, err := e.voters.FindMark(ctx, key)
	return err == nil && !isMarked
}

// markSaved writes the mark of key unless its publisher is revoked. It returns an error only for a timeout.
func (e saveEvidence) markSaved(ctx context.Context, key chunk.Key, authorization identity.Authorization) error {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	if err := e.voters.WriteMark(ctx, key, authorization); err != nil {
		e.logger.Debug("cannot write the mark of a copied chunk", "key", key, "error", err)
	}
	return ctx.Err()
}

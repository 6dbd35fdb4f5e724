package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// evidenceTimeout bounds isSaved, while a writer waits for the answer to its STORE.
const evidenceTimeout = 8 * time.Second

// isSaved decides whether a revoked publisher's chunk was saved before the revocation. Voters take no
// mark from a revoked publisher and never deny a saved chunk, so their denial is final. A mark is only
// a prefix of the key, so it suffices for a repair, but not for an upload. Otherwise a holder has to
// confirm its replica, which also works while all voters are down. A voter's denial outweighs that claim,
// even without a quorum. No block is requested: it may be withheld, and the STORE has all of them.
func (n *Node) isSaved(ctx context.Context, sender wire.Contact, message *wire.Store) (bool, error) {
	ctx, unbind := n.bindContext(ctx)
	defer unbind()
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	var confirmation errgroup.Group
	confirmation.Go(func() error { return n.repair.ConfirmReplica(ctx, message.Key, sender) })
	switch isMarked, hasDenial, err := n.voters.FindMarkOrDenial(ctx, message.Key); {
	case err == nil && (!isMarked || message.IsRepair):
		return isMarked, nil
	case err != nil && hasDenial:
		return false, err
	}
	err := confirmation.Wait()
	return err == nil, err
}

// isAbandoned reports whether the publisher of key is revoked and the voters deny it, so that no node accepts it.
func (n *Node) isAbandoned(ctx context.Context, key chunk.Key, authorization identity.Authorization) bool {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	return errors.Is(n.authorizer.Verify(key, authorization), identity.ErrRevoked) && n.confirmAbsence(ctx, key)
}

// markSaved writes the mark of key unless its publisher is revoked. It returns an error only for a timeout.
func (n *Node) markSaved(ctx context.Context, key chunk.Key, authorization identity.Authorization) error {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	if err := n.voters.WriteMark(ctx, key, authorization); err != nil {
		n.config.Logger.Debug("cannot write the mark of a copied chunk", "key", key, "error", err)
	}
	return ctx.Err()
}

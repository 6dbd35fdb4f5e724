package records

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
)

const (
	// progressTimeout ends a comparison that gets no further. At 128 kbit/s, it covers a page of records, or
	// one batch to each of maxConcurrentExchanges tables.
	progressTimeout = 35 * time.Second
	// changeTimeout ends one that changes no record, which a dishonest peer could prolong for ever.
	changeTimeout = 3 * time.Minute
	// pushBatchSize keys are verified and sent within progressTimeout, also from a hard disk.
	pushBatchSize = 64
)

var errNoProgress = errors.New("the exchange of provider records makes no progress")

// exchange is one comparison with a neighbor. It has no time limit while it changes records.
type exchange struct {
	*neighbor
	ctx                        context.Context
	meter                      *trafficMeter
	progressTimer, changeTimer *time.Timer
	hasRefusedBatch            bool
}

func (m *trafficMeter) runExchange(ctx context.Context, peer *neighbor, work func(*exchange) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	expire := func() { cancel(errNoProgress) }
	x := &exchange{
		neighbor: peer, ctx: ctx, meter: m,
		progressTimer: time.AfterFunc(progressTimeout, expire), changeTimer: time.AfterFunc(changeTimeout, expire),
	}
	defer x.progressTimer.Stop()
	defer x.changeTimer.Stop()
	return work(x)
}

// reportProgress records a completed step that changed the records of changedCount keys.
func (x *exchange) reportProgress(changedCount int) {
	x.progressTimer.Reset(progressTimeout)
	if changedCount > 0 {
		x.changeTimer.Reset(changeTimeout)
		x.meter.changedKeyCount.Add(int64(changedCount))
	}
}

// listDifference returns the neighbor's groups in ranges, which a comparison has reported.
func (x *exchange) listDifference(ranges keyspace.Set, holder *identity.PublicKey) (listed []provider.Group, err error) {
	// A listing also has the keys with only withdrawals, which a summary does not count.
	const maxGroupCount = 32 * reconcile.MaxDifferenceKeys
	err = x.ListGroups(x.ctx, ranges, holder, func(groups []provider.Group) error {
		x.reportProgress(0)
		listed = append(listed, groups...)
		if len(listed) > maxGroupCount {
			return fmt.Errorf("%s listed more than %d keys for one difference", x.Contact.ID, maxGroupCount)
		}
		return nil
	})
	return listed, err
}

// pushGroups returns the keys of the groups that did not fit.
func (x *exchange) pushGroups(groups []provider.Group) (refused []chunk.Key, err error) {
	refused, err = x.PushGroups(x.ctx, groups)
	if err == nil {
		x.reportProgress(len(groups) - len(refused))
	}
	return refused, err
}

// offerKeys pushes the groups that buildGroups returns for keys, a batch at a time. It stops when a full
// table refuses a whole batch, and returns the keys that the neighbor still lacks.
func (x *exchange) offerKeys(keys []chunk.Key, buildGroups func([]chunk.Key) ([]provider.Group, error)) (lacking []chunk.Key, err error) {
	for len(keys) > 0 && !x.hasRefusedBatch {
		batch := keys[:min(len(keys), pushBatchSize)]
		keys = keys[len(batch):]
		groups, err := buildGroups(batch)
		if err != nil {
			return nil, err
		}
		refused, err := x.pushGroups(groups)
		if err != nil {
			return nil, err
		}
		lacking = append(lacking, refused...)
		x.hasRefusedBatch = x.Full && len(refused) == len(batch)
	}
	return append(lacking, keys...), nil
}

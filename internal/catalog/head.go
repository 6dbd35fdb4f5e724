package catalog

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/voter"
)

// Head is the end of a name's history.
type Head struct {
	// Current is the last entry that is not void, or has edition 0. Statement is its signed form.
	Current   Entry
	Statement []byte
	// LastEdition is the highest number that is used or reserved.
	LastEdition uint64
	// Doubt, if set, says why Current may not be the latest edition.
	Doubt string
}

// headReader applies cutoffs and the standings of a rebuild to what the voters have.
type headReader struct {
	readName       func(context.Context, chunk.Key, voter.CutoffFunc) (voter.Name, error)
	getRevocations func() *identity.RevocationSet
}

// HeadRequest asks for the end of a name's history.
type HeadRequest struct {
	Publisher, Name string
	// MayBeNew spends further queries to save a round if the name has no entry.
	MayBeNew bool
}

func (r headReader) readHead(ctx context.Context, request HeadRequest) (Head, error) {
	const lostDoubt = "its latest edition may be among the entries that lost all replicas before the catalog was imported or rebuilt"
	name := Entry{Publisher: request.Publisher, Name: request.Name}
	var losses lossLookup
	defer func() { _ = losses.group.Wait() }() // A result that counts has been read.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if request.MayBeNew {
		losses.start(ctx, r, name)
	}
	current, lastEdition, err := r.readLastStatement(ctx, name.GetKey(), name.Name)
	if err == nil && current == nil {
		if !request.MayBeNew {
			losses.start(ctx, r, name)
		}
		err = losses.group.Wait()
		if current = losses.found.Load(); current != nil {
			lastEdition = max(lastEdition, current.Edition)
		}
	}
	head := Head{LastEdition: lastEdition}
	if err != nil || current == nil {
		return head, err
	}
	isAttested := current.applyRevocations(r.getRevocations())
	switch {
	case current.standing == standingLost:
		head.Doubt = lostDoubt
	case current.standing == standingAmbiguous:
		head.Doubt = fmt.Sprintf("an import or a rebuild could not tell whether edition %d is the latest", current.Edition)
	case current.standing == standingUnattested && !isAttested:
		head.Doubt = fmt.Sprintf("the voters that knew whether edition %d preceded the revocation of its key are lost, and no cutoff covers it", current.Edition)
	default:
		head.Current = current.Entry
		head.Statement = current.encodeRestored()
	}
	return head, nil
}

// lossLookup looks for the placeholder of a lost chunk that may have been the only entry of a name.
type lossLookup struct {
	group errgroup.Group
	found atomic.Pointer[statement]
}

func (l *lossLookup) start(ctx context.Context, r headReader, name Entry) {
	for _, encoding := range name.listEncodings() {
		l.group.Go(func() error {
			hasLoss, err := r.hasLoss(ctx, deriveNameLossKey(encoding.deriveAddress(lowerCase)))
			if hasLoss {
				l.found.Store(&statement{Entry: Entry{Edition: lostEditionGap}, magic: magicLost, standing: standingLost})
			}
			return err
		})
	}
}

// hasLoss also counts a retracted placeholder, because the read of the name may have preceded the recovery of its entry.
func (r headReader) hasLoss(ctx context.Context, lossKey chunk.Key) (bool, error) {
	_, lastEdition, err := r.readLastStatement(ctx, lossKey)
	return lastEdition > 0, err
}

// readLastStatement returns nil if key has no statement that the cutoffs for spellings leave valid.
func (r headReader) readLastStatement(ctx context.Context, key chunk.Key, spellings ...string) (_ *statement, lastEdition uint64, err error) {
	name, err := r.readName(ctx, key, func(signer identity.PublicKey) (uint64, bool) {
		return findCutoff(r.getRevocations(), signer, spellings...)
	})
	if err != nil || name.Entry == nil {
		return nil, name.LastEdition, err
	}
	last, err := parseStatement(name.Entry) // The voter service has verified it.
	if err != nil {
		return nil, 0, err
	}
	last.applyRevocations(r.getRevocations())
	if last.IsVoid { // By a cutoff of format 1 for the entry's own spelling, or by one that has just arrived.
		return r.readLastStatement(ctx, key, append(spellings, last.Name)...)
	}
	return &last, name.LastEdition, nil
}

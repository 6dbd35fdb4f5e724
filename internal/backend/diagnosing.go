package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

var errDialsPending = errors.New("no answer yet")

// Diagnosing is a client's own node. It has no status command, so its errors name its problems.
type Diagnosing struct{ *node.Node }

// AddProblems implements catalog.Diagnoser.
func (b Diagnosing) AddProblems(err error) error {
	if !IsRetryable(err) {
		return err
	}
	return b.appendProblems(err)
}

func (b Diagnosing) appendProblems(err error) error {
	// A busy client postpones joining, although its peers answer.
	if status := b.GetStatus(); !status.Joined && status.PeerCount == 0 {
		if status.Transport.Handshakes == 0 {
			err = fmt.Errorf("%w; no bootstrap peer of the network file has answered", err)
		} else {
			err = fmt.Errorf("%w; all known peers have stopped answering", err)
		}
		if dials := status.DialedCarriers; dials.DialCount > 0 && !status.UsesCarriers {
			tcpErr := cmp.Or(dials.LastError, errDialsPending)
			err = fmt.Errorf("%w over UDP or TCP (%s); %s", err, tcpErr.Error(), node.ConnectionAdvice)
		}
	}
	for _, problem := range b.ListProblems() {
		err = fmt.Errorf("%w; %s", err, problem.Message)
	}
	return err
}

func (b Diagnosing) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	results, diagnosed := b.Node.StartFetch(ctx, request), make(chan download.Result, 1)
	go func() {
		result := <-results
		result.Err = b.AddProblems(result.Err)
		diagnosed <- result
	}()
	return diagnosed
}

func (b Diagnosing) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	saved, err := b.Node.SaveChunk(ctx, data, publisher)
	return saved, b.AddProblems(err)
}

func (b Diagnosing) PublishTakedowns(ctx context.Context, subject takedown.Hash, statements []takedown.Signed) (takedown.Active, error) {
	active, err := b.Node.PublishTakedowns(ctx, subject, statements)
	return active, b.AddProblems(err)
}

func (b Diagnosing) PublishRevocations(ctx context.Context, signed []byte) error {
	err := b.Node.PublishRevocations(ctx, signed)
	if err == nil || ctx.Err() != nil {
		return err
	}
	return b.appendProblems(err)
}

func (b Diagnosing) RefreshTakedowns(ctx context.Context) error {
	return b.AddProblems(b.Node.RefreshTakedowns(ctx))
}

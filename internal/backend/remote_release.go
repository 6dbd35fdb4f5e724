package backend

import (
	"context"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
)

// methodConfirms does nothing. The first two releases lack it, and their nodes report success for
// listings, checks, takedowns and revocations that too few peers have answered.
const methodConfirms = "confirms"

// CheckRelease fails for a node that lacks methodConfirms.
func (b Remote) CheckRelease(ctx context.Context) error { return b.checkMethod(ctx, methodConfirms) }

func (b Remote) checkMethod(ctx context.Context, method string) error {
	err := b.Call(ctx, method, nil, nil, new(any))
	if err == nil || ctx.Err() != nil || errors.Is(err, control.ErrNoNode) || errors.Is(err, download.ErrTimeout) {
		return err
	}
	return fmt.Errorf("%w of this release: %s", control.ErrNoNode, err.Error())
}

// callConfirmed is Call after CheckRelease, because the node can be rolled back between any two calls.
func callConfirmed[Result any](ctx context.Context, b Remote, method string, arguments any) (result Result, err error) {
	if err := b.CheckRelease(ctx); err != nil {
		return result, err
	}
	return Call[Result](ctx, b.Client, method, arguments, nil)
}

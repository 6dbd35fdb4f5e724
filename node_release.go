package lumen

import (
	"context"
	"errors"
	"fmt"
)

// methodConfirms does nothing. The first two releases lack it, and their nodes report success for
// listings, checks, takedowns and revocations that too few peers have answered.
const methodConfirms = "confirms"

// HasCatalog is false for a node of the first two releases. Its clients cannot list, resolve names, check,
// take down or announce, and with the first release cannot read: use [NewClient] instead.
func (c *NodeConnection) HasCatalog(ctx context.Context) bool {
	return c.backend.checkRelease(ctx) == nil
}

func (b remoteBackend) checkRelease(ctx context.Context) error {
	err := b.Call(ctx, methodConfirms, nil, nil, new(any))
	if err == nil || ctx.Err() != nil || errors.Is(err, ErrNoNode) || errors.Is(err, ErrTimeout) {
		return err
	}
	return fmt.Errorf("%w of this release: %s", ErrNoNode, err.Error())
}

// callConfirmed is callNode after checkRelease, because the node can be rolled back between any two calls.
func callConfirmed[Result any](ctx context.Context, b remoteBackend, method string, arguments any) (result Result, err error) {
	if err := b.checkRelease(ctx); err != nil {
		return result, err
	}
	return callNode[Result](ctx, b.Client, method, arguments, nil)
}

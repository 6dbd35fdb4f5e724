package portmap

import (
	"context"
	"errors"
)

// A browser cannot reach a router, and the clients of both protocols would add 6 MB to its WebAssembly module.

func findNATPMPRouters(context.Context) ([]router, error) { return nil, errors.ErrUnsupported }
func findUPnPRouters(context.Context) ([]router, error)   { return nil, errors.ErrUnsupported }

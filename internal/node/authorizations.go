package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
)

// authorizationFinder gets the authorization of a chunk from other nodes.
type authorizationFinder struct {
	authorizer    *identity.Authorizer
	isNetworkOpen bool
	startFetch    fetchStarter
	// findRecorded returns the authentic authorization in the provider records of a key, or nil. A client has no such function.
	findRecorded func(context.Context, chunk.Key) identity.Authorization
}

// isAuthentic reports whether a publisher of this network, revoked or not, has signed authorization.
func (f *authorizationFinder) isAuthentic(key chunk.Key, authorization identity.Authorization) bool {
	err := f.authorizer.Verify(key, authorization)
	return err == nil || errors.Is(err, identity.ErrRevoked)
}

func (f *authorizationFinder) findAuthorization(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error) {
	if recorded := f.findRecorded(ctx, key); recorded != nil {
		return recorded, nil
	}
	return f.fetchAuthorization(ctx, key, size)
}

// fetchAuthorization asks the holders.
func (f *authorizationFinder) fetchAuthorization(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[identity.Authorization]
	request := download.Request{Key: key, Size: size, Length: min(size, chunk.BlockSize)}
	request.Authorize = func(offered identity.Authorization) bool {
		if f.isAuthentic(key, offered) {
			found.Store(new(identity.Authorization(bytes.Clone(offered))))
			cancel() // The block is not needed, and a takedown may withhold it.
		}
		return found.Load() != nil
	}
	result := <-f.startFetch(ctx, request)
	if found.Load() == nil {
		return nil, errors.Join(fmt.Errorf("no holder has supplied the authorization of chunk %s", key), result.Err)
	}
	return *found.Load(), nil
}

// fetchShardMetadata bypasses the node's own replica, whose reads report no block hashes.
func (f *authorizationFinder) fetchShardMetadata(ctx context.Context, shard parity.Ref) (hashes []byte, authorization identity.Authorization, err error) {
	if !f.isNetworkOpen {
		if authorization, err = f.findAuthorization(ctx, shard.Key, shard.Size); err != nil {
			return nil, nil, err
		}
	} else {
		authorization = f.findRecorded(ctx, shard.Key)
	}
	var received atomic.Pointer[[]byte]
	request := download.Request{Key: shard.Key, Size: shard.Size, Length: min(shard.Size, chunk.BlockSize)}
	request.OnBlock = func(block download.Block) { received.Store(&block.Hashes) }
	if err := (<-f.startFetch(ctx, request)).Err; err != nil {
		return nil, nil, err
	}
	return *received.Load(), authorization, nil
}

package upload

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// CheckPublisher applies the nodes' own check, so that a wrong key fails before anything is read.
func CheckPublisher(network *identity.Network, publisher *identity.Publisher) error {
	var key chunk.Key
	if err := identity.NewAuthorizer(network).Verify(key, publisher.Authorize(network.ID, key)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, &RefusedError{Cause: CauseUnauthorized, Reason: err.Error()})
	}
	return nil
}

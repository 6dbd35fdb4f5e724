package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
)

var errInvalidRecord = errors.New("invalid provider record")

// Replica is the local provider table as a party to reconciliation. It is safe for concurrent use.
type Replica struct {
	Table      *provider.Table
	Authorizer *identity.Authorizer
	Network    identity.NetworkID
	// IsUnreachable reports whether this node's latest attempt to reach a holder has failed.
	IsUnreachable func(provider.HolderTag) bool
}

// IsOffered reports whether other tables may copy entry. Made-up records would otherwise outlive their
// signer, by moving to each new node before the older ones drop them.
func (r *Replica) IsOffered(entry *provider.IndexEntry) bool {
	if len(entry.Holders) > 0 && r.Table.IsAuthorized(entry.Publisher) {
		return true
	}
	return slices.ContainsFunc(entry.Holders, func(holder provider.HolderTag) bool { return !r.IsUnreachable(holder) })
}

// MergeGroups verifies and stores what is new in groups. It returns how many of them changed the table,
// and the indexes of those that did not fit.
func (r *Replica) MergeGroups(groups []provider.Group) (changedCount int, refused []uint16, err error) {
	stored, err := r.Table.ReadGroups(provider.ListKeys(groups))
	if err != nil {
		return 0, nil, err
	}
	var additions []provider.Group
	var indexes []uint16
	for index, group := range groups {
		addition, err := r.verifyAddition(group, stored[index])
		if err != nil {
			return 0, nil, err
		}
		if len(addition.Records) > 0 || len(addition.Authorization) > 0 && len(stored[index].Records) > 0 {
			additions = append(additions, addition)
			indexes = append(indexes, uint16(index))
		}
	}
	refusedAdditions, err := r.Table.Merge(additions)
	if errors.Is(err, provider.ErrFull) {
		return 0, indexes, nil
	}
	if err != nil {
		return 0, nil, err
	}
	for _, index := range refusedAdditions {
		refused = append(refused, indexes[index])
	}
	return len(additions) - len(refused), refused, nil
}

// verifyAddition returns the part of offered that stored lacks. A wrong authorization counts as none,
// because a holder's copy of it may be damaged.
func (r *Replica) verifyAddition(offered, stored provider.Group) (provider.Group, error) {
	addition := offered.Subtract(stored)
	for _, record := range addition.Records {
		if err := record.Verify(r.Network); err != nil {
			return provider.Group{}, fmt.Errorf("%w: %w", errInvalidRecord, err)
		}
	}
	if !r.Table.PrefersAuthorization(offered.Authorization, stored.Authorization) || !r.IsAuthentic(offered) {
		addition.Authorization = nil
	}
	return addition, nil
}

// IsAuthentic reports whether a publisher, revoked or not, has signed the authorization of group.
func (r *Replica) IsAuthentic(group provider.Group) bool {
	err := r.Authorizer.Verify(group.Key, group.Authorization)
	return err == nil || errors.Is(err, identity.ErrRevoked)
}

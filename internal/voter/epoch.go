package voter

import (
	"encoding/binary"
	"errors"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	foundingEpoch = 1
	// Earlier releases created incomplete lists of these epochs for the data of the first release. Two lists
	// of earlyUpgradeEpoch may share no voter.
	earlyUpgradeEpoch = 2
	upgradeEpoch      = 3
	// A repair's epoch is a counter followed by this many bits: random ones, and then the shard's index.
	epochSuffixBits = 32
	// epochAllowance is the range of epochs that a network starts with, and that each revocation adds.
	// After the revocation of a key, a repair can therefore exceed every epoch that it has signed.
	epochAllowance uint64 = 1 << 16 << epochSuffixBits
	// Lists from minRecoveryEpoch on replace a list that exceeds the limit. The epochs before that list
	// are unknown, but ordinary repairs stay far below this one.
	minRecoveryEpoch = epochAllowance / 2
	// clientEpochLimit replaces the limit in a client, which may not know all revocations.
	clientEpochLimit uint64 = 1 << 62
)

// epochValidity is the result of verifying a repair's epoch.
type epochValidity uint8

const (
	epochInvalid epochValidity = iota
	// epochRevoked is valid, since a list stays in use after the publisher that repaired it is revoked.
	epochRevoked
	epochAuthorized
)

func deriveEpochStatement(epoch uint64) chunk.Key {
	return deriveStatement("repair-epoch/1", binary.BigEndian.AppendUint64(nil, epoch))
}

func (s *Service) getEpochLimit() uint64 {
	if s.member == nil && s.repair.Load() == nil {
		return clientEpochLimit
	}
	return uint64(s.config.Authorizer.GetRevocationSet().Len()+1) * epochAllowance
}

func (s *Service) verifyPublisher(statement chunk.Key, authorization identity.Authorization) error {
	return s.config.Authorizer.VerifyPublisher(statement, authorization)
}

func (m *machine) getEpochValidity(l *list) epochValidity {
	return m.classifyEpoch(l.Epoch, m.verifyPublisher(deriveEpochStatement(l.Epoch), l.Authorization))
}

// classifyEpoch takes the result of verifying the signature of epoch as err.
func (m *machine) classifyEpoch(epoch uint64, err error) epochValidity {
	switch {
	case err == nil && epoch < m.getEpochLimit():
		return epochAuthorized
	case errors.Is(err, identity.ErrRevoked) && epoch < m.getEpochLimit()-epochAllowance:
		return epochRevoked
	}
	return epochInvalid
}

// createEpoch returns an epoch of the replica's shard with the counter after that of previous.
func (r *replica) createEpoch(previous uint64) uint64 {
	return (previous>>epochSuffixBits+1)<<epochSuffixBits | uint64(r.random.Uint32())&^(ShardCount-1) | uint64(r.index)
}

// isSupersededBy reports whether other proves, whoever sent it, that a repair has replaced the list.
// A signature covers only the epoch, so one of another shard or of a revoked key proves nothing.
func (r *replica) isSupersededBy(other *list) bool {
	return other.Epoch > max(r.list.Epoch, upgradeEpoch) && other.Epoch%ShardCount == uint64(r.index) && r.getEpochValidity(other) == epochAuthorized
}

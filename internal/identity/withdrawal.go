package identity

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const withdrawalPurpose = "withdrawal/1"

// ErrInvalidWithdrawal means that a withdrawal was not signed by its signer for this network.
var ErrInvalidWithdrawal = errors.New("invalid withdrawal")

// Withdrawal is a node's statement that it no longer holds a chunk. It voids that node's receipts
// for the chunk up to and including Epoch.
type Withdrawal struct {
	Key       chunk.Key
	Signer    PublicKey
	Epoch     uint64
	Signature Signature
}

// SignWithdrawal returns p's withdrawal of a chunk. p must already have moved past epoch, or the
// withdrawal would also void its future receipts.
func (p KeyPair) SignWithdrawal(network NetworkID, key chunk.Key, epoch uint64) Withdrawal {
	withdrawal := Withdrawal{Key: key, Signer: p.Public(), Epoch: epoch}
	withdrawal.Signature = p.sign(withdrawalPurpose, network, withdrawal.buildPayload())
	return withdrawal
}

// Verify checks the signature.
func (w Withdrawal) Verify(network NetworkID) error {
	if !w.Signer.verify(withdrawalPurpose, network, w.buildPayload(), w.Signature) {
		return fmt.Errorf("%w: wrong signature of %s for chunk %s", ErrInvalidWithdrawal, w.Signer, w.Key)
	}
	return nil
}

func (w Withdrawal) buildPayload() []byte {
	return binary.BigEndian.AppendUint64(append(w.Key[:], w.Signer[:]...), w.Epoch)
}

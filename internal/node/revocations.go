package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	revocationSetFileName = "revocation-set.bin"
	// latestRevocationsFileName has the one list that e0607f3 stored. It is only read.
	latestRevocationsFileName = "revocations.bin"
)

// revocationDecoder verifies a file or a message body.
type revocationDecoder func([]byte) (*identity.RevocationSet, error)

// newListDecoder returns the decoder of one signed list.
func newListDecoder(network *identity.Network) revocationDecoder {
	return func(signed []byte) (*identity.RevocationSet, error) { return network.NewRevocationSet(signed) }
}

// revocationStore changes the revocations that authorizer enforces, and keeps them in a file.
type revocationStore struct {
	authorizer *identity.Authorizer
	logger     *slog.Logger
	// writer is nil without a file.
	writer *disk.StateWriter[identity.RevocationSet]
	// changed starts a push to the attached nodes. It is nil in a client.
	changed chan struct{}
}

// openRevocations loads the lists of a storage node, or those that a client has kept in its peer directory.
func (n *Node) openRevocations(file stateFile) {
	n.revocations.loadFile(file, n.config.Network.DecodeRevocationSet)
	if n.store != nil {
		n.revocations.loadFile(n.getDataFile(latestRevocationsFileName), newListDecoder(n.config.Network))
	}
	n.revocations.createWriter(file)
	n.addWorker(n.revocations.runWriter)
}

func (s *revocationStore) createWriter(file stateFile) {
	s.writer = disk.NewStateWriter(s.authorizer.GetRevocationSet, func(set *identity.RevocationSet) error {
		if err := file.prepare(); err != nil {
			return err
		}
		return disk.WriteFileAtomic(file.fs, file.path, set.Encode())
	})
}

func (s *revocationStore) runWriter(ctx context.Context) {
	s.writer.Run(ctx, func(err error) { s.logger.Warn("cannot save the revocations, and will retry", "error", err) })
}

func (s *revocationStore) loadFile(file stateFile, decode revocationDecoder) {
	data, err := file.read()
	var set *identity.RevocationSet
	if err == nil {
		set, err = decode(data)
	}
	if err == nil {
		_, err = s.authorizer.MergeRevocations(set)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring stored revocations; peers will supply them", "file", file.path, "error", err)
	}
}

// adoptRevocations merges data into this node's revocations, and starts to save any change.
func (s *revocationStore) adoptRevocations(data []byte, decode revocationDecoder) (received *identity.RevocationSet, isChanged bool, err error) {
	if received, err = decode(data); err != nil {
		return nil, false, err
	}
	if isChanged, err = s.authorizer.MergeRevocations(received); isChanged && s.writer != nil {
		s.writer.NotifyChange()
		rpc.Signal(s.changed)
	}
	return received, isChanged, err
}

// GetRevocationSet returns the revocations that the node enforces.
func (n *Node) GetRevocationSet() *identity.RevocationSet { return n.authorizer.GetRevocationSet() }

// ReadRevocationSet is GetRevocationSet with the signature that a node in another process needs.
func (n *Node) ReadRevocationSet(context.Context) (*identity.RevocationSet, error) {
	return n.GetRevocationSet(), nil
}

package node

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"sync"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	revocationSetFileName = "revocation-set.bin"
	// latestRevocationsFileName has the one list that e0607f3 stored. It is only read.
	latestRevocationsFileName = "revocations.bin"
)

// revocationDecoder verifies a file or a message body.
type revocationDecoder func([]byte) (*identity.RevocationSet, error)

func (n *Node) decodeRevocationList(signed []byte) (*identity.RevocationSet, error) {
	return n.config.Network.NewRevocationSet(signed)
}

// openRevocations loads the lists of a storage node, or those that a client has kept in its peer directory.
func (n *Node) openRevocations() {
	n.loadRevocations(n.getRevocationsPath(), n.config.Network.DecodeRevocationSet)
	if n.store != nil {
		n.loadRevocations(n.getPath(latestRevocationsFileName), n.decodeRevocationList)
	}
	n.revocationWriter = disk.NewStateWriter(n.authorizer.GetRevocationSet, n.writeRevocations)
	n.addWorker(func(ctx context.Context) {
		n.revocationWriter.Run(ctx, func(err error) { n.config.Logger.Warn("cannot save the revocations, and will retry", "error", err) })
	})
}

func (n *Node) getRevocationsPath() string {
	if n.store != nil {
		return n.getPath(revocationSetFileName)
	}
	return n.getPeerDirectoryPath(revocationSetFileName)
}

func (n *Node) loadRevocations(path string, decode revocationDecoder) {
	data, err := disk.ReadFile(n.config.FS, path)
	var set *identity.RevocationSet
	if err == nil {
		set, err = decode(data)
	}
	if err == nil {
		_, err = n.authorizer.MergeRevocations(set)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("ignoring stored revocations; peers will supply them", "file", path, "error", err)
	}
}

// adoptRevocations merges data into this node's revocations, and starts to save any change.
func (n *Node) adoptRevocations(data []byte, decode revocationDecoder) (received *identity.RevocationSet, isChanged bool, err error) {
	if received, err = decode(data); err != nil {
		return nil, false, err
	}
	if isChanged, err = n.authorizer.MergeRevocations(received); isChanged && n.revocationWriter != nil {
		n.revocationWriter.NotifyChange()
		rpc.Signal(n.revocationsChanged)
	}
	return received, isChanged, err
}

// addRevocationPusher sends each change of the revocations to the nodes that are attached to relay. They are in no
// routing table, so the fanout omits them. Pushes overlap, so that an unresponsive node does not delay the next change.
func (n *Node) addRevocationPusher(relay *nat.Relay) {
	n.revocationsChanged = make(chan struct{}, 1)
	n.addWorker(func(ctx context.Context) {
		var pushes sync.WaitGroup
		defer pushes.Wait()
		for {
			select {
			case <-ctx.Done():
				return
			case <-n.revocationsChanged:
				pushes.Go(func() { n.exchangeRevocations(ctx, relay.ListAttached(n.endpoint.Self.ID, math.MaxInt)) })
			}
		}
	})
}

func (n *Node) writeRevocations(set *identity.RevocationSet) error {
	prepare := n.createPeerDirectory
	if n.store != nil {
		prepare = n.store.GetDiskError // Without its disk, the file would be written under the mount point.
	}
	if err := prepare(); err != nil {
		return err
	}
	return disk.WriteFileAtomic(n.config.FS, n.getRevocationsPath(), set.Encode())
}

// GetRevocationSet returns the revocations that the node enforces.
func (n *Node) GetRevocationSet() *identity.RevocationSet { return n.authorizer.GetRevocationSet() }

// ReadRevocationSet is GetRevocationSet with the signature that a node in another process needs.
func (n *Node) ReadRevocationSet(context.Context) (*identity.RevocationSet, error) {
	return n.GetRevocationSet(), nil
}

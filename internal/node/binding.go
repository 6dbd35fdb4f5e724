package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
)

const (
	// bindingFileName has the format byte, the ID of the directory's network, and the CRC-32 of both.
	bindingFileName = "network-id.bin"
	bindingFormat   = 1
	// signatureSampleSize is how many signatures of each kind decide the network of a directory that
	// has no such file.
	signatureSampleSize = 16
)

func encodeBinding(id identity.NetworkID) []byte {
	data := append([]byte{bindingFormat}, id[:]...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// bindToNetwork refuses a data directory of another network, in which nobody could find its replicas.
func (n *Node) bindToNetwork() error {
	id, path := n.config.Network.ID, n.config.getDataPath(bindingFileName)
	// The first release wrote no binding. A damaged one is no better than none.
	stored, _ := disk.ReadFile(n.config.FS, path)
	switch {
	case bytes.Equal(stored, encodeBinding(id)):
		return nil
	case len(stored) > len(id) && bytes.Equal(stored, encodeBinding(identity.NetworkID(stored[1:]))):
		return n.newForeignDirectoryError(fmt.Sprintf("network %x", stored[1:1+len(id)]))
	case n.hasOnlyForeignSignatures():
		return n.newForeignDirectoryError("another network, as the signatures in it show")
	}
	if err := disk.WriteFileAtomic(n.config.FS, path, encodeBinding(id)); err != nil {
		n.config.Logger.Warn("cannot record the network of the data directory until the next start", "error", err)
	}
	return nil
}

func (n *Node) newForeignDirectoryError(owner string) error {
	return fmt.Errorf("the data directory %s belongs to %s, but the network file is of network %x: use that network's file, or an empty data directory",
		n.config.DataDirectory, owner, n.config.Network.ID[:])
}

// hasOnlyForeignSignatures reports whether the directory has signatures, and none for this network.
func (n *Node) hasOnlyForeignSignatures() bool {
	var validities []bool
	for _, key := range n.store.ListKeys(chunk.Key{}, signatureSampleSize) {
		if authorization, _ := n.store.ReadAuthorization(key); len(authorization) > 0 {
			validities = append(validities, authorization.IsSignedFor(n.config.Network.ID, key))
		}
	}
	receipts, _ := provider.SampleLegacyReceipts(n.config.FS, n.config.getDataPath(ProvidersFileName), signatureSampleSize) // An unreadable table proves nothing.
	for _, receipt := range receipts {
		validities = append(validities, receipt.Verify(n.config.Network.ID) == nil)
	}
	return len(validities) > 0 && !slices.Contains(validities, true)
}

package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/store"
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

// networkBinding ties a data directory, whose chunks are in store, to one network.
type networkBinding struct {
	networkID identity.NetworkID
	fs        disk.FS
	directory string
	store     *store.Store
	logger    *slog.Logger
}

// bindToNetwork refuses a data directory of another network, in which nobody could find its replicas.
func (b networkBinding) bindToNetwork() error {
	id, path := b.networkID, filepath.Join(b.directory, bindingFileName)
	// The first release wrote no binding. A damaged one is no better than none.
	stored, _ := disk.ReadFile(b.fs, path)
	switch {
	case bytes.Equal(stored, encodeBinding(id)):
		return nil
	case len(stored) > len(id) && bytes.Equal(stored, encodeBinding(identity.NetworkID(stored[1:]))):
		return b.newForeignDirectoryError(fmt.Sprintf("network %x", stored[1:1+len(id)]))
	case b.hasOnlyForeignSignatures():
		return b.newForeignDirectoryError("another network, as the signatures in it show")
	}
	if err := disk.WriteFileAtomic(b.fs, path, encodeBinding(id)); err != nil {
		b.logger.Warn("cannot record the network of the data directory until the next start", "error", err)
	}
	return nil
}

func (b networkBinding) newForeignDirectoryError(owner string) error {
	return fmt.Errorf("the data directory %s belongs to %s, but the network file is of network %x: use that network's file, or an empty data directory",
		b.directory, owner, b.networkID[:])
}

// hasOnlyForeignSignatures reports whether the directory has signatures, and none for this network.
func (b networkBinding) hasOnlyForeignSignatures() bool {
	var validities []bool
	for _, key := range b.store.ListKeys(chunk.Key{}, signatureSampleSize) {
		if authorization, _ := b.store.ReadAuthorization(key); len(authorization) > 0 {
			validities = append(validities, authorization.IsSignedFor(b.networkID, key))
		}
	}
	receipts, _ := provider.SampleLegacyReceipts(b.fs, filepath.Join(b.directory, ProvidersFileName), signatureSampleSize) // An unreadable table proves nothing.
	for _, receipt := range receipts {
		validities = append(validities, receipt.Verify(b.networkID) == nil)
	}
	return len(validities) > 0 && !slices.Contains(validities, true)
}

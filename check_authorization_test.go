package lumen

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/parity"
)

// corruptParityMetadata flips one bit in every replica of the first group's metadata: in its first block
// hash, or in its last authorization.
func (a *emulatedArchive) corruptParityMetadata(corruptsAuthorization bool) {
	backend := a.addClient().backend
	ref := must(backend.FindParityLists(a.t.Context(), parity.Query{Manifest: a.cid.Key}))[0]
	list := must(parity.DecodeList((<-backend.StartFetch(a.t.Context(), download.Request{Key: ref.Key, Size: ref.Size})).Data))
	metadata, offset := list.Groups[0].Metadata, 0
	if corruptsAuthorization {
		offset = metadata.Size - 1
	}
	for _, member := range a.Nodes {
		flipBit(filepath.Join(member.Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", metadata.Key, metadata.Size)), offset)
	}
}

func flipBit(path string, offset int) {
	image := must(os.ReadFile(path))
	image[offset] ^= 1
	must(0, os.WriteFile(path, image, 0o600))
}

func TestKeylessRepairNeedsNoBlockHashesOfTheParityMetadata(t *testing.T) {
	runEmulatedArchive(t, 5, groupSizes, func(_ *testing.T, a *emulatedArchive) {
		a.corruptParityMetadata(false)
		a.deleteReplicas("c")
		a.requireMargin(CheckOptions{Path: "c"}, 0)
		time.Sleep(time.Minute) // The holders withdraw their provider records.
		a.requireMargin(CheckOptions{Path: "c", Repair: true}, 1)
		a.requireIntactReplicas("c", ReplicaCount)
	})
}

func TestKeylessRepairUsesTheAuthorizationOfTheProviderRecords(t *testing.T) {
	runEmulatedArchive(t, 5, groupSizes, func(_ *testing.T, a *emulatedArchive) {
		a.corruptParityMetadata(true)
		for _, path := range a.listReplicaPaths("c") {
			flipBit(path, 0)
		}
		a.requireMargin(CheckOptions{Path: "c", Repair: true}, 1)
		a.requireIntactReplicas("c", ReplicaCount)
	})
}

package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/parity"
)

// corruptParityMetadata flips one bit in every replica of the first group's metadata: in its first block
// hash, or in its last authorization.
func corruptParityMetadata(a *archivetest.Archive, corruptsAuthorization bool) {
	backend := a.NewClient().Backend
	ref := must(backend.FindParityLists(a.T.Context(), parity.Query{Manifest: a.CID.Key}))[0]
	list := must(parity.DecodeList((<-backend.StartFetch(a.T.Context(), download.Request{Key: ref.Key, Size: ref.Size})).Data))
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
	archivetest.RunWithoutRebuild(t, 5, archivetest.GroupSizes, func(_ *testing.T, a *archivetest.Archive) {
		corruptParityMetadata(a, false)
		a.DeleteReplicas("c")
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 0)
		time.Sleep(time.Minute) // The holders withdraw their provider records.
		a.RequireMargin(lumen.CheckOptions{Path: "c", Repair: true}, 1)
		a.RequireIntactReplicas("c", lumen.ReplicaCount)
	})
}

func TestKeylessRepairUsesTheAuthorizationOfTheProviderRecords(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 5, archivetest.GroupSizes, func(_ *testing.T, a *archivetest.Archive) {
		corruptParityMetadata(a, true)
		for _, path := range a.ListReplicaPaths("c") {
			flipBit(path, 0)
		}
		a.RequireMargin(lumen.CheckOptions{Path: "c", Repair: true}, 1)
		a.RequireIntactReplicas("c", lumen.ReplicaCount)
	})
}

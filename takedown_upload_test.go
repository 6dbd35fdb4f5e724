package lumen

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// putExtendedFile uploads the file "a", followed by 4 more chunks.
func (a *emulatedArchive) putExtendedFile(client *Client) PutResult {
	contents := append(bytes.Clone(a.contents["a"]), a.MakeData(3*MaxChunkSize)...)
	return must(client.Put(a.t.Context(), bytes.NewReader(append(contents, a.MakeData(1<<20)...)), PutOptions{Publisher: a.Publisher}))
}

func TestUploadJustAfterATakedownHasParity(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F312", violation) })
	runEmulatedArchive(t, 7, map[string]int{"a": MaxChunkSize}, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		a.requireBlocked(client)
		a.takeDown("a")
		result := a.putExtendedFile(client)
		if check := must(a.addClient().Check(t.Context(), result.CID, CheckOptions{})); check.MinMargin < 1 && result.ParityErr == nil {
			violation = fmt.Errorf("MinMargin is %d without a ParityErr, expected 1 (ParitySize %d)", check.MinMargin, result.ParitySize)
		}
	})
}

func TestParityOfAnUploadWithATakenDownChunkIsWithinItsBudget(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F319", violation) })
	runEmulatedArchive(t, 7, map[string]int{"a": MaxChunkSize}, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		result := a.putExtendedFile(a.addClient())
		a.cid = result.CID
		a.requireMargin(CheckOptions{}, 1)
		if 4*result.ParitySize > result.Size {
			violation = fmt.Errorf("ParitySize is %d, expected at most 25%% of %d", result.ParitySize, result.Size)
		}
	})
}

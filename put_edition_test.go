package lumen

import "testing"

func TestUploadWithParityPublishesOneEdition(t *testing.T) {
	runEmulatedArchive(t, 5, groupSizes, func(t *testing.T, a *emulatedArchive) {
		if entry := must(a.addClient().getCatalog().Resolve(t.Context(), a.Publisher.Name(), "site")); entry.CID != a.cid || entry.Edition != 1 {
			t.Errorf("the name resolves to %+v, expected edition 1 with CID %s", entry, a.cid)
		}
	})
}

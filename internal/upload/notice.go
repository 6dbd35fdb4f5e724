package upload

import (
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// notifySigners tells each signer who its co-holders are, and waits for no answer. A signer that
// misses the notice learns them from its co-holders, or from the provider records.
func (w *write) notifySigners() {
	notice := &wire.Repair{Query: &w.job.Key}
	for _, signer := range w.signers {
		notice.Holders = append(notice.Holders, wire.Contact{Key: signer.Key})
	}
	for _, signer := range w.signers {
		w.uploader.endpoint.StartCall(signer, notice, func(transport.Response, error) {})
	}
}

package download

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ListReplicas returns the replicas of key whose addresses a running fetch knows.
func (d *Downloader) ListReplicas(key chunk.Key) (replicas []wire.Contact) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.engine.listFetches() {
		if f.request.Key != key {
			continue
		}
		for _, s := range f.sources {
			if !s.isRelayed() && s.mayHaveChunk() && slices.Contains(f.replicas, s.contact.ID) {
				replicas = append(replicas, s.contact)
			}
		}
	}
	return replicas
}

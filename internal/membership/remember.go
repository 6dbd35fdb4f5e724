package membership

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// peersFormatVersion starts the file of remembered peers. A list of contacts in their wire format follows.
const peersFormatVersion = 1

func (s *Service) getPeersPath() string {
	if s.isStorageNode() {
		return filepath.Join(s.Directory, "peers.bin")
	}
	// Clients of several networks share a directory.
	return filepath.Join(s.Directory, fmt.Sprintf("peers-%x.bin", s.Network.ID[:8]))
}

// loadRememberedPeers ignores a file that is missing or damaged, since it is only a hint.
func (s *Service) loadRememberedPeers() (contacts wire.Contacts) {
	if s.Directory == "" {
		return nil
	}
	if data, err := disk.ReadFile(s.FS, s.getPeersPath()); err == nil && len(data) > 0 && data[0] == peersFormatVersion {
		_ = contacts.UnmarshalBinary(data[1:])
	}
	return contacts
}

// rememberPeers saves live peers, so that a later process can join without those of the network file.
func (s *Service) rememberPeers() {
	if s.Directory == "" || s.Endpoint.Table.CountLive() == 0 {
		return
	}
	data, _ := s.selectRememberedPeers().MarshalBinary()
	if err := s.writePeersFile(append([]byte{peersFormatVersion}, data...)); err != nil {
		s.Logger.Info("cannot save known peers", "error", err)
	}
}

// selectRememberedPeers prefers always-on nodes, then those that have answered. A short run meets few
// peers, so earlier ones that it has not tried fill the list.
func (s *Service) selectRememberedPeers() (contacts wire.Contacts) {
	table := s.Endpoint.Table
	addSample := func(limit int, accept func(routing.Peer) bool) {
		contacts = append(contacts, table.SampleContacts(limit-len(contacts), func(peer routing.Peer) bool {
			return peer.IsLive() && accept(peer) && !slices.Contains(contacts, peer.Contact)
		})...)
	}
	addSample(wire.MaxContacts/2, func(peer routing.Peer) bool { return peer.AlwaysOn })
	addSample(wire.MaxContacts, func(peer routing.Peer) bool { return !peer.HeardAt.IsZero() })
	addSample(wire.MaxContacts, routing.Peer.IsLive)
	for _, contact := range s.loadRememberedPeers() {
		if _, isKnown := table.Find(contact.ID); !isKnown && !table.IsSynced() && len(contacts) < wire.MaxContacts/2 {
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

func (s *Service) writePeersFile(data []byte) error {
	path := s.getPeersPath()
	if s.isStorageNode() {
		return disk.WriteFileAtomic(s.FS, path, data)
	}
	if err := disk.MkdirAll(s.FS, s.Directory); err != nil {
		return err
	}
	// Several clients may write at once, and none waits for a sync before it exits.
	uniquePath := path + "." + rand.Text()
	if err := disk.ReplaceFile(s.FS, uniquePath, disk.WriteOptions{Mode: 0o600}, data); err != nil {
		return err
	}
	return errors.Join(s.FS.Rename(uniquePath, path), disk.RemoveIfExists(s.FS, uniquePath))
}

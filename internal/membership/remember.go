package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// peersFormatVersion starts the file of remembered peers. A list of contacts in their wire format follows.
const peersFormatVersion = 1

// The list starts with the nearPeerCount nearest nodes that have a wide table. One round trip to them takes the place of a
// remembered table, which has 900 kB in a large network and ages (journal/first-block.md).
const nearPeerCount = 2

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

// requestReferrals asks one of candidates for peers if few are remembered, because a short run may meet only
// the peers of the network file.
func (s *Service) requestReferrals(ctx context.Context, candidates []wire.Contact) {
	if s.Directory == "" || s.isStorageNode() || len(s.bootstrap.remembered) >= routing.NeighborhoodSize {
		return
	}
	options := rpc.HedgeOptions{Count: 1, Delay: s.Endpoint.GetHedgeDelay(candidates, minHedgeDelay), Workers: &s.workers}
	replies := rpc.Hedge(ctx, candidates, options, func(target wire.Contact) (*wire.Peers, error) {
		reply := new(wire.Peers)
		return reply, s.Endpoint.Call(ctx, target, &wire.FindNode{Target: s.Endpoint.Self.ID}, reply)
	})
	s.bootstrap.mu.Lock()
	defer s.bootstrap.mu.Unlock()
	for _, reply := range replies {
		s.bootstrap.referred = slices.DeleteFunc(reply.Contacts, func(contact wire.Contact) bool { return contact.Attached || !contact.Address.IsValid() })
	}
}

// EnsureReferrals delays the end of a client's first run by a round trip, if that run was too short
// for its referrals to arrive.
func (s *Service) EnsureReferrals(ctx context.Context) {
	if len(s.bootstrap.remembered) > 0 || len(s.bootstrap.getReferred()) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, minHedgeDelay)
	defer cancel()
	s.requestReferrals(ctx, s.Endpoint.Table.SampleContacts(1, func(peer routing.Peer) bool { return peer.IsLive() && !peer.LastSeenAt.IsZero() }))
}

func (b *bootstrapPeers) getReferred() []wire.Contact {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.referred
}

// rememberPeers saves live peers, so that a later process can join without those of the network file.
func (s *Service) rememberPeers() {
	if s.Directory == "" || s.Endpoint.Table.CountLive() == 0 {
		return
	}
	s.hasSavedPeers = true
	data, _ := s.selectRememberedPeers().MarshalBinary()
	if err := s.writePeersFile(append([]byte{peersFormatVersion}, data...)); err != nil {
		s.Logger.Info("cannot save known peers", "error", err)
	}
}

// rememberFirstPeers covers a first run that ends before its first check. Other runs write nothing at their stop.
func (s *Service) rememberFirstPeers() {
	if !s.hasSavedPeers && len(s.bootstrap.remembered) == 0 {
		s.rememberPeers()
	}
}

// selectNearPeers prefers always-on nodes, which the next run is likelier to find.
func (s *Service) selectNearPeers() (contacts wire.Contacts) {
	peers := s.Endpoint.Table.Sample(math.MaxInt, func(peer routing.Peer) bool { return isWidePeer(peer) && peer.RoundTrip > 0 })
	computeCost := func(peer routing.Peer) time.Duration {
		if peer.AlwaysOn {
			return peer.RoundTrip
		}
		return 2 * peer.RoundTrip
	}
	slices.SortFunc(peers, func(a, b routing.Peer) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	for _, peer := range peers[:min(len(peers), nearPeerCount)] {
		contacts = append(contacts, peer.Contact)
	}
	return contacts
}

// selectRememberedPeers prefers the near peers, then always-on nodes, then those that have answered. A short run meets few
// peers, so earlier and referred ones that it has not tried fill the list.
func (s *Service) selectRememberedPeers() (contacts wire.Contacts) {
	table := s.Endpoint.Table
	contacts = s.selectNearPeers()
	addSample := func(limit int, accept func(routing.Peer) bool) {
		contacts = append(contacts, table.SampleContacts(limit-len(contacts), func(peer routing.Peer) bool {
			return peer.IsLive() && accept(peer) && !slices.Contains(contacts, peer.Contact)
		})...)
	}
	addSample(wire.MaxContacts/2, func(peer routing.Peer) bool { return peer.AlwaysOn })
	addSample(wire.MaxContacts, func(peer routing.Peer) bool { return !peer.LastSeenAt.IsZero() })
	addSample(wire.MaxContacts, routing.Peer.IsLive)
	for _, contact := range append(s.loadRememberedPeers(), s.bootstrap.getReferred()...) {
		isListed := slices.ContainsFunc(contacts, func(listed wire.Contact) bool { return listed.ID == contact.ID })
		if _, isKnown := table.Find(contact.ID); !isKnown && !isListed && !table.IsSynced() && len(contacts) < wire.MaxContacts/2 {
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

package server

import (
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// attachedListSize is how many attached NAT nodes an answer to FIND_NODE lists. In a small network,
	// where every NAT node has the same relays, more take the room of the missing close nodes.
	attachedListSize = 4
	cacheSampleSize  = 5
	// rangeCacheSampleSize is smaller, because a reader gets an answer for each of many ranges.
	rangeCacheSampleSize = 2
)

func (s *Server) handleFindNode(request *rpc.Request, findNode *wire.FindNode) {
	peers := s.describeNeighborhood(chunk.Key(findNode.Target))
	peers.Contacts = s.Endpoint.Table.FindClosest(routing.Query{Target: findNode.Target, After: findNode.After, Count: routing.NeighborhoodSize})
	if findNode.Primary {
		closest := s.Endpoint.Table.FindClosest(routing.Query{Target: findNode.Target, Count: placement.SearchWidth})
		peers.Contacts = placement.SelectPrimary(closest)
		if s.Storage != nil {
			peers.Distant = s.Storage.Map.ListDistant(chunk.Key(findNode.Target), closest)
		}
	} else if s.Storage != nil {
		peers.Distant = s.Storage.Relay.ListOffers(findNode.Target)
	}
	if s.Storage != nil {
		attachedCount := attachedListSize + max(routing.NeighborhoodSize-len(peers.Contacts), 0)
		peers.Contacts = append(peers.Contacts, s.Storage.Relay.ListAttached(findNode.Target, attachedCount)...)
		if findNode.Providers {
			s.addReplicas(peers, chunk.Key(findNode.Target))
		}
		peers.Space = s.Storage.Store.DescribeSpace()
		peers.Full = !s.Storage.Store.AcceptsUploads()
		if s.Endpoint.Version >= 2 {
			peers.SpareRate = getSpareRate(s.Endpoint.Transport.GetLoad())
		}
	}
	request.Reply(peers)
}

// addReplicas flags the holders of key among the contacts of peers, and appends the others.
func (s *Server) addReplicas(peers *wire.Peers, key chunk.Key) {
	peers.SpillBits = s.getSpillBits(key)
	replicas := s.describeReplicas(s.Storage.Providers.Find(key))
	if _, isStored := s.Storage.Store.GetSize(key); isStored {
		record, _ := s.Endpoint.Self.GetRecord()
		replicas = append(replicas, wire.NewContact(record))
	}
	for _, replica := range replicas {
		replica.Replica = true
		if index := slices.IndexFunc(peers.Contacts, func(listed wire.Contact) bool { return listed.ID == replica.ID }); index >= 0 {
			peers.Contacts[index].Replica = true
		} else if len(peers.Contacts) < wire.MaxContacts {
			peers.Contacts = append(peers.Contacts, replica)
		}
	}
}

// getSpareRate returns the bytes per second that a new transfer can expect, or 0 if that is unknown.
func getSpareRate(load transport.Load) uint32 {
	return uint32(min(max(load.UplinkRate-load.SendRate, load.UplinkRate/4), math.MaxUint32))
}

func (s *Server) describeNeighborhood(key chunk.Key) *wire.Peers {
	return &wire.Peers{Wide: s.Endpoint.Table.Covers(identity.NodeID(key))}
}

// getSpillBits says that the table may have refused records of key, which can then be on any node.
func (s *Server) getSpillBits(key chunk.Key) *uint8 {
	if s.Storage.Providers.GetStatus().IsFull || s.Storage.Providers.GetGaps().Contains(keyspace.GetPosition(key)) {
		return new(uint8(0))
	}
	return nil
}

// replyCloser answers a GET for a chunk that this node does not have.
func (s *Server) replyCloser(request *rpc.Request, get *wire.Get) {
	peers := s.describeNeighborhood(get.Key)
	neighborCount := routing.NeighborhoodSize
	if s.Storage != nil {
		// A reader takes PEERS from a holder as its denial, which a missing disk cannot justify.
		if s.Storage.Store.Err() != nil {
			rejection := wire.NewBusy(5 * time.Second)
			rejection.Alternatives = s.listProviders(get.Key)
			rejection.Closer = s.listCloser(get, neighborCount)
			request.Reply(rejection)
			return
		}
		peers.SpillBits = s.getSpillBits(get.Key)
		peers.Contacts = s.describeReplicas(s.Storage.Providers.Find(get.Key))
	}
	peers.Contacts = append(peers.Contacts, s.sampleCaches(get.Key, cacheSampleSize)...)
	if len(peers.Contacts) > 0 && get.After == nil {
		neighborCount = lookup.NeighborsWithProviders
	}
	providers := peers.Contacts
	if len(providers) == 0 {
		peers.Predicted = s.predictor.predictHolders(request, get.Key, int(get.ExpectedSize))
	}
	for _, contact := range s.listCloser(get, neighborCount) {
		if !slices.ContainsFunc(providers, func(other wire.Contact) bool { return other.ID == contact.ID }) {
			peers.Contacts = append(peers.Contacts, contact)
		}
	}
	request.Reply(peers)
}

func (s *Server) listCloser(get *wire.Get, count int) wire.Contacts {
	return s.Endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(get.Key), After: get.After, Count: count})
}

// listProviders returns the other nodes that are known to have key.
func (s *Server) listProviders(key chunk.Key) wire.Contacts {
	return append(s.ListReplicas(key), s.sampleCaches(key, cacheSampleSize)...)
}

// ListReplicas returns the other holders in this node's provider records of key. It does no I/O.
func (s *Server) ListReplicas(key chunk.Key) wire.Contacts {
	if s.Storage == nil {
		return nil
	}
	return s.describeReplicas(s.Storage.Providers.Find(key))
}

func (s *Server) sampleCaches(key chunk.Key, count int) wire.Contacts {
	if s.DisableSpreading {
		return nil
	}
	return s.CacheRecords.Sample(key, count)
}

// describeReplicas lists every other holder of entry. One that is unresponsive is listed without an
// address, so that readers try it last.
func (s *Server) describeReplicas(entry provider.Entry) wire.Contacts {
	contacts := make(wire.Contacts, 0, len(entry.Holders)+routing.NeighborhoodSize)
	for _, holder := range entry.Holders {
		contact := wire.Contact{Key: holder, ID: holder.ID()}
		if contact.ID == s.Endpoint.Self.ID {
			continue
		}
		if known, isKnown := s.Endpoint.Table.Find(contact.ID); isKnown && known.IsLive() {
			contact = known.Contact
		} else if attached, isAttached := s.Storage.Relay.FindAttached(contact.ID); isAttached {
			contact = attached
		}
		contact.Replica = true
		contacts = append(contacts, contact)
	}
	return contacts
}

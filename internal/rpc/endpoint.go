package rpc

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxAdmissionPings bounds the concurrent pings that check callers for the routing table.
	maxAdmissionPings = 32
	// latestRecordCount covers a node's neighbors, and the nodes that it relays for.
	latestRecordCount = 256
	exchangeKeyCount  = 256
)

// Endpoint is one node's interface to the network.
type Endpoint struct {
	Self      *Self
	Table     *routing.Table
	Transport *transport.Endpoint
	Throttle  *Throttle
	// Version is the protocol version that this node runs.
	Version int

	conn      udp.Conn
	handlers  [64]func(*Request) // Read-only once isServing is closed.
	isServing chan struct{}
	handling  sync.WaitGroup

	requestCount, rejectionCount atomic.Int64

	// exchangeKeys saves a derivation that takes longer than the rest of a call.
	exchangeKeys  *lru.Cache[identity.PublicKey, [32]byte]
	latestRecords *lru.Cache[identity.NodeID, *peerIdentity]

	mu        sync.Mutex
	admitting map[identity.NodeID]struct{}
}

// NewEndpoint fills in the identity and protocol fields of config and starts the transport.
// Requests wait until Serve is called, which has to follow at once.
func NewEndpoint(self *Self, table *routing.Table, version int, config transport.Config) (*Endpoint, error) {
	e := &Endpoint{
		Self: self, Table: table, Version: version, conn: config.Conn,
		isServing: make(chan struct{}), admitting: make(map[identity.NodeID]struct{}),
	}
	// lru.New fails only for a size below 1.
	e.exchangeKeys, _ = lru.New[identity.PublicKey, [32]byte](exchangeKeyCount)
	e.latestRecords, _ = lru.New[identity.NodeID, *peerIdentity](latestRecordCount)
	config.Prologue = self.Network[:]
	config.PrivateKey = self.KeyPair.DeriveExchangeSecret()
	config.Types, config.BaseTypes, config.EarlyTypes = wire.GetTypes(version), wire.BaseTypes, wire.EarlyTypes
	config.Hello = func() []byte {
		_, signed := self.GetRecord()
		return signed
	}
	config.Authenticate = e.authenticate
	config.Handler = e.dispatch
	e.Throttle = newThrottle(func() bool { return e.Transport.GetTimeoutMargin() > 0 })
	var err error
	e.Transport, err = transport.NewEndpoint(config)
	table.SetDialFilter(e.isDialable)
	return e, err
}

// OpenProbe starts a temporary client on a new socket of the same host. It fails with
// errors.ErrUnsupported if the node's own socket is not one of the operating system.
func (e *Endpoint) OpenProbe() (*Endpoint, error) {
	if _, isOnHost := e.conn.(udp.HostConn); !isOnHost {
		return nil, errors.ErrUnsupported
	}
	conn, err := udp.Listen(netip.AddrPortFrom(e.conn.LocalAddress().Addr(), 0))
	if err != nil {
		return nil, err
	}
	self := NewSelf(e.Self.Network, identity.GenerateKeyPair(), identity.Record{}, time.Now())
	probe, err := NewEndpoint(self, routing.NewTable(self.ID, 1), 1, transport.Config{Conn: conn})
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	probe.Serve()
	return probe, nil
}

// Serve starts dispatching to the registered handlers.
func (e *Endpoint) Serve() { close(e.isServing) }

// Close stops the transport and waits for the goroutines of Request.Go.
func (e *Endpoint) Close() error {
	err := e.Transport.Close()
	e.handling.Wait()
	return err
}

// GetCounts returns how many requests have been received, and how many of them rejected.
func (e *Endpoint) GetCounts() (requestCount, rejectionCount int64) {
	return e.requestCount.Load(), e.rejectionCount.Load()
}

// peerIdentity is what the peer of a session has said about itself.
type peerIdentity struct {
	record  identity.Record
	signed  identity.SignedRecord
	contact wire.Contact
}

// sessionValue is transport.Session.Value. PING and PONG replace the identity.
type sessionValue struct {
	atomic.Pointer[peerIdentity]
	endpoint *Endpoint
}

func getIdentity(session transport.Session) *peerIdentity {
	return session.Value.(*sessionValue).Load()
}

func decodeIdentity(signed identity.SignedRecord) (*peerIdentity, error) {
	record, err := signed.Decode()
	if err != nil {
		return nil, err
	}
	return &peerIdentity{record: record, signed: append(identity.SignedRecord(nil), signed...), contact: wire.NewContact(record)}, nil
}

// authenticate binds a handshake's static key to the record in its hello. The handshake proves
// who sent the record, so its signature is checked only by those who get it second hand.
func (e *Endpoint) authenticate(exchangeKey [32]byte, hello []byte) (any, error) {
	peer, err := decodeIdentity(hello)
	if err != nil {
		return nil, err
	}
	derivedKey, err := peer.record.Key.DeriveExchangeKey()
	if err != nil {
		return nil, err
	}
	if derivedKey != exchangeKey {
		return nil, fmt.Errorf("record of %s does not match the handshake's key", peer.record.Key)
	}
	value := &sessionValue{endpoint: e}
	value.Store(peer)
	return value, nil
}

var errForeignRecord = errors.New("the record is not the sender's")

// updateIdentity replaces the record of a session's peer with a later one.
func updateIdentity(session transport.Session, signed identity.SignedRecord) error {
	peer, err := decodeIdentity(signed)
	if err != nil {
		return err
	}
	current := getIdentity(session)
	if peer.record.Key != current.record.Key {
		return errForeignRecord
	}
	if peer.record.Sequence > current.record.Sequence {
		session.Value.(*sessionValue).Store(peer)
	}
	return nil
}

// GetContact returns the peer of session, with the address that its packets come from.
func GetContact(session transport.Session) wire.Contact {
	contact := getIdentity(session).contact
	contact.Address = session.Address
	return contact
}

// IsReachable reports whether the peer of session says that anyone can dial its present address.
func IsReachable(session transport.Session) bool {
	record := &getIdentity(session).record
	// The session proves only one of the two addresses of a dual-stack node.
	isInScope := !record.Alternate.IsValid() || IsRecordDialable(record, session.Address.Addr())
	return isInScope && record.HasAddress(session.Address)
}

// isProxied reports whether a proxy in front of this node hides the source of session, and its peer publishes
// an address in this node's family and scope. Like a record from table sync, that address is unverified.
func (e *Endpoint) isProxied(session transport.Session) bool {
	record := &getIdentity(session).record
	if !session.Inbound || session.IsCarried || !record.Address.IsValid() {
		return false
	}
	own, _ := e.Self.GetRecord()
	published := own.Address.Addr()
	return published.IsValid() && !IsDialable(session.Address, published) &&
		record.Address.Addr().Is4() == published.Is4() && IsRecordDialable(record, published)
}

// GetRecord returns the record of the peer of session.
func GetRecord(session transport.Session) identity.Record { return getIdentity(session).record }

// reportAlive enters the peer of a validated session into the table, if it is a directly
// reachable storage node.
func (e *Endpoint) reportAlive(session transport.Session) {
	peer := getIdentity(session)
	if peer.record.Weight > 0 && (IsReachable(session) || e.isProxied(session)) {
		e.Table.ReportAlive(peer.record, peer.signed, session.SmoothedRTT)
	} else if known, isKnown := e.Table.Find(peer.contact.ID); isKnown && peer.record.Sequence > known.Sequence {
		e.Table.ReportUnresponsive(peer.contact.ID)
	}
}

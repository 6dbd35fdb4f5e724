package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Config holds the parameters of NewService.
type Config struct {
	Network    *identity.Network
	Endpoint   *rpc.Endpoint
	Voters     *voter.Service
	Authorizer *identity.Authorizer
	StartFetch func(context.Context, download.Request) <-chan download.Result
	// A client leaves the other fields nil.
	Store *store.Store
	Table *provider.Table
}

// Service is a node's part of the catalog. It has no stored state.
type Service struct {
	Config
	verifier  verifier
	inventory *inventory
}

// NewService registers the handlers of a storage node.
func NewService(config Config) *Service {
	s := &Service{Config: config, verifier: newVerifier(config.Network)}
	if config.Table != nil {
		s.inventory = &inventory{store: config.Store, table: config.Table, isOpen: config.Network.Open, gate: rpc.NewGate(maxInventoryCount, maxCallerInventoryCount)}
		rpc.Handle(config.Endpoint, s.inventory.handleRequest)
		rpc.Handle(config.Endpoint, rejectTableQuery)
	}
	return s
}

// rejectTableQuery makes the listings of format 1 fail. Their readers would count ReasonUnsupported as an empty answer.
func rejectTableQuery(request *rpc.Request, _ *wire.CatalogQuery) {
	request.Reply(wire.NewReject(wire.ReasonInvalid, errors.New("the voters store the catalog: upgrade this program")))
}

// NewStatementRules returns the rules by which the voters of network index and filter statements, except for Rebuild and Recover.
// Listings do not wait for a chunk for which isTakenDown is true.
func NewStatementRules(network *identity.Network, isTakenDown func(chunk.Key) bool) voter.StatementRules {
	v := newVerifier(network)
	verify := func(data []byte) (voter.StatementInfo, error) {
		s, err := v.decodeStatement(data)
		return s.getInfo(), err
	}
	newMatcher := func(encodedQuery []byte) (func([]byte) bool, error) {
		return newStatementMatcher(encodedQuery, isTakenDown)
	}
	return voter.StatementRules{Verify: verify, NewMatcher: newMatcher}
}

func newStatementMatcher(encodedQuery []byte, isTakenDown func(chunk.Key) bool) (func([]byte) bool, error) {
	var query Query
	if err := cbor.Unmarshal(encodedQuery, &query); err != nil {
		return nil, fmt.Errorf("decode the filter: %w", err)
	}
	matches := query.newMatcher()
	return func(data []byte) bool {
		s, err := parseStatement(data)
		return err == nil && matches(&s) && (s.isEntry() || !isTakenDown(s.lostChunk))
	}, CheckFilter(query.CatalogFilter)
}

// newMatcher selects the placeholders of chunks with any filter, since their entries are unknown.
func (q Query) newMatcher() func(*statement) bool {
	matches, keys := newEntryMatcher(q.CatalogFilter), keyspace.Set{q.getKeys()}
	return func(s *statement) bool {
		if !s.isEntry() {
			return s.magic == magicLost && !s.isOfName && keys.Contains(keyspace.GetPosition(s.lostChunk))
		}
		if q.Edition > 0 && s.Edition != q.Edition {
			return false
		}
		return matches(s.Entry) && (q.Keys == keyspace.Range{} || keys.Contains(keyspace.GetPosition(s.GetKey())))
	}
}

// ReadHead asks a read quorum for the end of a name's history.
func (s *Service) ReadHead(ctx context.Context, request HeadRequest) (Head, error) {
	return headReader{readName: s.Voters.ReadName, getRevocations: s.Authorizer.GetRevocationSet}.readHead(ctx, request)
}

// ReadPage drops the statements that no publisher has signed, which only a faulty voter sends.
func (s *Service) ReadPage(ctx context.Context, request PageRequest) (Page, error) {
	query := voter.PageQuery{Shard: request.Shard, Subject: request.Subject, Cursor: request.Cursor}
	if request.Subject != nil {
		query.Shard = getShard(*request.Subject)
	}
	query.Filter, _ = cbor.Marshal(request.Query) // Strings and integers always encode.
	listed, err := s.Voters.ListPage(ctx, query)
	if err != nil {
		return Page{}, err
	}
	page := Page{Cursor: listed.Cursor, IsLast: listed.IsDone}
	matches, revocations := request.newMatcher(), s.Authorizer.GetRevocationSet()
	for decoded, data := range s.verifier.listValidStatements(listed.Statements) {
		switch {
		case !matches(decoded):
		case decoded.isEntry():
			decoded.applyRevocations(revocations)
			page.Entries = append(page.Entries, decoded.Entry)
			page.Statements = append(page.Statements, data)
		default:
			page.LostChunks = append(page.LostChunks, decoded.lostChunk)
		}
	}
	return page, nil
}
